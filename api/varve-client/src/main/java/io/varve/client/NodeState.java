package io.varve.client;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The client's failure detector for one node. A node is suspected after a connection failure, or when it answers
 * neither requests nor a probe. One lost packet can cause that, so it counts as unreachable only after a longer silence.
 * Any reply ends both states. Times are on the {@link Poller}'s clock.
 */
final class NodeState {
    /** The silence after which a node is probed, and the further silence after which it is suspected. */
    static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Brings the silence to 700 ms, which exceeds two consecutive TCP retransmission timeouts. */
    private static final long UNREACHABLE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MAX_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final String address;
    private volatile boolean isSuspected;
    private volatile long lastReplyNanos = -1;
    private volatile long unreachableFromNanos;
    /** The latency of the last answered probe, or of a later request that was faster. It includes the link's queues. */
    private volatile long roundTripNanos;

    private volatile long transferLatencyNanos;
    private volatile long lastRefusalNanos = Long.MIN_VALUE / 2;
    // Guarded by this.
    private final BitSet requestedShards = new BitSet();
    private boolean isProbePending;
    private long probeStartNanos = -SILENCE_NANOS;
    private long probeIntervalNanos = SILENCE_NANOS;

    NodeState(String address) {
        this.address = address;
    }

    String getAddress() {
        return address;
    }

    boolean isSuspected() {
        return isSuspected;
    }

    boolean isUnreachable(long nowNanos) {
        return isSuspected && nowNanos >= unreachableFromNanos;
    }

    /** Returns the latency of the last successful request with blocks, which includes its wait behind earlier ones. */
    long getTransferLatencyNanos() {
        return transferLatencyNanos;
    }

    void recordTransferLatency(long latencyNanos) {
        transferLatencyNanos = latencyNanos;
    }

    /** Returns when the node last answered {@code OVERLOADED}, for any shard. */
    long getLastRefusalNanos() {
        return lastRefusalNanos;
    }

    void recordRefusal(long nowNanos) {
        lastRefusalNanos = nowNanos;
    }

    void recordReply(boolean isProbe, long sendNanos, long nowNanos) {
        if (isProbe || nowNanos - sendNanos < roundTripNanos) {
            roundTripNanos = nowNanos - sendNanos;
        }
        if (lastReplyNanos != nowNanos || isSuspected) {
            lastReplyNanos = nowNanos;
            isSuspected = false;
        }
    }

    void recordConnectionFailure() {
        unreachableFromNanos = 0;
        isSuspected = true;
    }

    /** Returns whether a request sent at {@code sendNanos} justifies a probe, and suspects the node if one is overdue. */
    boolean detectSilence(long sendNanos, long nowNanos) {
        if (nowNanos - Math.max(sendNanos, lastReplyNanos) < SILENCE_NANOS) {
            return false;
        }
        synchronized (this) {
            if (!isSuspected
                    && isProbePending
                    && nowNanos - probeStartNanos >= Math.max(SILENCE_NANOS, 2 * roundTripNanos)) {
                unreachableFromNanos = nowNanos + UNREACHABLE_DELAY_NANOS;
                isSuspected = true;
            }
        }
        return true;
    }

    /**
     * Adds {@code shard} to the next probe, and returns whether that is due. If so, the caller must send it and then call
     * {@link #finishProbe}.
     */
    synchronized boolean tryStartProbe(int shard, long nowNanos, long minIntervalNanos) {
        if (shard != ShardMap.UNKNOWN_SHARD) {
            requestedShards.set(shard);
        }
        long intervalNanos = Math.max(minIntervalNanos, isSuspected ? probeIntervalNanos : 0);
        if (isProbePending || nowNanos - probeStartNanos < intervalNanos) {
            return false;
        }
        isProbePending = true;
        probeStartNanos = nowNanos;
        return true;
    }

    synchronized List<Integer> takeRequestedShards() {
        List<Integer> shards = requestedShards.stream().boxed().toList();
        requestedShards.clear();
        return shards;
    }

    synchronized void finishProbe(boolean isAnswered) {
        if (!isAnswered) {
            // A round trip above half of the probe timeout would otherwise prevent every suspicion.
            roundTripNanos = 0;
        }
        isProbePending = false;
        probeIntervalNanos = isSuspected ? Math.min(2 * probeIntervalNanos, MAX_PROBE_INTERVAL_NANOS) : SILENCE_NANOS;
    }
}
