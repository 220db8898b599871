package io.varve.engine.identity;

import static com.google.common.base.Preconditions.checkState;

import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.NodeRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Finds the nodes that run on a store, by their heartbeats. A copy has the records of the original's nodes, but they do not advance. */
final class RunningNodes {
    private static final String KEY_PREFIX = "nodes/";
    private static final int SUFFIX_BYTES = 1024;
    private static final int OBSERVED_HEARTBEAT_COUNT = 2;

    private RunningNodes() {}

    /** Fails with a message that ends in {@code advice} if a node runs on {@code store}, whose URI is {@code uri}. */
    static CompletableFuture<Void> requireNone(StoreClient store, String uri, String advice) {
        return findNodeIds(store)
                .thenAccept(nodeIds -> checkState(
                        nodeIds.isEmpty(),
                        "The nodes %s are running on the store '%s'; stop them first. %s",
                        nodeIds,
                        uri,
                        advice));
    }

    /** Returns the ids of the nodes whose records advance. It waits only if the store has a record, and misses a paused node. */
    static CompletableFuture<Set<String>> findNodeIds(StoreClient store) {
        return readRecords(store).thenCompose(earlier -> {
            long intervalMillis = earlier.values().stream()
                    .mapToLong(NodeRecord::getHeartbeatIntervalMs)
                    .max()
                    .orElse(0);
            CompletableFuture<Void> delay = new CompletableFuture<>();
            store.getEventLoop()
                    .schedule(
                            TimeUnit.MILLISECONDS.toNanos(OBSERVED_HEARTBEAT_COUNT * intervalMillis),
                            () -> delay.complete(null));
            return delay.thenCompose(ignored -> readRecords(store))
                    .thenApply(later -> later.keySet().stream()
                            .filter(id -> !Objects.equals(later.get(id), earlier.get(id)))
                            .collect(Collectors.toSet()));
        });
    }

    private static CompletableFuture<Map<String, NodeRecord>> readRecords(StoreClient store) {
        Map<String, NodeRecord> records = new HashMap<>();
        return store.listPages(
                        KEY_PREFIX,
                        page -> Futures.collectResults(page.entries().stream()
                                        .map(entry -> store.readFooter(entry.key(), SUFFIX_BYTES, Priority.BACKGROUND))
                                        .toList())
                                .thenAccept(footers -> footers.forEach(stored -> stored.ifPresent(footer -> {
                                    NodeRecord record = footer.parse(ObjectType.NODE, NodeRecord.parser());
                                    records.put(record.getNode().getId(), record);
                                }))))
                .thenApply(ignored -> records);
    }
}
