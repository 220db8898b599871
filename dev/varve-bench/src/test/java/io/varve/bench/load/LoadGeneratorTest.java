package io.varve.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.load.LoggedOperation.Kind;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.report.Report;
import java.io.IOException;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LoadGeneratorTest {
    private static final int BLOCK_BYTES = 100;

    /** Answers no commit until the read at the end of the schedule arrives, so a closed loop would never finish. */
    private static final class BlockedDriver implements Driver {
        private final CompletableFuture<Result> reply = new CompletableFuture<>();

        @Override
        public CompletableFuture<Result> sendCommit(LoggedOperation commit, byte[] content) {
            return commit.getIndex() == 0 ? CompletableFuture.failedFuture(new IOException("Injected failure")) : reply;
        }

        @Override
        public CompletableFuture<Result> sendRead(LoggedOperation read, LoggedOperation lastCommit) {
            reply.complete(Result.SUCCEEDED);
            return reply;
        }

        @Override
        public Report finishRun(OperationLog log) {
            return new Report();
        }
    }

    @Test
    void sendsWithoutRepliesUpToTheMemoryLimit() {
        OperationLog log = new OperationLog();
        for (int index = 0; index < 4; index++) {
            LoggedOperation commit = log.appendOperation();
            commit.setSchedule(Kind.COMMIT, index * 20_000L, 0);
            commit.setCommitPlan(BLOCK_BYTES, false, false);
        }
        log.appendOperation().setSchedule(Kind.LATEST_VERSION_READ, 80_000, 0);
        long maxInFlightBytes = 2 * BLOCK_BYTES + 3 * LoadGenerator.REQUEST_OVERHEAD_BYTES;

        new LoadGenerator(
                        log,
                        Traffic.ofAppends(1, 1, BlockSizes.ofFixed(BLOCK_BYTES)),
                        new BlockedDriver(),
                        maxInFlightBytes,
                        new SplittableRandom(1))
                .runSchedule(new RunClock(Instant.now()), 1, 1000);

        assertThat(log)
                .extracting(LoggedOperation::getResult)
                .containsExactly(Result.UNCERTAIN, Result.SUCCEEDED, Result.SUCCEEDED, Result.FAILED, Result.SUCCEEDED);
        assertThat(log).allMatch(operation -> operation.getLatenessMicros() >= 0);
    }
}
