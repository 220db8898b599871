package io.varve.engine.shard;

import io.varve.engine.index.IndexView;
import io.varve.engine.state.ShardCounter;

/** The {@link ShardCounter} values from which a new epoch continues. */
record SavedCounters(ShardClock.SavedTime time, long durablePosition, BootClock.BootTime bootTime) {
    static SavedCounters readCounters(IndexView view) {
        return new SavedCounters(
                ShardClock.SavedTime.read(view),
                ShardCounter.DURABLE_POSITION.get(view),
                BootClock.BootTime.read(view));
    }
}
