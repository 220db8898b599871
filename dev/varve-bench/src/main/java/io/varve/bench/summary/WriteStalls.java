package io.varve.bench.summary;

import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.Window;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** A write stall is an interval in which a worker has a commit due on a shard and gets no commit reply from it. */
public final class WriteStalls {
    private WriteStalls() {}

    /**
     * Returns the longest stall among the commits scheduled in {@code window}. It is infinite if one has no verdict.
     *
     * @param shards the shard of each database index
     */
    public static double findLongestMillis(List<OperationLog> logs, int[] shards, Window window) {
        return logs.stream()
                .flatMap(log -> log.stream()
                        .filter(operation -> operation.isCommit() && window.contains(operation.getScheduledMicros()))
                        .collect(Collectors.groupingBy(commit -> shards[commit.getDatabaseIndex()]))
                        .values()
                        .stream())
                .mapToDouble(commits -> findLongestMicros(commits) / 1e3)
                .max()
                .orElse(Double.NaN);
    }

    private static long findLongestMicros(List<LoggedOperation> commits) {
        if (commits.stream().anyMatch(commit -> commit.isUncertain() || commit.getResult() == Result.FAILED)) {
            return Latencies.INFINITE_MICROS;
        }
        List<LoggedOperation> replies = commits.stream()
                .sorted(Comparator.comparingLong(LoggedOperation::getCompletionMicros))
                .toList();
        long longest = 0;
        long earliestDue = Long.MAX_VALUE;
        for (int index = replies.size() - 1; index >= 0; index--) {
            earliestDue = Math.min(earliestDue, replies.get(index).getScheduledMicros());
            long previousReply = index == 0 ? 0 : replies.get(index - 1).getCompletionMicros();
            longest =
                    Math.max(longest, replies.get(index).getCompletionMicros() - Math.max(earliestDue, previousReply));
        }
        return longest;
    }
}
