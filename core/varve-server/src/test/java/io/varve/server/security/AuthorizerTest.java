package io.varve.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.BranchNames;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetClusterStatus;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AuthorizerTest {
    @Test
    void grantForADatabaseDecidesForItsBranches() {
        Grant named = new Grant("named", Permission.WRITE, List.of("acme"), List.of());
        Grant prefixed = new Grant("prefixed", Permission.WRITE, List.of(), List.of("acme-"));
        Function<String, Request> newCommit = database -> Request.newBuilder()
                .setDatabase(BranchNames.joinName(database, "acme-x"))
                .setCommit(Commit.getDefaultInstance())
                .build();

        assertThat(Authorizer.findDenial(named, newCommit.apply("acme"))).isNull();
        assertThat(Authorizer.findDenial(prefixed, newCommit.apply("acme-eu"))).isNull();
        assertThat(Authorizer.findDenial(named, newCommit.apply("acme-eu"))).isNotNull();
        assertThat(Authorizer.findDenial(prefixed, newCommit.apply("acme"))).isNotNull();
        assertThat(Authorizer.findDenial(
                        new Grant("reader", Permission.READ, List.of("acme"), List.of()), newCommit.apply("acme")))
                .isNotNull();
        assertThat(Authorizer.getOwner(named, newCommit.apply("acme"))).isEqualTo("acme");
    }

    @Test
    void reportsStoreUriOnlyToAdministratorsOfAllDatabases() {
        assertThat(fetchStoreUri(Grant.forAllDatabases("operator", Permission.ADMIN)))
                .isEqualTo("s3://bucket");
        assertThat(fetchStoreUri(Grant.forAllDatabases("worker", Permission.WRITE)))
                .isEmpty();
        assertThat(fetchStoreUri(new Grant("tenant", Permission.ADMIN, List.of("acme"), List.of())))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"STORE_UNAVAILABLE", "CORRUPT_DATA", "LEADERSHIP_LOST", "INTERNAL", "TIMEOUT", "NOT_LEADER"})
    void onlyOperatorsSeeObjectKeysInFailures(FailureCode code) {
        String detail = "PUT http://store/shards/1/root: 403";
        String prefix = switch (code) {
            case TIMEOUT -> StoreDetails.WRITE_FAILURE_PREFIX;
            case NOT_LEADER -> StoreDetails.TAKEOVER_FAILURE_PREFIX;
            default -> "";
        };
        Response failure = Failures.newResponse(code, prefix + detail);
        Authorizer authorizer = new Authorizer(request -> CompletableFuture.completedFuture(failure));
        Request commit = Request.newBuilder()
                .setDatabase("acme")
                .setCommit(Commit.getDefaultInstance())
                .build();

        Failure redacted = authorizer
                .executeRequest(new Grant("tenant", Permission.ADMIN, List.of("acme"), List.of()), commit)
                .join()
                .getFailure();

        assertThat(redacted.getMessage()).doesNotContain("http", "shards/");
        assertThat(redacted.toBuilder().clearMessage().build())
                .isEqualTo(failure.getFailure().toBuilder().clearMessage().build());
        assertThat(authorizer
                        .executeRequest(Grant.forAllDatabases("operator", Permission.ADMIN), commit)
                        .join())
                .isEqualTo(failure);
    }

    @Test
    void onlyAnAllowedRequestIsChargedToItsDatabase() {
        Grant grant = new Grant("tenant", Permission.READ, List.of("acme"), List.of());
        Request.Builder request = Request.newBuilder().setDatabase("acme");
        request.getGetSnapshotBuilder();
        assertThat(Authorizer.getOwner(grant, request.build())).isEqualTo("acme");
        assertThat(Authorizer.getOwner(grant, request.setDatabase("victim").build()))
                .isEqualTo(Authorizer.getOwner(grant));
        request.getListDatabasesBuilder();
        assertThat(Authorizer.getOwner(grant, request.build())).isEqualTo(Authorizer.getOwner(grant));
        request.setDatabase("acme").getCommitBuilder();
        assertThat(Authorizer.getOwner(grant, request.build())).isEqualTo(Authorizer.getOwner(grant));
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
