package io.varve.engine.shard;

import io.varve.protocol.Requests;
import io.varve.protocol.v1.Request;

/**
 * Decides which commits may send large blocks twice, in the log and in a pack, while the link to the store counts as
 * saturated. Confined to the event loop.
 */
final class LinkBudget {
    /** An older request has waited in a backlog, whose throughput matters more than its latency. */
    private static final long MAX_RECENT_AGE_MILLIS = 500;

    /** With more unconfirmed bytes, the link may have a queue. */
    private static final long MAX_IDLE_PENDING_BYTES = 256 << 10;

    private final Epoch epoch;
    private boolean wasSaturated;

    LinkBudget(Epoch epoch) {
        this.epoch = epoch;
    }

    /** Closes the open pack when a saturation begins. It no longer fills, so it would block the link at the next checkpoint. */
    void updateSaturation() {
        boolean isSaturated = epoch.getWriter().isLinkSaturated();
        if (isSaturated && !wasSaturated && epoch.isActive()) {
            epoch.getPacker().closePacks();
        }
        wasSaturated = isSaturated;
    }

    /** A wrong clock of the client only makes its commits upload their blocks. */
    boolean isExhaustedFor(Request request) {
        return wasSaturated
                && (epoch.getWriter().getWindow().getPendingBytes() > MAX_IDLE_PENDING_BYTES || !isRecent(request));
    }

    private boolean isRecent(Request request) {
        long nowMillis = epoch.getEnvironment().currentTimeMillis();
        return Requests.findClientTimeMillis(request).stream()
                .anyMatch(issueMillis -> Math.abs(nowMillis - issueMillis) < MAX_RECENT_AGE_MILLIS);
    }
}
