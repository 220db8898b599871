package io.varve.engine.shard;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import io.varve.engine.index.IndexOptions;
import io.varve.engine.stream.StreamOptions;
import io.varve.engine.stream.StreamZones;
import io.varve.engine.stream.WritePolicy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * The engine's settings. None of them affects safety.
 *
 * @param ledgerRetention how long after its issue time a request id can be re-sent for its original outcome
 * @param checkpointInterval the time between checkpoints of a shard with many new records. Other shards wait longer
 * @param sweepInterval the time between rounds of reclamation
 * @param inlineCommitBytes the most block bytes that one commit may carry in a log segment
 * @param segmentBytes the size at which a log segment of large blocks is full. One of small blocks is full at five eighths of it
 * @param logStores the URIs of three zonal stores for the log, nearest first, or none to keep it in the main store
 */
public record EngineOptions(
        Duration ledgerRetention,
        Duration checkpointInterval,
        Duration sweepInterval,
        int inlineCommitBytes,
        IndexOptions index,
        WritePolicy writePolicy,
        int segmentBytes,
        List<String> logStores) {
    /** A listed slot takes up to 1 KiB, so the listing of a stream stays below an eighth of the heap. */
    private static final long POOL_BYTES_PER_LISTED_SLOT = 4 << 10;

    /** Several times the slots that a stream retains while its shards write their checkpoints. */
    private static final int MIN_LISTED_SLOT_COUNT = 4096;

    private static final int MIN_SEGMENT_BYTES = 64 << 10;
    private static final int MAX_SEGMENT_BYTES = 16 << 20;

    public static final EngineOptions DEFAULT = new EngineOptions(
            Duration.ofDays(7),
            Duration.ofSeconds(5),
            Duration.ofSeconds(15),
            1 << 20,
            IndexOptions.DEFAULT,
            WritePolicy.HEDGED,
            StreamOptions.DEFAULT_SEGMENT_BYTES,
            List.of());

    public EngineOptions {
        checkArgument(ledgerRetention.toMillis() > 0, "Ledger retention %s is below 1 ms", ledgerRetention);
        checkArgument(checkpointInterval.toMillis() > 0, "Checkpoint interval %s is below 1 ms", checkpointInterval);
        checkArgument(sweepInterval.toMillis() > 0, "Sweep interval %s is below 1 ms", sweepInterval);
        checkArgument(inlineCommitBytes >= 0, "Inline commit size %s is negative", inlineCommitBytes);
        checkArgument(
                segmentBytes >= MIN_SEGMENT_BYTES && segmentBytes <= MAX_SEGMENT_BYTES,
                "Segment size %s is outside the range from %s to %s bytes",
                segmentBytes,
                MIN_SEGMENT_BYTES,
                MAX_SEGMENT_BYTES);
        logStores = List.copyOf(logStores);
        checkArgument(
                logStores.isEmpty()
                        || (logStores.size() == StreamZones.ZONE_COUNT
                                && Set.copyOf(logStores).size() == StreamZones.ZONE_COUNT),
                "There are %s log stores; expected %s different URIs or none",
                logStores.size(),
                StreamZones.ZONE_COUNT);
    }

    StreamOptions toStreamOptions(long memoryPoolBytes) {
        return new StreamOptions(
                writePolicy,
                segmentBytes,
                // The rest of the pool is for the queued requests, the responses and the memory tables.
                memoryPoolBytes / 4,
                Collections.min(List.of(checkpointInterval, sweepInterval)),
                sweepInterval,
                logStores,
                (int) Longs.constrainToRange(
                        memoryPoolBytes / POOL_BYTES_PER_LISTED_SLOT, MIN_LISTED_SLOT_COUNT, Integer.MAX_VALUE),
                false);
    }

    public EngineOptions withLedgerRetention(Duration value) {
        return new EngineOptions(
                value,
                checkpointInterval,
                sweepInterval,
                inlineCommitBytes,
                index,
                writePolicy,
                segmentBytes,
                logStores);
    }

    public EngineOptions withCheckpointInterval(Duration value) {
        return new EngineOptions(
                ledgerRetention, value, sweepInterval, inlineCommitBytes, index, writePolicy, segmentBytes, logStores);
    }

    public EngineOptions withSweepInterval(Duration value) {
        return new EngineOptions(
                ledgerRetention,
                checkpointInterval,
                value,
                inlineCommitBytes,
                index,
                writePolicy,
                segmentBytes,
                logStores);
    }

    public EngineOptions withInlineCommitBytes(int value) {
        return new EngineOptions(
                ledgerRetention, checkpointInterval, sweepInterval, value, index, writePolicy, segmentBytes, logStores);
    }

    public EngineOptions withIndex(IndexOptions value) {
        return new EngineOptions(
                ledgerRetention,
                checkpointInterval,
                sweepInterval,
                inlineCommitBytes,
                value,
                writePolicy,
                segmentBytes,
                logStores);
    }

    public EngineOptions withLogStores(List<String> value) {
        return new EngineOptions(
                ledgerRetention,
                checkpointInterval,
                sweepInterval,
                inlineCommitBytes,
                index,
                writePolicy,
                segmentBytes,
                value);
    }

    public EngineOptions withSegmentBytes(int value) {
        return new EngineOptions(
                ledgerRetention,
                checkpointInterval,
                sweepInterval,
                inlineCommitBytes,
                index,
                writePolicy,
                value,
                logStores);
    }

    public EngineOptions withWritePolicy(WritePolicy value) {
        return new EngineOptions(
                ledgerRetention,
                checkpointInterval,
                sweepInterval,
                inlineCommitBytes,
                index,
                value,
                segmentBytes,
                logStores);
    }
}
