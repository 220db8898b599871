package io.varve.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.CreditRequest;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableChange;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The initial limit holds 16 of the commits here. */
class CreditGateTest {
    private static final int COMMIT_BYTES = 1 << 20;
    private static final Commit COMMIT = Commit.newBuilder()
            .addChanges(TableChange.newBuilder()
                    .addAddedBlocks(NewBlock.newBuilder().setData(ByteString.copyFrom(new byte[COMMIT_BYTES]))))
            .build();
    private static final Response PROMPT = Response.getDefaultInstance();

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final CreditGate gate = new CreditGate(environment, () -> Long.MAX_VALUE, () -> 0);
    private int requestCount;

    @Test
    void promptResponsesRaiseTheLimit() {
        List<CompletableFuture<Response>> commits = startCommits(0, 500, PROMPT, 100);

        environment.runFor(Duration.ofMillis(50));
        assertThat(requestCount).isEqualTo(16);
        environment.runFor(Duration.ofMillis(900));

        assertThat(commits).allMatch(CompletableFuture::isDone);
        assertThat(commits.get(0).join().getRequiresCredit()).isTrue();
        assertThat(commits.get(499).join().getRequiresCredit()).isFalse();
    }

    @Test
    void lateResponsesLowerTheLimitAndTheExcessIsRefused() {
        List<CompletableFuture<Response>> commits =
                startCommits(0, 500, PROMPT.toBuilder().setQueueDelayMs(80).build(), 100);

        environment.runFor(Duration.ofMillis(4300));

        assertThat(requestCount).isBetween(150, 250);
        assertThat(commits)
                .filteredOn(commit -> Failures.hasCode(commit.getNow(PROMPT), FailureCode.OVERLOADED))
                .hasSize(500 - requestCount);
    }

    @Test
    void quickShedsDoNotRecycleCredits() {
        startCommits(0, 500, Failures.newOverloadResponse("Shed"), 1);

        environment.runFor(Duration.ofSeconds(2));

        assertThat(requestCount).isLessThan(30);
    }

    @Test
    void blockedShardDoesNotHoldBackAnother() {
        startCommits(0, 500, Failures.newOverloadResponse("Shed"), 1000);
        List<CompletableFuture<Response>> commits = startCommits(1, 100, PROMPT, 50);

        environment.runFor(Duration.ofSeconds(3));

        assertThat(commits).allMatch(commit -> commit.isDone() && !commit.join().hasFailure());
    }

    @Test
    void unusedCreditsExpire() {
        IntStream.range(0, 16).forEach(index -> requestCredit(0, "unused" + index));
        CompletableFuture<Response> credit = requestCredit(0, "next");

        environment.runFor(Duration.ofMillis(400));
        assertThat(credit).isNotDone();
        environment.runFor(Duration.ofMillis(300));

        assertThat(credit).isCompletedWithValueMatching(response -> !response.hasFailure());
    }

    @Test
    @ExpectedToFail(
            value = "One database can hold the whole limit until its credits expire",
            withExceptions = AssertionError.class)
    void unusedCreditsDoNotDelayAnotherDatabase() {
        IntStream.range(0, 16).forEach(index -> requestCredit(0, "unused" + index));

        CompletableFuture<Response> credit = gate.awaitCredit(
                0,
                "other",
                CreditRequest.newBuilder()
                        .setRequestId("next")
                        .setByteCount(COMMIT_BYTES)
                        .build());
        environment.runFor(Duration.ofMillis(100));

        assertThat(credit).isCompletedWithValueMatching(response -> !response.hasFailure());
    }

    @Test
    void resendWaitsForTheOriginal() {
        CompletableFuture<Response> original = sendCommit("id", PROMPT, 2000);
        CompletableFuture<Boolean> followsOriginal = requestCredit(0, "id").thenApply(response -> original.isDone());

        assertThat(environment.await(followsOriginal)).isTrue();
    }

    private List<CompletableFuture<Response>> startCommits(int shard, int count, Response response, int millis) {
        return IntStream.range(0, count)
                .mapToObj(index -> shard + "-" + index)
                .map(id -> requestCredit(shard, id)
                        .thenCompose(credit -> credit.hasFailure()
                                ? CompletableFuture.completedFuture(credit)
                                : sendCommit(id, response, millis)))
                .toList();
    }

    private CompletableFuture<Response> requestCredit(int shard, String id) {
        return gate.awaitCredit(
                shard,
                "acme",
                CreditRequest.newBuilder()
                        .setRequestId(id)
                        .setByteCount(COMMIT_BYTES)
                        .build());
    }

    private CompletableFuture<Response> sendCommit(String id, Response response, int millis) {
        requestCount++;
        CompletableFuture<Response> result = new CompletableFuture<>();
        environment.schedule(Duration.ofMillis(millis).toNanos(), () -> result.complete(response));
        return gate.trackRequest(
                Request.newBuilder().setRequestId(id).setCommit(COMMIT).build(), () -> result);
    }
}
