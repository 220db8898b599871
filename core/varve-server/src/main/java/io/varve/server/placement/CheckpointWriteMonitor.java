package io.varve.server.placement;

import io.varve.engine.log.ShardLayout;
import io.varve.server.membership.ControlLoop;
import io.varve.storage.WriteResult;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Detects that this node completes no checkpoint because of write errors, although it may read those keys. Thread-safe. */
final class CheckpointWriteMonitor {
    private static final Pattern CHECKPOINT_KEY = Pattern.compile(
            "(shards/\\d+/)(?:(root)$|" + ShardLayout.INDEX_DIRECTORY + "|" + ShardLayout.PACK_DIRECTORY + ")");
    /** The keys of one shard may fail for every node, and an eviction would then leave that shard without a leader. */
    private static final int MIN_FAILING_SHARD_COUNT = 2;
    /** Exceeds the backoff between the attempts of a write. */
    private static final long LEADER_FAILURE_EXPIRY_MILLIS = 5000;
    /** A node without shards writes no checkpoint, so it cannot observe that the fault has ended. */
    private static final long SPARE_FAILURE_EXPIRY_MILLIS = 60_000;

    private final ControlLoop loop;

    // Guarded by this.
    private final Map<String, Long> failureMillisByShardPrefix = new HashMap<>();
    private long lastRootSwapMillis = Long.MIN_VALUE;

    CheckpointWriteMonitor(ControlLoop loop) {
        this.loop = loop;
    }

    void recordWrite(String key, WriteResult result) {
        Matcher matcher = CHECKPOINT_KEY.matcher(key);
        if (!matcher.lookingAt()) {
            return;
        }
        synchronized (this) {
            if (result instanceof WriteResult.Unknown) {
                failureMillisByShardPrefix.put(matcher.group(1), loop.getUptimeMillis());
            } else if (result instanceof WriteResult.Applied && matcher.group(2) != null) {
                lastRootSwapMillis = loop.getUptimeMillis();
                failureMillisByShardPrefix.clear();
            }
        }
    }

    synchronized void expireFailures(boolean isLeading) {
        long cutoffMillis =
                loop.getUptimeMillis() - (isLeading ? LEADER_FAILURE_EXPIRY_MILLIS : SPARE_FAILURE_EXPIRY_MILLIS);
        failureMillisByShardPrefix.values().removeIf(failureMillis -> failureMillis < cutoffMillis);
    }

    synchronized boolean areCheckpointsFailing() {
        return failureMillisByShardPrefix.size() >= MIN_FAILING_SHARD_COUNT;
    }

    /** Returns whether a root swap applied after the uptime {@code startMillis}, and no checkpoint write is failing. */
    synchronized boolean hasSucceededSince(long startMillis) {
        return lastRootSwapMillis > startMillis && failureMillisByShardPrefix.isEmpty();
    }
}
