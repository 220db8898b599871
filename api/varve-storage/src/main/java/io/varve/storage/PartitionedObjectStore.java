package io.varve.storage;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hashes keys over several stores. The number and order of the partitions are fixed for the life of the data. */
public final class PartitionedObjectStore
        implements CancellableStore, InspectableStore, FingerprintedStore, ReplaceableStore {
    /** Temporary keys, whose absence proves nothing. They need no verified layout, so a check of a store leaves no marker. */
    private static final String PROBE_PREFIX = "probe/";

    /** Only a node writes these keys. */
    private static final String NODE_PREFIX = "nodes/";

    /** A single server has no marker, so the id in this object identifies it. Its token and its other bytes can change. */
    private static final String CLUSTER_KEY = "cluster";

    /** The id is in the trailer of every object of the engine, this far from the end. */
    private static final int ID_END_OFFSET = 16;

    private static final long MARKER_DELETION_TIMEOUT_MILLIS = 500;

    private static final long FINAL_MARKING_TIMEOUT_MILLIS = 2000;

    private final List<ObjectStore> servers;
    private final List<ObjectStore> partitions;
    private final AtomicReference<@Nullable ByteBuffer> clusterId = new AtomicReference<>();
    private final Precondition verification;
    private final Precondition marking;
    private final List<ServerMarker> serverMarkers;
    private final Precondition nodeMarking;
    private final Supplier<CompletableFuture<?>> finalMarking;
    private volatile boolean allowsReplacement;

    /** Takes ownership of {@code partitions}: closing this store closes them. */
    public PartitionedObjectStore(List<? extends ObjectStore> partitions) {
        this(partitions, /* isManaged= */ false);
    }

    /** If {@code isManaged}, it checks the list of servers once, and then trusts each to keep its data: no marker is written or read (R30). */
    public PartitionedObjectStore(List<? extends ObjectStore> partitions, boolean isManaged) {
        if (partitions.isEmpty()) {
            throw new IllegalArgumentException("A partitioned store needs at least one partition");
        }
        servers = List.copyOf(partitions);
        IntFunction<CompletableFuture<?>> check;
        Supplier<String> generationNonce;
        if (partitions.size() == 1) {
            generationNonce = () -> "";
            ObjectStore server = partitions.get(0);
            verification = new Precondition(() -> checkNotPartition(server));
            marking = verification;
            finalMarking = CompletableFuture::allOf;
            check = index -> checkClusterObject(server, clusterId.get());
        } else {
            PartitionLayout layout = new PartitionLayout(servers);
            Precondition comparison = new Precondition(() -> MarkerComparison.compareServers(servers, layout));
            generationNonce = layout::getGenerationNonce;
            verification = new Precondition(() -> layout.verifyPartitions().thenCompose(ignored -> comparison.start()));
            marking = new Precondition(() -> comparison.start().thenCompose(ignored -> layout.markPartitions()));
            finalMarking = layout::raiseGeneration;
            check = index -> checkPartition(layout, index);
        }
        serverMarkers = IntStream.range(0, isManaged ? 0 : servers.size())
                .mapToObj(index -> new ServerMarker(
                        servers.get(index),
                        key -> getPartitionIndex(key, servers.size()) == index,
                        () -> encodeConfirmedMarkers(generationNonce.get())))
                .toList();
        nodeMarking = new Precondition(() -> marking.start().thenCompose(ignored -> createMarkers()));
        this.partitions = isManaged
                ? servers
                : IntStream.range(0, servers.size())
                        .mapToObj(index ->
                                wrapServer(servers.get(index), serverMarkers.get(index), () -> check.apply(index)))
                        .toList();
    }

    private ByteBuffer encodeConfirmedMarkers(String generationNonce) {
        return MarkerComparison.encodeKeys(
                generationNonce,
                serverMarkers.stream()
                        .flatMap(marker -> marker.findConfirmedKey().stream())
                        .toList());
    }

    private static ObjectStore wrapServer(
            ObjectStore server, ServerMarker marker, Supplier<CompletableFuture<?>> check) {
        return new VerifiedServer(
                new MarkedServer(server, marker),
                () -> CompletableFuture.allOf(check.get(), marker.checkMarker(server)),
                System::nanoTime);
    }

    /** A zone is replaced only as a whole, because the marker of a stream (S8) is on just one of its servers. */
    private CompletableFuture<Void> checkPartition(PartitionLayout layout, int index) {
        return layout.checkServer(index)
                .exceptionallyCompose(failure ->
                        allowsReplacement && failure.getCause() instanceof VerifiedServer.ReplacedServerException
                                ? layout.verifyReplacement()
                                        .exceptionallyCompose(ignored -> CompletableFuture.failedFuture(failure))
                                        .thenRun(marking::clearResult)
                                : CompletableFuture.failedFuture(failure));
    }

    @Override
    public void allowReplacement() {
        allowsReplacement = true;
    }

    private CompletableFuture<Void> applyToMarkers(Function<ServerMarker, CompletableFuture<Void>> operation) {
        return CompletableFuture.allOf(serverMarkers.stream().map(operation).toArray(CompletableFuture<?>[]::new));
    }

    private static CompletableFuture<Void> checkClusterObject(ObjectStore server, @Nullable ByteBuffer expected) {
        return expected == null
                ? CompletableFuture.allOf()
                : server.get(CLUSTER_KEY, ByteRange.all()).thenAccept(stored -> {
                    if (stored.isEmpty() || !extractId(stored.get()).equals(expected)) {
                        throw new VerifiedServer.ReplacedServerException(CLUSTER_KEY);
                    }
                });
    }

    private static ByteBuffer extractId(StoredObject object) {
        ByteBuffer bytes = object.bytes();
        return bytes.remaining() < ID_END_OFFSET ? bytes : bytes.slice(bytes.limit() - ID_END_OFFSET, Long.BYTES);
    }

    /** Fails with {@link StorageException} if {@code store} is one server of a partitioned store, or cannot be read. */
    public static CompletableFuture<Void> checkNotPartition(ObjectStore store) {
        if (store instanceof PartitionedObjectStore) {
            return CompletableFuture.allOf();
        }
        return store.get(PartitionLayout.MARKER_KEY, ByteRange.all()).thenAccept(marker -> {
            if (marker.isPresent()) {
                throw new StorageException(
                        "The store is one server of a partitioned store; its URI must list all endpoints, in their original order",
                        null);
            }
        });
    }

    /** Verifies the partitions and marks them as one store, as the first write does. Another call continues after a failure. */
    public CompletableFuture<Void> markPartitions() {
        return CompletableFuture.allOf(marking.start());
    }

    /**
     * Makes this process check a marker of its own after each write (R30), as a node does from its first write on. It does not mark
     * the partitions, and {@link #close} deletes the markers. Another call continues after a failure.
     */
    public CompletableFuture<Void> createMarkers() {
        return applyToMarkers(ServerMarker::createIfAbsent);
    }

    /** Returns whether a node on this store checks markers (R30). */
    public boolean usesMarkers() {
        return !serverMarkers.isEmpty();
    }

    /** Returns how often this process has read its markers. */
    public long countMarkerReads() {
        return serverMarkers.stream().mapToLong(ServerMarker::getReadCount).sum();
    }

    /** Returns how often this process has written its markers. */
    public long countMarkerWrites() {
        return serverMarkers.stream().mapToLong(ServerMarker::getWriteCount).sum();
    }

    @Override
    public int getServerCount() {
        return servers.size();
    }

    @Override
    public int getServerIndex(String key) {
        return getPartitionIndex(key, servers.size());
    }

    // Part of the storage format. The multiplication spreads keys that differ only in their last character.
    static int getPartitionIndex(String key, int partitionCount) {
        long hash = Integer.toUnsignedLong(key.hashCode() * 0x9E3779B9);
        return (int) ((hash * partitionCount) >>> 32);
    }

    private ObjectStore getPartition(String key) {
        return partitions.get(getServerIndex(key));
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        StoreKeys.checkKey(key);
        CompletableFuture<Optional<StoredObject>> result =
                verification.runRequest(key, () -> getPartition(key).get(key, range, context));
        return key.equals(CLUSTER_KEY) && range instanceof ByteRange.All
                ? result.thenApply(stored -> {
                    stored.ifPresent(object -> clusterId.compareAndSet(null, extractId(object)));
                    return stored;
                })
                : result;
    }

    private CompletableFuture<ListPage> listPartition(int index, String prefix, @Nullable String continuation) {
        return partitions
                .get(index)
                .list(prefix, continuation)
                .thenApply(page -> new ListPage(
                        page.entries().stream()
                                .filter(entry -> !entry.key().equals(PartitionLayout.MARKER_KEY))
                                .toList(),
                        page.continuation()));
    }

    @Override
    public CompletableFuture<Optional<ObjectSummary>> head(String key) {
        StoreKeys.checkKey(key);
        return verification.runRequest(key, () -> getPartition(key).head(key));
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
        return runWrite(key, () -> getPartition(key).putIfAbsent(key, body, context));
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        ByteBuffer content = bytes.duplicate();
        return runWrite(key, () -> getPartition(key).compareAndSwap(key, token, content));
    }

    private CompletableFuture<WriteResult> runWrite(String key, Supplier<CompletableFuture<WriteResult>> write) {
        StoreKeys.checkKey(key);
        return (key.startsWith(NODE_PREFIX) ? nodeMarking : marking)
                .runRequest(key, write)
                .exceptionally(failure ->
                        StorageException.wrapFailure("Write of " + key, failure).toWriteResult());
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        StoreKeys.checkPrefix(prefix);
        return verification.runRequest(
                prefix,
                () -> PartitionedListing.listPage(
                        partitions.size(), continuation, (index, position) -> listPartition(index, prefix, position)));
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        StoreKeys.checkDeleteKeys(keys);
        List<String> copy = List.copyOf(keys);
        String commonPrefix = copy.stream().allMatch(key -> key.startsWith(PROBE_PREFIX)) ? PROBE_PREFIX : "";
        return verification.runRequest(
                commonPrefix,
                () -> partitions.size() == 1 ? partitions.get(0).delete(copy) : deleteFromPartitions(copy));
    }

    private CompletableFuture<DeleteResult> deleteFromPartitions(List<String> keys) {
        Map<Integer, List<String>> keysByPartition = new TreeMap<>();
        for (String key : keys) {
            keysByPartition
                    .computeIfAbsent(getServerIndex(key), index -> new ArrayList<>())
                    .add(key);
        }
        CompletableFuture<Map<String, StorageException>> failures = CompletableFuture.completedFuture(new TreeMap<>());
        for (Map.Entry<Integer, List<String>> entry : keysByPartition.entrySet()) {
            failures = failures.thenCombine(deleteFromPartition(entry.getKey(), entry.getValue()), (all, added) -> {
                all.putAll(added);
                return all;
            });
        }
        return failures.thenApply(DeleteResult::fromErrors);
    }

    private CompletableFuture<Map<String, StorageException>> deleteFromPartition(int index, List<String> keys) {
        return partitions
                .get(index)
                .delete(keys)
                .thenApply(result -> result.failures().entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey,
                                failure -> new StorageException(
                                        failure.getValue(), null, result.reason(), result.httpStatus()))))
                .exceptionally(failure -> {
                    StorageException error = StorageException.wrapFailure("Partition " + index, failure);
                    Map<String, StorageException> failures = new TreeMap<>();
                    keys.forEach(key -> failures.put(key, error));
                    return failures;
                });
    }

    @Override
    public CompletableFuture<String> readFingerprint(String key) {
        return FingerprintedStore.readFingerprint(servers.get(getServerIndex(key)), key);
    }

    @Override
    public CompletableFuture<Optional<Instant>> readWriteTime(String key) {
        return FingerprintedStore.readWriteTime(servers.get(getServerIndex(key)), key);
    }

    @Override
    public CompletableFuture<Optional<Instant>> readServerTime(String key) {
        return FingerprintedStore.readServerTime(servers.get(getServerIndex(key)), key);
    }

    @Override
    public CompletableFuture<List<StoreFinding>> inspectSettings() {
        CompletableFuture<List<StoreFinding>> findings = CompletableFuture.completedFuture(List.of());
        for (ObjectStore partition : servers) {
            if (partition instanceof InspectableStore inspectable) {
                findings = findings.thenCombine(
                        inspectable.inspectSettings(),
                        (earlier, added) -> Stream.concat(earlier.stream(), added.stream())
                                .distinct()
                                .toList());
            }
        }
        return findings;
    }

    @Override
    public void close() {
        serverMarkers.forEach(ServerMarker::stopRotation);
        // A copy of a server from before this point may lack writes of this process.
        boolean isMarked = !marking.isSatisfied() || awaitSuccess(finalMarking.get(), FINAL_MARKING_TIMEOUT_MILLIS);
        // The markers count for MarkerComparison until the generation changes. One that remains afterwards does no
        // harm.
        if (isMarked) {
            awaitSuccess(applyToMarkers(ServerMarker::deleteMarker), MARKER_DELETION_TIMEOUT_MILLIS);
        }
        partitions.forEach(ObjectStore::close);
    }

    private static boolean awaitSuccess(CompletableFuture<?> operation, long timeoutMillis) {
        return operation
                .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
                .handle((result, failure) -> failure == null)
                .join();
    }

    /** A step that concurrent requests share. It runs again after a failure, or once its result is cleared. */
    private static final class Precondition {
        private final Supplier<CompletableFuture<?>> step;
        private volatile @Nullable CompletableFuture<?> result;

        Precondition(Supplier<CompletableFuture<?>> step) {
            this.step = step;
        }

        synchronized CompletableFuture<?> start() {
            CompletableFuture<?> current = result;
            if (current == null || current.isCompletedExceptionally()) {
                current = step.get();
                result = current;
            }
            return current;
        }

        synchronized void clearResult() {
            result = null;
        }

        boolean isSatisfied() {
            CompletableFuture<?> current = result;
            return current != null && current.isDone() && !current.isCompletedExceptionally();
        }

        <T> CompletableFuture<T> runRequest(String keyOrPrefix, Supplier<CompletableFuture<T>> request) {
            return isSatisfied() || keyOrPrefix.startsWith(PROBE_PREFIX)
                    ? request.get()
                    : start().thenCompose(ignored -> request.get());
        }
    }
}
