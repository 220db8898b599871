package io.varve.server.membership;

import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.NodeRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Discovers nodes through their records, and deletes records that have stopped changing. Confined to the control loop. */
final class NodeDirectory {
    /** Gossip supplies most members, so discovery reads a few records at a time. */
    private static final int DISCOVERY_BATCH_SIZE = 8;

    private static final long DISCOVERY_BATCH_DELAY_MILLIS = 150;
    private static final long MIN_LIST_INTERVAL_MILLIS = 10_000;
    private static final long LIST_INTERVAL_PER_NODE_MILLIS = 2000;
    private static final long LIST_RETRY_MILLIS = 500;
    private static final int MISSED_HEARTBEAT_COUNT = 3;

    private final ControlLoop loop;
    private final ClusterView view;
    private final StoreClient store;
    private final Heartbeat heartbeat;
    private final Map<String, Observation> observations = new TreeMap<>();
    private boolean isDiscoveryComplete;

    NodeDirectory(ControlLoop loop, ClusterView view, StoreClient store, Heartbeat heartbeat) {
        this.loop = loop;
        this.view = view;
        this.store = store;
        this.heartbeat = heartbeat;
    }

    /** Lists the records now and periodically, and adds unknown nodes to the view. */
    void discoverNodes() {
        Set<String> ids = new TreeSet<>();
        CompletableFuture<Void> listing = store.listPages(Heartbeat.KEY_PREFIX, page -> {
            page.entries().forEach(entry -> ids.add(entry.key().substring(Heartbeat.KEY_PREFIX.length())));
            return CompletableFuture.completedFuture(null);
        });
        loop.awaitResult(
                "list node records",
                listing.thenApply(ignored -> ids),
                result -> result.ifPresentOrElse(
                        this::readUnknownRecords,
                        () -> loop.schedule(loop.addJitter(LIST_RETRY_MILLIS), this::discoverNodes)));
    }

    boolean isDiscoveryComplete() {
        return isDiscoveryComplete;
    }

    private void readUnknownRecords(Set<String> ids) {
        ids.removeIf(id -> view.getMember(id) != null);
        if (ids.isEmpty()) {
            isDiscoveryComplete = true;
            long intervalMillis =
                    Math.max(MIN_LIST_INTERVAL_MILLIS, view.getLiveMembers().size() * LIST_INTERVAL_PER_NODE_MILLIS);
            loop.schedule(loop.addJitter(intervalMillis), this::discoverNodes);
            return;
        }
        List<CompletableFuture<Void>> reads = new ArrayList<>();
        for (String id : loop.chooseRandomly(ids, DISCOVERY_BATCH_SIZE)) {
            ids.remove(id);
            reads.add(readRecord(id)
                    .thenAcceptAsync(
                            stored -> stored.ifPresent(record -> view.mergeMember(Member.newBuilder()
                                    .setNode(record.getNode())
                                    .build())),
                            loop));
        }
        loop.awaitResult(
                "read node records",
                Futures.collectResults(reads),
                ignored ->
                        loop.schedule(ids.isEmpty() ? 0 : DISCOVERY_BATCH_DELAY_MILLIS, () -> readUnknownRecords(ids)));
    }

    /** Reads the records of {@code ids} once more, and forgets the observations of all other nodes. */
    void observeRecords(Set<String> ids) {
        observations.keySet().retainAll(ids);
        for (String id : ids) {
            Observation observation = observations.computeIfAbsent(id, ignored -> new Observation());
            if (!observation.isReading) {
                observation.isReading = true;
                loop.awaitResult("read the record of node " + id, readRecord(id), result -> {
                    observation.isReading = false;
                    result.ifPresent(record -> updateObservation(id, observation, record));
                });
            }
        }
    }

    /** Returns whether the record of an observed node is absent or has stopped changing. */
    boolean isExpired(String id) {
        Observation observation = observations.get(id);
        return observation != null && observation.isExpired;
    }

    private void updateObservation(String id, Observation observation, Optional<NodeRecord> record) {
        if (record.isPresent() && record.get().getSequence() != observation.sequence) {
            observation.sequence = record.get().getSequence();
            observation.changeMillis = loop.getUptimeMillis();
            observation.ownHeartbeatCount = heartbeat.getConfirmedCount();
        }
        // This node's own writes show that the store would have accepted the other node's.
        observation.isExpired = record.isEmpty()
                || (heartbeat.getConfirmedCount() - observation.ownHeartbeatCount >= MISSED_HEARTBEAT_COUNT
                        && loop.getUptimeMillis() - observation.changeMillis
                                >= (long) MISSED_HEARTBEAT_COUNT * record.get().getHeartbeatIntervalMs());
        if (!observation.isExpired) {
            return;
        }
        Member member = view.getMember(id);
        if (member != null) {
            view.mergeMember(member.toBuilder().setState(Member.State.REMOVED).build());
        }
        if (record.isPresent()) {
            loop.awaitResult(
                    "delete the record of node " + id,
                    store.deleteObjects(List.of(Heartbeat.KEY_PREFIX + id)),
                    ignored -> {});
        }
    }

    private CompletableFuture<Optional<NodeRecord>> readRecord(String id) {
        return store.readFooter(Heartbeat.KEY_PREFIX + id, Heartbeat.RECORD_SUFFIX_BYTES, Priority.FOREGROUND)
                .thenApply(stored -> stored.map(footer -> footer.parse(ObjectType.NODE, NodeRecord.parser())));
    }

    private static final class Observation {
        long sequence;
        long changeMillis;
        long ownHeartbeatCount;
        boolean isReading;
        boolean isExpired;
    }
}
