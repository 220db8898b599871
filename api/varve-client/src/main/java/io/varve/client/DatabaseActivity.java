package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.protocol.UsageResolution;
import io.varve.protocol.v1.Activity;
import io.varve.protocol.v1.DatabaseDescriptor;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * What a database has used from {@code since} until now. Commits and written bytes are exact. A crash of a node can lose its last 15 s
 * of reads and CPU time.
 *
 * @param since the requested time, rounded down to a minute, an hour or a day in UTC
 * @param writtenBytes the compressed size of the committed blocks
 * @param readBytes the compressed bytes of the blocks read through the shard's leader
 * @param cpuTime for how long the threads of all nodes have decided, verified, converted and compacted for it, without network and store I/O
 */
public record DatabaseActivity(
        String name,
        Instant since,
        long commitCount,
        long writtenBytes,
        long readCount,
        long readBytes,
        Duration cpuTime) {
    static DatabaseActivity fromDescriptor(DatabaseDescriptor database, long startMillis) {
        Activity activity = database.getUsage().getActivity();
        return new DatabaseActivity(
                database.getName(),
                Instant.ofEpochMilli(startMillis),
                activity.getCommitCount(),
                activity.getWrittenBytes(),
                activity.getReadCount(),
                activity.getReadBytes(),
                Duration.of(activity.getCpuTimeUs(), ChronoUnit.MICROS));
    }

    /** Returns the start of the period that covers the last {@code age} before {@code nowMillis}. */
    static long computeStartMillis(Duration age, long nowMillis) {
        checkArgument(
                !age.isNegative() && age.compareTo(UsageResolution.MAX_AGE) <= 0,
                "The age is %s; expected from zero to %s days",
                age,
                UsageResolution.MAX_AGE.toDays());
        return UsageResolution.roundStartTime(nowMillis - age.toMillis(), nowMillis);
    }
}
