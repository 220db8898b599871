package io.varve.client.internal.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RetryBudgetTest {
    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final RetryBudget budget = new RetryBudget(new DeadlineQueue(environment));

    /** While the store refuses writes, no re-send of a commit completes. A node can then still answer reads (P5). */
    @Test
    @ExpectedToFail("Reads and commits share one queue, which grants two re-sends a second")
    void readIsResentBesideStalledCommits() {
        Duration timeout = Duration.ofSeconds(60);
        long deadlineNanos = environment.nanoTime() + timeout.toNanos();
        Commit commit = Commit.newBuilder().setMessage("x".repeat(64 << 10)).build();
        for (int index = 0; index < 200; index++) {
            Request request = Request.newBuilder()
                    .setDatabase("tenant" + index)
                    .setCommit(commit)
                    .build();
            var unused = budget.claimResend(request, deadlineNanos, () -> {});
        }
        Request read = Request.newBuilder()
                .setDatabase("reader")
                .setReadBlock(ReadBlock.getDefaultInstance())
                .build();

        RetryBudget.Claim claim = budget.claimResend(read, deadlineNanos, () -> {});

        assertThat(environment.runUntil(claim::isGranted, timeout)).isTrue();
    }
}
