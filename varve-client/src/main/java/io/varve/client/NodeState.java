package io.varve.client;

import java.util.concurrent.TimeUnit;

/**
 * The client's failure detector for one node. A node is suspected after a connection failure, or when it answers
 * neither requests nor a probe. Any reply ends the suspicion. Times are on the {@link Poller}'s clock.
 */
final class NodeState {
    /** The silence after which a node is probed, and the further silence after which it is suspected. */
    static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MAX_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final String address;
    private volatile boolean isSuspected;
    private volatile long lastReplyNanos = -1;
    // Guarded by this.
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

    void recordReply(long nowNanos) {
        if (lastReplyNanos != nowNanos || isSuspected) {
            lastReplyNanos = nowNanos;
            isSuspected = false;
        }
    }

    void recordConnectionFailure() {
        isSuspected = true;
    }

    /** Returns whether a request sent at {@code sendNanos} justifies a probe, and suspects the node if one is overdue. */
    boolean detectSilence(long sendNanos, long nowNanos) {
        if (nowNanos - Math.max(sendNanos, lastReplyNanos) < SILENCE_NANOS) {
            return false;
        }
        synchronized (this) {
            if (isProbePending && nowNanos - probeStartNanos >= SILENCE_NANOS) {
                isSuspected = true;
            }
        }
        return true;
    }

    /** Returns whether a probe is due. If so, the caller must send one and then call {@link #finishProbe}. */
    synchronized boolean tryStartProbe(long nowNanos, long minIntervalNanos) {
        long intervalNanos = Math.max(minIntervalNanos, isSuspected ? probeIntervalNanos : 0);
        if (isProbePending || nowNanos - probeStartNanos < intervalNanos) {
            return false;
        }
        isProbePending = true;
        probeStartNanos = nowNanos;
        return true;
    }

    synchronized void finishProbe() {
        isProbePending = false;
        probeIntervalNanos = isSuspected ? Math.min(2 * probeIntervalNanos, MAX_PROBE_INTERVAL_NANOS) : SILENCE_NANOS;
    }
}
