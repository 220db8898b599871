package io.varve.server.membership;

import io.varve.engine.store.StoreClient;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tells an exit from a rejecting firewall through the store, for a node of three whose only witness is late. A peer that is
 * still running has lost contact too, and so keeps writing its record. Confined to the control loop.
 */
final class ExitCheck {
    /** This node's own writes measure the wait, so that it grows with the store's latency. */
    private static final int OWN_WRITE_COUNT = 4;
    /** A running peer writes its record for this much longer, so a retry must read that record within this period. */
    private static final long RETRY_PERIOD_MILLIS = 1000;

    private final ControlLoop loop;
    private final StoreClient store;
    private final Heartbeat heartbeat;
    private long publicationEndMillis;

    ExitCheck(ControlLoop loop, StoreClient store, Heartbeat heartbeat) {
        this.loop = loop;
        this.store = store;
        this.heartbeat = heartbeat;
    }

    /** Changes this node's record, which a peer may be checking, if {@code hasLostContact} is true now or recently was. */
    void publishLiveness(boolean hasLostContact) {
        if (hasLostContact) {
            publicationEndMillis = loop.getUptimeMillis() + RETRY_PERIOD_MILLIS;
        }
        if (loop.getUptimeMillis() < publicationEndMillis) {
            heartbeat.writeRecord();
        }
    }

    /** Runs {@code exitListener} if the record of {@code nodeId} stays the same during several writes of this node's. */
    void checkNode(String nodeId, Runnable exitListener) {
        new RecordComparison(nodeId, exitListener).startAttempt(Long.MAX_VALUE);
    }

    private CompletableFuture<Void> writeOwnRecord(int writeCount) {
        return writeCount == 0
                ? CompletableFuture.completedFuture(null)
                : heartbeat.writeRecord().thenCompose(ignored -> writeOwnRecord(writeCount - 1));
    }

    private final class RecordComparison {
        private final String nodeId;
        private final Runnable exitListener;
        private final long retryDeadlineMillis = loop.getUptimeMillis() + RETRY_PERIOD_MILLIS;
        private int changeCount;

        RecordComparison(String nodeId, Runnable exitListener) {
            this.nodeId = nodeId;
            this.exitListener = exitListener;
        }

        /** Ends without a result unless its first read completes before the uptime {@code deadlineMillis}. */
        void startAttempt(long deadlineMillis) {
            CompletableFuture<Boolean> isUnchanged = NodeRecords.readRecord(store, nodeId)
                    .thenComposeAsync(
                            before -> loop.getUptimeMillis() >= deadlineMillis
                                    ? CompletableFuture.completedFuture(false)
                                    : writeOwnRecord(OWN_WRITE_COUNT)
                                            .thenCompose(ignored -> NodeRecords.readRecord(store, nodeId))
                                            .thenApply(before::equals),
                            loop);
            loop.awaitResult("check the record of node " + nodeId, isUnchanged, this::finishAttempt);
        }

        /** A killed node can have one write in flight, so only a second change shows that the node is running. */
        private void finishAttempt(Optional<Boolean> isUnchanged) {
            if (isUnchanged.orElse(false)) {
                exitListener.run();
                return;
            }
            changeCount += isUnchanged.isPresent() ? 1 : 0;
            if (changeCount < 2 && loop.getUptimeMillis() < retryDeadlineMillis) {
                startAttempt(retryDeadlineMillis);
            }
        }
    }
}
