package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mutation that times out before its first attempt names the last connection failure. */
class UnsentTimeoutTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final VarveClient.Builder builder = cluster.newClientBuilder().timeout(Duration.ofSeconds(3));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timeoutNamesWrongClusterId(boolean hasKey) {
        CommitBuilder commit = builder.clusterId("0123456789abcdef")
                .build()
                .getDatabase("acme")
                .newCommit();

        assertThat(cluster.awaitFailure((hasKey ? commit.idempotencyKey("job") : commit).commitAsync()))
                .hasMessageContaining("Cannot reach cluster 0123456789abcdef");
        // The scripted nodes ignore Request.receiver, as those of release 0.3.0 do.
        assertThat(cluster.getAttempts(Request.OperationCase.COMMIT)).isEmpty();
    }

    @Test
    void timeoutNamesReplacedCluster() {
        CommitBuilder commit = cluster.connect(builder).getDatabase("acme").newCommit();
        cluster.respond(
                Request.OperationCase.GET_CLUSTER_STATUS, ScriptedCluster.newFailure(FailureCode.WRONG_CLUSTER));
        cluster.respond(Request.OperationCase.GET_LOG_POSITION, ScriptedCluster.newFailure(FailureCode.WRONG_CLUSTER));

        assertThat(cluster.awaitFailure(commit.idempotencyKey("job").commitAsync()))
                .hasMessageContaining("another cluster answers");
    }
}
