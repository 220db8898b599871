package io.varve.table;

import io.varve.client.CommitResult;
import io.varve.client.Job;
import java.util.List;
import java.util.Optional;

/**
 * The result of a transaction, a delete or a compaction.
 *
 * @param version the new version or, if no block had to change, the latest one
 * @param deletedRowCount includes the rows that an upsert replaced
 * @param replayed whether an earlier call with the same key or request id had this result
 * @param undone see {@link CommitResult#undone}
 */
public record RewriteResult(
        long version,
        long deletedRowCount,
        int removedBlockCount,
        int addedBlockCount,
        boolean replayed,
        boolean undone) {
    /** Returns the result that {@code job} committed or found, or else that {@code readVersion} needed no change. */
    public static RewriteResult fromJob(Job job, long readVersion) {
        Optional<CommitResult> commit = job.getCommit();
        List<Long> counts = job.getResult().isEmpty() ? List.of(0L, 0L) : job.getResult();
        return new RewriteResult(
                commit.map(CommitResult::version).orElse(readVersion),
                counts.get(0),
                Math.toIntExact(counts.get(1)),
                commit.map(CommitResult::addedBlockCount).orElse(0),
                commit.filter(CommitResult::replayed).isPresent(),
                commit.filter(CommitResult::undone).isPresent());
    }

    /** Returns the number of rows that the transaction of {@code job} appended or upserted, if its commit records that. */
    public static Optional<Long> findWrittenRowCount(Job job) {
        return job.getResult().stream().skip(2).findFirst();
    }

    /** Returns the number of rows that the upserts of {@code job} skipped, because their order column found a newer row. */
    public static long getSkippedRowCount(Job job) {
        return job.getResult().stream().skip(3).findFirst().orElse(0L);
    }

    static List<Long> encodeValues(
            long deletedRowCount, long removedBlockCount, long writtenRowCount, long skippedRowCount) {
        return skippedRowCount == 0
                ? List.of(deletedRowCount, removedBlockCount, writtenRowCount)
                : List.of(deletedRowCount, removedBlockCount, writtenRowCount, skippedRowCount);
    }
}
