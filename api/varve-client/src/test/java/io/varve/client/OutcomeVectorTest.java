package io.varve.client;

import static io.varve.protocol.v1.Request.OperationCase.COMMIT;
import static io.varve.protocol.v1.Request.OperationCase.RESOLVE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** The outcome vectors that the clients in all languages share. */
class OutcomeVectorTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @ParameterizedTest
    @CsvFileSource(resources = "/outcome-vectors.csv")
    void reportsOutcome(String identity, String commitScript, @Nullable String resolveScript, String expected) {
        cluster.respond(COMMIT, parseScript(commitScript));
        if (resolveScript != null) {
            cluster.respond(RESOLVE, parseScript(resolveScript));
        }
        CommitBuilder commit =
                cluster.connect(cluster.newClientBuilder()).getDatabase("acme").newCommit();
        if (identity.contains("key")) {
            commit.idempotencyKey("job");
        }
        if (identity.contains("saved id")) {
            commit.requestId(RequestId.generate());
        }

        String outcome = cluster.environment.await(commit.commitAsync().handle((result, error) -> {
            if (error != null) {
                return error.getClass().getSimpleName().replace("Exception", "");
            }
            return result.replayed() ? "replayed" : "committed";
        }));

        assertThat(outcome).isEqualTo(expected);
        assertThat(cluster.getAttempts(COMMIT).stream()
                        .map(ScriptedCluster.Attempt::request)
                        .distinct())
                .hasSize(1);
        assertThat(cluster.getAttempts(RESOLVE).isEmpty()).isEqualTo(resolveScript == null);
    }

    private static Response[] parseScript(String script) {
        return Splitter.on(' ')
                .splitToStream(script)
                .map(OutcomeVectorTest::parseResponse)
                .toArray(Response[]::new);
    }

    private static Response parseResponse(String text) {
        List<String> parts = Splitter.on('+').splitToList(text);
        Response.Builder response = Response.newBuilder().setReplayed(parts.contains("replayed"));
        switch (parts.get(0)) {
            case "RECEIPT" -> response.getReceiptBuilder().setVersion(5);
            case "COMMITTED" ->
                response.getOutcomeBuilder()
                        .setState(OutcomeReport.State.COMMITTED)
                        .setResponse(parseResponse("RECEIPT"));
            case "CANCELLED" -> response.getOutcomeBuilder().setState(OutcomeReport.State.CANCELLED);
            case "UNKNOWN" ->
                response.getFailureBuilder().setOutcomeClassValue(9).setCodeValue(900);
            default -> response.mergeFrom(ScriptedCluster.newFailure(FailureCode.valueOf(parts.get(0))));
        }
        if (parts.contains("fenced")) {
            response.getFailureBuilder().setLogPosition(ScriptedCluster.LOG_POSITION + 1);
        }
        return response.build();
    }
}
