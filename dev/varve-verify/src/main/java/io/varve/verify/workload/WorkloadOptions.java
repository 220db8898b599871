package io.varve.verify.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The settings of a {@link Workload}. All workers of a run need the same databases and block size.
 *
 * @param databasePrefix starts the name of every database. None of them may have existed before the run
 * @param concurrency the number of actions that one worker runs at once
 * @param thinkTime the mean delay between two actions
 * @param largeBlockBytes the size of the occasional block that should exceed the nodes' inline limit
 * @param maxResendAge the age of the oldest shared request that is re-sent, which should exceed the ledger retention
 */
public record WorkloadOptions(
        String databasePrefix,
        int databaseCount,
        int concurrency,
        Duration thinkTime,
        int largeBlockBytes,
        Duration maxResendAge,
        Duration lease,
        Mix mix) {
    public static final WorkloadOptions DEFAULT = new WorkloadOptions(
            "tenant-", 8, 8, Duration.ofMillis(20), 1_100_000, Duration.ofSeconds(30), Duration.ofSeconds(5), Mix.ALL);

    public WorkloadOptions {
        checkArgument(
                databaseCount >= 1 && databaseCount <= 100_000,
                "Database count is %s; expected 1 to 100000",
                databaseCount);
        checkArgument(concurrency >= 1 && concurrency <= 10_000, "Concurrency is %s; expected 1 to 10000", concurrency);
    }

    public List<String> getDatabaseNames() {
        return IntStream.range(0, databaseCount)
                .mapToObj(index -> databasePrefix + index)
                .toList();
    }

    public WorkloadOptions withDatabaseCount(int value) {
        return new WorkloadOptions(
                databasePrefix, value, concurrency, thinkTime, largeBlockBytes, maxResendAge, lease, mix);
    }

    public WorkloadOptions withConcurrency(int value) {
        return new WorkloadOptions(
                databasePrefix, databaseCount, value, thinkTime, largeBlockBytes, maxResendAge, lease, mix);
    }

    public WorkloadOptions withThinkTime(Duration value) {
        return new WorkloadOptions(
                databasePrefix, databaseCount, concurrency, value, largeBlockBytes, maxResendAge, lease, mix);
    }

    public WorkloadOptions withLargeBlockBytes(int value) {
        return new WorkloadOptions(
                databasePrefix, databaseCount, concurrency, thinkTime, value, maxResendAge, lease, mix);
    }

    public WorkloadOptions withMaxResendAge(Duration value) {
        return new WorkloadOptions(
                databasePrefix, databaseCount, concurrency, thinkTime, largeBlockBytes, value, lease, mix);
    }

    public WorkloadOptions withLease(Duration value) {
        return new WorkloadOptions(
                databasePrefix, databaseCount, concurrency, thinkTime, largeBlockBytes, maxResendAge, value, mix);
    }

    public WorkloadOptions withMix(Mix value) {
        return new WorkloadOptions(
                databasePrefix, databaseCount, concurrency, thinkTime, largeBlockBytes, maxResendAge, lease, value);
    }
}
