package io.varve.localcluster;

import io.varve.storage.s3.EndpointKeys;
import java.net.URI;
import java.util.function.BiPredicate;

/** The URI and credentials of a local cluster's simulator, which accepts any signature. */
public final class SimulatedStore {
    public static final String SECRET_ACCESS_KEY = "unchecked";

    private static final String BUCKET = "varve-simulator";
    private static final String URI_PREFIX = "s3://" + BUCKET + "?endpoint=http://" + Ports.HOST + ":";

    private static final String MANAGED_PARAMETER = "&managed=true";

    private static final String ZONE_BUCKET_PREFIX = "varve-log--use1-az";

    /** Selects all buckets of the simulator at {@code port}, and those of any local cluster, whose URIs a store may record. */
    private record SimulatorSelector(int port) implements BiPredicate<URI, String> {
        @Override
        public boolean test(URI endpoint, String bucket) {
            return Ports.HOST.equals(endpoint.getHost())
                    && (endpoint.getPort() == port || bucket.equals(BUCKET) || bucket.startsWith(ZONE_BUCKET_PREFIX));
        }
    }

    private SimulatedStore() {}

    /** Makes this process use placeholder credentials for the simulator of {@code storeUri}, if it has one, and for other local clusters' stores and zones. */
    public static void registerCredentials(String storeUri) {
        int port = isSimulatorUri(storeUri)
                ? Integer.parseInt(storeUri.substring(URI_PREFIX.length()).replace(MANAGED_PARAMETER, ""))
                : 0;
        EndpointKeys.registerKeys(new SimulatorSelector(port), "cli", SECRET_ACCESS_KEY);
    }

    /** Makes this process sign all its S3 requests with placeholder credentials, as a test or a benchmark may. */
    public static void setProcessCredentials() {
        System.setProperty("aws.accessKeyId", "cli");
        System.setProperty("aws.secretAccessKey", SECRET_ACCESS_KEY);
    }

    static URI createZoneUri(int index, int port) {
        return URI.create("s3://%s%s--x-s3?region=us-east-1&endpoint=http://%s"
                .formatted(ZONE_BUCKET_PREFIX, index + 1, Ports.formatAddress(port)));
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
                && uri.substring(URI_PREFIX.length()).matches("\\d{1,5}(" + MANAGED_PARAMETER + ")?");
    }
}
