package io.varve.bench.isolation;

import static com.google.common.base.Preconditions.checkState;

import io.varve.bench.load.RunClock;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.summary.Latencies;
import io.varve.protocol.ConnectionString;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.GetClusterStatus;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;

/** Times the health checks and the metrics of every node, each round on new connections. It needs nodes without TLS. */
final class HealthProbe {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final long INTERVAL_MICROS = 1_000_000;

    private final List<String> addresses;

    HealthProbe(Deployment deployment) {
        addresses = deployment.getCredentials().equals(Credentials.NONE) ? listHttpAddresses(deployment) : List.of();
    }

    static ClusterDescriptor describeCluster(Deployment deployment) {
        Request request = Request.newBuilder()
                .setGetClusterStatus(GetClusterStatus.getDefaultInstance())
                .build();
        String address =
                ConnectionString.parse(deployment.getEndpoints()).endpoints().get(0);
        try (Transport transport = GrpcTransport.forClient(deployment.getCredentials())) {
            Response response =
                    transport.send(address, request, TIMEOUT.toNanos()).join();
            checkState(
                    response.hasCluster(),
                    "%s returned no cluster status: %s",
                    address,
                    response.getFailure().getMessage());
            return response.getCluster();
        }
    }

    static List<String> listHttpAddresses(Deployment deployment) {
        return describeCluster(deployment).getNodesList().stream()
                .map(NodeDescriptor::getHttpAddress)
                .toList();
    }

    Report probeUntil(RunClock clock, long endMicros) {
        Latencies latencies = new Latencies();
        int failedCount = 0;
        for (long dueMicros = clock.getMicros() + INTERVAL_MICROS;
                dueMicros < endMicros;
                dueMicros = clock.getMicros() + INTERVAL_MICROS) {
            clock.waitUntil(dueMicros);
            HttpClient client =
                    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
            for (String address : addresses) {
                for (String path : List.of("/livez", "/readyz", "/metrics")) {
                    long startMicros = clock.getMicros();
                    failedCount += isSuccessful(client, URI.create("http://" + address + path)) ? 0 : 1;
                    latencies.recordMicros(clock.getMicros() - startMicros);
                }
            }
        }
        return new Report()
                .put("health_check_max_ms", latencies.getMillis(100))
                .put("failed_health_check_count", failedCount);
    }

    private static boolean isSuccessful(HttpClient client, URI uri) {
        return client.sendAsync(
                        HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.discarding())
                .handle((response, error) -> error == null && response.statusCode() == 200)
                .join();
    }
}
