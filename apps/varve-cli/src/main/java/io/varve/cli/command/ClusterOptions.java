package io.varve.cli.command;

import com.google.common.base.Preconditions;
import io.varve.client.VarveClient;
import io.varve.client.internal.call.OperationFactory;
import io.varve.node.options.CredentialOptions;
import io.varve.protocol.ConnectionString;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.v1.NodeIdentity;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.StoreReader;
import io.varve.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of commands that contact a cluster. */
public final class ClusterOptions {
    private static final String DEFAULT_ENDPOINTS = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402";

    @Option(
            names = "--endpoints",
            paramLabel = "ENDPOINTS",
            defaultValue = "${env:VARVE_ENDPOINTS:-" + DEFAULT_ENDPOINTS + "}",
            description =
                    "varve://CLUSTER_ID@HOST:PORT,... or, on loopback, HOST:PORT,... Default: VARVE_ENDPOINTS, or the cluster that 'varve up' starts.")
    private String endpoints = DEFAULT_ENDPOINTS;

    @Option(
            names = "--cluster-id",
            paramLabel = "ID",
            defaultValue = "${env:VARVE_CLUSTER_ID:-}",
            description = "Refuses the nodes or the store of any other cluster. Default: VARVE_CLUSTER_ID.")
    private String clusterId = "";

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Limit for each request, including its re-sends. Default: 30s.")
    private Duration timeout = Duration.ofSeconds(30);

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    List<String> getCredentialArguments() {
        return credentials.toArguments();
    }

    /** Returns an empty string if any cluster is accepted. */
    String getClusterId() {
        return clusterId;
    }

    public String getEndpoints() {
        return endpoints;
    }

    /** Returns the endpoints, with the cluster id that either option declares. */
    public ConnectionString getConnectionString() {
        return ConnectionString.parse(endpoints).withClusterId(clusterId);
    }

    public Duration getTimeout() {
        return timeout;
    }

    VarveClient.Builder newClientBuilder() {
        return VarveClient.builder().timeout(timeout);
    }

    /** Sends a read that {@link VarveClient} has no method for, with the same re-sends. */
    public Response sendRead(Request request) {
        try (SystemEnvironment environment = new SystemEnvironment("varve-client", 1, 1);
                Transport transport = GrpcTransport.forClient(credentials.getCredentials())) {
            OperationFactory operations = new OperationFactory(
                    new OperationFactory.Options(
                            getConnectionString().endpoints(),
                            timeout,
                            timeout,
                            Long.MAX_VALUE,
                            Duration.ZERO,
                            null,
                            getConnectionString().clusterId()),
                    environment,
                    transport);
            try {
                return operations.startRead(request).getResponse().join();
            } finally {
                operations.close();
            }
        }
    }

    /** Fails if {@code --cluster-id} or the connection string names another cluster than the one in the store that {@code opener} returns. */
    public void checkClusterId(Supplier<ObjectStore> opener) {
        String expectedId = getConnectionString().clusterId();
        if (!expectedId.isEmpty()) {
            try (ObjectStore store = opener.get();
                    StoreReader reader = StoreReader.open(store, timeout)) {
                Response status = reader.handle(Requests.newProbe(List.of()).toBuilder()
                                .setReceiver(NodeIdentity.newBuilder().setClusterId(expectedId))
                                .build())
                        .join();
                Preconditions.checkState(
                        !status.hasFailure(),
                        "Cannot confirm that the store is that of cluster %s, which --endpoints, --cluster-id or their variables name. %s",
                        expectedId,
                        status.getFailure().getMessage());
            }
        }
    }

    public VarveClient openClient() {
        return newClientBuilder()
                .endpoints(getConnectionString().toString())
                .credentials(credentials.getCredentials())
                .build();
    }
}
