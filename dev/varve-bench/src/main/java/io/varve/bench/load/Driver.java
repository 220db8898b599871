package io.varve.bench.load;

import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.report.Report;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends a worker's requests to the system under test. It is thread-safe and never waits for a reply. */
public interface Driver {
    /** Completes once {@code content}, which is uncompressed, is durable. A failed future counts as uncertain. */
    CompletableFuture<Result> sendCommit(LoggedOperation commit, byte[] content);

    /** Like {@link #sendCommit}. A driver that can send a zstd frame uses {@code frame} instead of compressing {@code content}. */
    default CompletableFuture<Result> sendCompressedCommit(LoggedOperation commit, byte[] content, byte[] frame) {
        return sendCommit(commit, content);
    }

    /**
     * A failed future counts as a failed read.
     *
     * @param commit a commit that was acknowledged to this worker: the newest to the same database for a block read,
     *     and otherwise a random one that suits the kind of {@code read}
     */
    CompletableFuture<Result> sendRead(LoggedOperation read, @Nullable LoggedOperation commit);

    /** Whether this worker has asked to remove the block of the acknowledged {@code commit}. */
    default boolean isBlockRemoved(LoggedOperation commit) {
        return false;
    }

    /** Returns the least number of threads that should call {@link #sendCommit}. */
    default int getMinSenderCount() {
        return 1;
    }

    /** Is called now and then while the worker waits for its last replies, which can take a minute. */
    default void reportProgress(OperationLog log) {}

    /** Stops the driver after the last reply, and returns any figures of its own. */
    Report finishRun(OperationLog log);
}
