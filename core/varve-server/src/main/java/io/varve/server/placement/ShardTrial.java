package io.varve.server.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.log.RevisionRecord;
import io.varve.engine.log.ShardLayout;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.PeerResponse;
import io.varve.protocol.v1.TryShards;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Tests whether this node would serve the shards that a {@link ShardEvacuator} offers better than their leader. No request of the test
 * has an effect. Confined to the control loop.
 */
record ShardTrial(UnreadableKeyMonitor keyMonitor) {
    /** Reports the shards that pass as ready. */
    CompletableFuture<PeerResponse.Builder> tryShards(TryShards offer) {
        StoreFault leaderFault = new StoreFault(offer.getUnreadableKey(), offer.getUnwritableKey());
        PeerResponse.Builder response = PeerResponse.newBuilder();
        return tryKeys(leaderFault).thenCompose(isUnaffected -> {
            List<Integer> shards = isUnaffected ? offer.getShardsList() : List.of();
            return Futures.collectResults(shards.stream()
                            .map(shard -> tryShard(shard, leaderFault).thenAccept(isReady -> {
                                if (isReady) {
                                    response.addReadyShards(shard);
                                }
                            }))
                            .toList())
                    .thenApply(ignored -> response);
        });
    }

    /** A takeover needs the root and the revision record. */
    private CompletableFuture<Boolean> tryShard(int shard, StoreFault leaderFault) {
        return testBoth(
                testOwnFault(shard, leaderFault),
                () -> testBoth(
                        keyMonitor.probeWrite(ShardLayout.getRootKey(shard)),
                        () -> keyMonitor.probeWrite(RevisionRecord.getKey(shard))));
    }

    /** A move must be a strict improvement, or nodes with different faults would exchange their shards without end. */
    private CompletableFuture<Boolean> testOwnFault(int shard, StoreFault leaderFault) {
        StoreFault ownFault = keyMonitor.getFault();
        // Failing reads stop requests at once, and failing writes only when the memory is full.
        boolean isMilder = ownFault.unreadableKey().isEmpty()
                && !leaderFault.unreadableKey().isEmpty();
        if (!ownFault.isPresent() || isMilder) {
            return completedFuture(true);
        }
        // Each node may have lost the keys of other shards.
        return leaderFault.namesShard(shard) ? tryKeys(ownFault.forShard(shard)) : completedFuture(false);
    }

    private CompletableFuture<Boolean> tryKeys(StoreFault keys) {
        return testBoth(
                keys.unreadableKey().isEmpty() ? completedFuture(true) : keyMonitor.probeKey(keys.unreadableKey()),
                () -> keys.unwritableKey().isEmpty()
                        ? completedFuture(true)
                        : keyMonitor.probeWrite(keys.unwritableKey()));
    }

    private static CompletableFuture<Boolean> testBoth(
            CompletableFuture<Boolean> first, Supplier<CompletableFuture<Boolean>> second) {
        return first.thenCompose(hasPassed -> hasPassed ? second.get() : completedFuture(false));
    }
}
