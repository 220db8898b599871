package io.varve.engine.shard;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.engine.index.IndexOptions;
import io.varve.engine.stream.StreamOptions;
import io.varve.engine.stream.WritePolicy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The engine's settings. None of them affects safety.
 *
 * @param ledgerRetention how long after its issue time a request id can be re-sent for its original outcome
 * @param checkpointInterval the time between checkpoints of a shard with many new records. Other shards wait longer
 * @param sweepInterval the time between rounds of reclamation
 * @param inlineCommitBytes the most block bytes that one commit may carry in a log segment
 */
public record EngineOptions(
        Duration ledgerRetention,
        Duration checkpointInterval,
        Duration sweepInterval,
        int inlineCommitBytes,
        IndexOptions index,
        WritePolicy writePolicy) {
    public static final EngineOptions DEFAULT = new EngineOptions(
            Duration.ofDays(7),
            Duration.ofSeconds(5),
            Duration.ofSeconds(15),
            1 << 20,
            IndexOptions.DEFAULT,
            WritePolicy.HEDGED);

    public EngineOptions {
        checkArgument(ledgerRetention.toMillis() > 0, "Ledger retention %s is below 1 ms", ledgerRetention);
        checkArgument(checkpointInterval.toMillis() > 0, "Checkpoint interval %s is below 1 ms", checkpointInterval);
        checkArgument(sweepInterval.toMillis() > 0, "Sweep interval %s is below 1 ms", sweepInterval);
        checkArgument(inlineCommitBytes >= 0, "Inline commit size %s is negative", inlineCommitBytes);
    }

    StreamOptions toStreamOptions() {
        return new StreamOptions(
                writePolicy, Collections.min(List.of(checkpointInterval, sweepInterval)), sweepInterval);
    }

    public EngineOptions withLedgerRetention(Duration value) {
        return new EngineOptions(value, checkpointInterval, sweepInterval, inlineCommitBytes, index, writePolicy);
    }

    public EngineOptions withCheckpointInterval(Duration value) {
        return new EngineOptions(ledgerRetention, value, sweepInterval, inlineCommitBytes, index, writePolicy);
    }

    public EngineOptions withSweepInterval(Duration value) {
        return new EngineOptions(ledgerRetention, checkpointInterval, value, inlineCommitBytes, index, writePolicy);
    }

    public EngineOptions withInlineCommitBytes(int value) {
        return new EngineOptions(ledgerRetention, checkpointInterval, sweepInterval, value, index, writePolicy);
    }

    public EngineOptions withIndex(IndexOptions value) {
        return new EngineOptions(
                ledgerRetention, checkpointInterval, sweepInterval, inlineCommitBytes, value, writePolicy);
    }

    public EngineOptions withWritePolicy(WritePolicy value) {
        return new EngineOptions(ledgerRetention, checkpointInterval, sweepInterval, inlineCommitBytes, index, value);
    }
}
