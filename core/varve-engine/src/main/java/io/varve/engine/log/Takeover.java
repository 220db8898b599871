package io.varve.engine.log;

import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One attempt to become a shard's leader: seal the current epoch, then name the next one in the root. */
public final class Takeover {
    /** Covers the writes that a busy leader has in flight, so that one round of seals stops it. */
    private static final int BUSY_SEAL_COUNT = 10;

    /** How long a competing candidate gets to swap the root, in median write latencies. */
    private static final int COMPETITOR_WAIT_FACTOR = 4;

    private static final long MIN_COMPETITOR_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Slow writes or a pause inflate the latency estimate, and the competitor may be dead. */
    private static final long MAX_COMPETITOR_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ShardLog log;
    private final LogReplica replica;
    private final SlotSealer sealer;
    private final long suspectedEpoch;
    private final String nodeId;
    private final String nodeAddress;
    private EpochId awaitedEpoch = EpochId.INITIAL;

    /** Prepares to replace the leader of epoch number {@code suspectedEpoch}, but no later one. */
    public Takeover(ShardLog log, LogReplica replica, long suspectedEpoch, String nodeId, String nodeAddress) {
        this.log = log;
        this.replica = replica;
        this.sealer = new SlotSealer(log);
        this.suspectedEpoch = suspectedEpoch;
        this.nodeId = nodeId;
        this.nodeAddress = nodeAddress;
    }

    /** Returns whether this node now leads, from the end of the replica and under its root. */
    public CompletableFuture<Boolean> run() {
        return replica.isStreaming() ? sealEpoch() : restart();
    }

    private CompletableFuture<Boolean> restart() {
        return replica.catchUp().thenCompose(ignored -> sealEpoch());
    }

    private CompletableFuture<Boolean> sealEpoch() {
        EpochId rootEpoch = replica.getRoot().epoch();
        if (rootEpoch.number() > suspectedEpoch) {
            return CompletableFuture.completedFuture(false);
        }
        LogPosition end = replica.getEnd();
        if (!end.epoch().equals(rootEpoch) && !end.epoch().equals(awaitedEpoch)) {
            awaitedEpoch = end.epoch();
            return waitForCompetitor().thenCompose(ignored -> restart());
        }
        CompletableFuture<Walk> sealing = sealer.walkToSeal(end, replica.isStreaming() ? BUSY_SEAL_COUNT : 1);
        // The records are applied while the seals are in flight.
        return CompletableFuture.runAsync(replica::getIndex, log.store().getEventLoop())
                .thenCompose(ignored -> sealing)
                .thenCompose(walk ->
                        sealer.isOwnEpoch(walk.getEnd().epoch()) ? publishEpoch(walk, replica.getRoot()) : restart());
    }

    /** Swaps {@code root}. Success proves that it was still current after the walk, which validates the walk (R6). */
    private CompletableFuture<Boolean> publishEpoch(Walk walk, Root root) {
        EpochId epoch = walk.getEnd().epoch();
        if (root.epoch().equals(epoch)) {
            return CompletableFuture.completedFuture(replica.acceptWalk(walk, root)
                    && replica.getRoot().epoch().equals(epoch)
                    && replica.getEnd().equals(walk.getEnd()));
        }
        replica.adoptRoot(root);
        if (root.epoch().number() >= epoch.number()) {
            return CompletableFuture.completedFuture(false);
        }
        if (!walk.isValid(root)) {
            return restart();
        }
        return log.swapRoot(root.withLeader(epoch, nodeId, nodeAddress), Priority.CRITICAL)
                .thenCompose(swapped ->
                        swapped.map(CompletableFuture::completedFuture).orElseGet(log::readRoot))
                .thenCompose(currentRoot -> publishEpoch(walk, currentRoot));
    }

    private CompletableFuture<Void> waitForCompetitor() {
        StoreClient store = log.store();
        long delayNanos = Math.max(
                MIN_COMPETITOR_WAIT_NANOS,
                COMPETITOR_WAIT_FACTOR * store.getHedgePolicy().getWriteLatencyNanos());
        CompletableFuture<Void> elapsed = new CompletableFuture<>();
        store.getEventLoop().schedule(Math.min(delayNanos, MAX_COMPETITOR_WAIT_NANOS), () -> elapsed.complete(null));
        return elapsed;
    }
}
