package io.varve.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.GetClusterStatus;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AuthorizerTest {
    @Test
    void reportsStoreUriOnlyToAdministratorsOfAllDatabases() {
        assertThat(fetchStoreUri(Grant.forAllDatabases("operator", Permission.ADMIN)))
                .isEqualTo("s3://bucket");
        assertThat(fetchStoreUri(Grant.forAllDatabases("worker", Permission.WRITE)))
                .isEmpty();
        assertThat(fetchStoreUri(new Grant("tenant", Permission.ADMIN, List.of("acme"), List.of())))
                .isEmpty();
    }

    private static String fetchStoreUri(Grant grant) {
        Response status = Response.newBuilder()
                .setCluster(ClusterDescriptor.newBuilder().setStoreUri("s3://bucket"))
                .build();
        return new Authorizer(request -> CompletableFuture.completedFuture(status))
                .executeRequest(
                        grant,
                        Request.newBuilder()
                                .setGetClusterStatus(GetClusterStatus.getDefaultInstance())
                                .build())
                .join()
                .getCluster()
                .getStoreUri();
    }
}
