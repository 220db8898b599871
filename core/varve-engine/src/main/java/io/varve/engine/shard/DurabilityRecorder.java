package io.varve.engine.shard;

import io.varve.engine.catalog.LogDelays;
import io.varve.engine.format.InheritedRange;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.ShardCounter;

/**
 * Logs up to which position {@link DelayRecorder} has seen the decisions become durable. The later decisions of a failed
 * leader may have been invisible until the takeover (R15). Confined to the shard's event loop.
 */
final class DurabilityRecorder {
    private final long startPosition;
    private final long takeoverMillis;
    private long savedPosition;
    /** The last decision that may have made a version. */
    private long commitPosition;

    DurabilityRecorder(EpochStart start, SavedCounters saved, long takeoverMillis) {
        this.startPosition = start.position();
        this.takeoverMillis = takeoverMillis;
        this.commitPosition = startPosition;
        // Releases before 0.4.0 save no position.
        this.savedPosition = saved.durablePosition() == 0 ? start.root().getCheckpoint() : saved.durablePosition();
    }

    void recordCommit(long position) {
        commitPosition = position;
    }

    /** Returns whether an expiry would now take an inherited commit for older than it may be. */
    boolean hasUnsavedTakeover() {
        return savedPosition < startPosition;
    }

    /** Returns whether a successor would date a commit by its takeover, although it is durable now. */
    boolean hasUnsavedCommit(long durablePosition) {
        return savedPosition < Math.min(commitPosition, durablePosition);
    }

    void addRecords(WriteBatch batch, long durablePosition) {
        if (hasUnsavedTakeover()) {
            InheritedRange range = InheritedRange.newBuilder()
                    .setStartPosition(savedPosition)
                    .setTakeoverTimeMs(takeoverMillis)
                    .build();
            LogDelays.putInheritedRange(batch, range, startPosition);
        }
        if (savedPosition < durablePosition) {
            savedPosition = durablePosition;
            ShardCounter.DURABLE_POSITION.set(batch, durablePosition);
        }
    }
}
