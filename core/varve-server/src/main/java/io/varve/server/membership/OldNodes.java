package io.varve.server.membership;

import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.ProtocolVersion;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.NodeRecord;
import io.varve.storage.ListPage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds the nodes of releases before 0.5.0 by their records in the store.
 *
 * <p>A migration stops such nodes for good, so a node refuses to begin one while any of them runs. A node counts as running if its
 * record changes. An answer over the network would not do: the nodes that the records in a copy of a store name also answer. Safety
 * does not depend on this check, which misses a paused node (R40).
 */
public final class OldNodes {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The time for a write of a record, in addition to the planned delay before it. */
    private static final long WRITE_ALLOWANCE_MILLIS = 2000;

    private static final int PARALLEL_READ_COUNT = 32;

    private OldNodes() {}

    /** Fails with {@link IllegalStateException} if the record of an old node changes within its heartbeat interval. */
    public static CompletableFuture<Void> requireAllStopped(StoreClient store) {
        return readRecords(store).thenCompose(initialRecords -> {
            if (initialRecords.isEmpty()) {
                return CompletableFuture.completedFuture(null);
            }
            long intervalMillis = initialRecords.values().stream()
                    .mapToLong(NodeRecord::getHeartbeatIntervalMs)
                    .max()
                    .orElseThrow();
            long deadlineNanos = store.getEnvironment().nanoTime()
                    + TimeUnit.MILLISECONDS.toNanos(intervalMillis + WRITE_ALLOWANCE_MILLIS);
            return Futures.repeatWhile(
                    () -> {
                        boolean isBeforeDeadline = store.getEnvironment().nanoTime() - deadlineNanos < 0;
                        return readRecords(store).thenApply(records -> {
                            requireUnchanged(initialRecords, records);
                            return isBeforeDeadline && !records.isEmpty();
                        });
                    },
                    task -> store.getEventLoop().schedule(POLL_INTERVAL_NANOS, task));
        });
    }

    /** Deletes the records of the old nodes, which no member observes, and so none would expire. */
    public static CompletableFuture<Void> deleteRecords(StoreClient store) {
        return readRecords(store).thenCompose(records -> store.deleteObjects(List.copyOf(records.keySet())));
    }

    private static void requireUnchanged(Map<String, NodeRecord> initialRecords, Map<String, NodeRecord> records) {
        List<String> addresses = records.entrySet().stream()
                .filter(entry -> !initialRecords.entrySet().contains(entry))
                .map(entry -> entry.getValue().getNode().getAddress())
                .toList();
        if (!addresses.isEmpty()) {
            throw new IllegalStateException(
                    ("The node at %s runs on this store with protocol version %s (release 0.4.0 or"
                                    + " earlier), and this node has protocol version %s. Stop all nodes of the earlier release,"
                                    + " and then start this one, which migrates the store")
                            .formatted(addresses.get(0), ProtocolVersion.FIRST, ProtocolVersion.CURRENT));
        }
    }

    /** Returns the records of the old nodes by key. */
    private static CompletableFuture<Map<String, NodeRecord>> readRecords(StoreClient store) {
        Map<String, NodeRecord> records = new TreeMap<>();
        return store.listPages(
                        Heartbeat.KEY_PREFIX,
                        Priority.FOREGROUND,
                        page -> Futures.runConcurrently(
                                page.entries().stream().map(ListPage.Entry::key).toList(),
                                PARALLEL_READ_COUNT,
                                key -> readOldRecord(store, key)
                                        .thenAccept(stored -> stored.ifPresent(record -> records.put(key, record))),
                                store.getEventLoop()))
                .thenApply(ignored -> records);
    }

    /** A running node would have replaced a damaged record. */
    private static CompletableFuture<Optional<NodeRecord>> readOldRecord(StoreClient store, String key) {
        return NodeRecords.readAnyRecord(store, key)
                .thenApply(stored -> stored.filter(record -> record.getNode().getProtocolVersion() == 0))
                .exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof CorruptObjectException
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(error));
    }
}
