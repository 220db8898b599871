package io.varve.server.membership;

import io.varve.engine.store.StoreClient;
import java.util.concurrent.CompletableFuture;

/**
 * Tells an exit from a rejecting firewall through the store, for a node of three whose only witness is late. A peer that is
 * still running has lost contact too, and so keeps writing its record. Confined to the control loop.
 */
record ExitCheck(ControlLoop loop, StoreClient store, Heartbeat heartbeat) {
    /** This node's own writes measure the wait, so that it grows with the store's latency. */
    private static final int OWN_WRITE_COUNT = 4;

    /** Changes this node's record, which a peer may be checking. */
    void publishLiveness() {
        heartbeat.writeRecord();
    }

    /** Runs {@code exitListener} if the record of {@code nodeId} stays the same during several writes of this node's. */
    void checkNode(String nodeId, Runnable exitListener) {
        CompletableFuture<Boolean> isUnchanged = NodeRecords.readRecord(store, nodeId)
                .thenComposeAsync(
                        before -> writeOwnRecord(OWN_WRITE_COUNT)
                                .thenCompose(ignored -> NodeRecords.readRecord(store, nodeId))
                                .thenApply(before::equals),
                        loop);
        loop.awaitResult("check the record of node " + nodeId, isUnchanged, result -> {
            if (result.orElse(false)) {
                exitListener.run();
            }
        });
    }

    private CompletableFuture<Void> writeOwnRecord(int writeCount) {
        return writeCount == 0
                ? CompletableFuture.completedFuture(null)
                : heartbeat.writeRecord().thenCompose(ignored -> writeOwnRecord(writeCount - 1));
    }
}
