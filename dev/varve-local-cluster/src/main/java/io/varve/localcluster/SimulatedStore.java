package io.varve.localcluster;

import java.net.URI;

/** The URI and credentials of a local cluster's simulator, which accepts any signature. */
public final class SimulatedStore {
    public static final String SECRET_ACCESS_KEY = "unchecked";

    private static final String URI_PREFIX = "s3://varve-simulator?endpoint=http://" + Ports.HOST + ":";

    private static final String MANAGED_PARAMETER = "&managed=true";

    private SimulatedStore() {}

    /** Makes this process sign its S3 requests with placeholder credentials. */
    public static void setProcessCredentials() {
        System.setProperty("aws.accessKeyId", "cli");
        System.setProperty("aws.secretAccessKey", SECRET_ACCESS_KEY);
    }

    static URI createZoneUri(int index, int port) {
        return URI.create("s3://varve-log--use1-az%s--x-s3?region=us-east-1&endpoint=http://%s"
                .formatted(index + 1, Ports.formatAddress(port)));
    }

    static URI createUri(int port) {
        return URI.create(URI_PREFIX + port);
    }

    static URI declareManaged(URI uri) {
        return URI.create(uri + MANAGED_PARAMETER);
    }

    /** Whether {@code uri} has the form that {@link LocalCluster#getStoreUri} returns for a simulator. */
    public static boolean isSimulatorUri(String uri) {
        return uri.startsWith(URI_PREFIX)
                && uri.substring(URI_PREFIX.length()).matches("\\d+(" + MANAGED_PARAMETER + ")?");
    }
}
