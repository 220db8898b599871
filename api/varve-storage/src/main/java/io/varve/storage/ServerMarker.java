package io.varve.storage;

import io.varve.storage.MarkerReader.Copy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * R30: an object that only this process writes, on one server. It gets new keys each second, so an empty server and an
 * old copy of this one both lack it. A store can be slow for one key, so the marker has two copies, and either confirms a reply.
 *
 * <p>Invariant: both current copies are on the server that had the previous marker. For example, a rotation writes the keys 2 and 3
 * and then finds key 1, all on one connection. Only then do checks read key 3, and the keys 0 and 1 are deleted. Thread-safe.
 */
final class ServerMarker {
    static final String DIRECTORY = "probe/";
    static final String KEY_PREFIX = DIRECTORY + "marker-";

    private static final long ROTATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A read that outlasts a whole interval starts a read of the other copy. */
    private static final long HEDGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ObjectStore server;
    private final Predicate<String> isKeyOfServer;
    private final Supplier<ByteBuffer> content;
    private final String prefix = KEY_PREFIX + UUID.randomUUID() + "/";
    private final MarkerReader reader = new MarkerReader();
    private final LongAdder writeCount = new LongAdder();

    /** Null until the first marker is confirmed, and after the last is deleted. Written while holding this. */
    private volatile @Nullable Copies current;

    // Guarded by this.
    private final List<String> writtenKeys = new ArrayList<>();
    private final List<PendingRead> recentReads = new ArrayList<>();
    private final List<String> nextKeys = new ArrayList<>();
    private CompletableFuture<Void> lastWrite = CompletableFuture.allOf();
    private long keyNumber;

    private boolean isHedgeScheduled;
    private boolean isClosed;
    private boolean isDeleted;

    /** Checks read {@code preferred}. */
    private record Copies(Copy preferred, Copy spare) {
        boolean containsKey(String key) {
            return preferred.key().equals(key) || spare.key().equals(key);
        }
    }

    private record PendingRead(Copies copies, boolean needsOwnConnection, CompletableFuture<Boolean> isPresent) {}

    ServerMarker(ObjectStore server, Predicate<String> isKeyOfServer, Supplier<ByteBuffer> content) {
        this.content = content;
        this.server = server;
        this.isKeyOfServer = isKeyOfServer;
    }

    boolean exists() {
        return current != null;
    }

    Optional<String> findConfirmedKey() {
        return Optional.ofNullable(current).map(copies -> copies.preferred().key());
    }

    long getReadCount() {
        return reader.getReadCount();
    }

    long getWriteCount() {
        return writeCount.sum();
    }

    CompletableFuture<Void> createIfAbsent() {
        return exists()
                ? CompletableFuture.allOf()
                : writeNextMarker().thenRun(() -> scheduleRotation(/* wasMissing= */ false));
    }

    /** Returns the reply to {@code request}. If it {@code needsCheck}, the same connection must first show the marker. */
    <T> CompletableFuture<T> sendVerified(
            Function<ObjectStore, CompletableFuture<T>> request, Predicate<T> needsCheck, RequestContext context) {
        Function<ObjectStore, CompletableFuture<T>> requests = connection -> request.apply(connection)
                .thenCompose(reply -> needsCheck.test(reply)
                        ? failOnCancellation(checkMarker(connection).thenApply(ignored -> reply), context)
                        : CompletableFuture.completedFuture(reply));
        return exists() ? runOnOneConnection(requests) : requests.apply(server);
    }

    /** A check that hangs must not make the caller keep the body of a write that it no longer needs. */
    private static <T> CompletableFuture<T> failOnCancellation(CompletableFuture<T> check, RequestContext context) {
        context.addCancellationListener(
                () -> check.completeExceptionally(new StorageException("the request was cancelled", null)));
        return check;
    }

    private <T> CompletableFuture<T> runOnOneConnection(Function<ObjectStore, CompletableFuture<T>> requests) {
        return server instanceof ConnectionAffinity affinity
                ? affinity.runOnOneConnection(requests)
                : requests.apply(server);
    }

    CompletableFuture<Void> checkMarker(ObjectStore connection) {
        Copies copies = current;
        if (copies == null) {
            return CompletableFuture.allOf();
        }
        String key = copies.preferred().key();
        CompletableFuture<Boolean> isPresent = reader.findCopy(connection, copies.preferred());
        addRead(new PendingRead(copies, !connection.equals(server), isPresent));
        return isPresent.thenCompose(isFound -> {
            if (isFound) {
                return CompletableFuture.allOf();
            }
            // A rotation may have deleted the key during the read.
            if (!isCurrentKey(key) && exists()) {
                return checkMarker(connection);
            }
            reader.disableHead();
            return CompletableFuture.failedFuture(new VerifiedServer.ReplacedServerException(key));
        });
    }

    private boolean isCurrentKey(String key) {
        Copies copies = current;
        return copies != null && copies.containsKey(key);
    }

    synchronized void stopRotation() {
        isClosed = true;
        current = null;
    }

    /** A rotation in progress can write its keys after the first deletion, so a second one follows it. */
    CompletableFuture<Void> deleteMarker() {
        CompletableFuture<Void> write;
        synchronized (this) {
            stopRotation();
            isDeleted = true;
            write = lastWrite;
        }
        List<String> keys = findObsoleteKeys();
        return write.isDone()
                ? deleteKeys(keys)
                : CompletableFuture.allOf(
                        deleteKeys(keys),
                        write.exceptionally(failure -> null).thenCompose(ignored -> deleteKeys(keys)));
    }

    /** An idle node rotates too, because an old copy lacks the writes of other nodes. */
    private void scheduleRotation(boolean wasMissing) {
        scheduleTask(ROTATION_INTERVAL_NANOS, () -> {
            if (exists()) {
                (wasMissing ? checkMarker(server) : CompletableFuture.allOf())
                        .thenCompose(ignored -> writeNextMarker())
                        .whenComplete((ignored, failure) -> finishRotation(failure))
                        .thenCompose(ignored -> deleteKeys(findObsoleteKeys()));
            }
        });
    }

    private synchronized void finishRotation(@Nullable Throwable failure) {
        boolean wasMissing = failure != null && failure.getCause() instanceof VerifiedServer.ReplacedServerException;
        if (wasMissing) {
            // The other server may have those keys now.
            nextKeys.clear();
        }
        scheduleRotation(wasMissing);
    }

    private CompletableFuture<Void> writeNextMarker() {
        CompletableFuture<List<String>> keys = new CompletableFuture<>();
        CompletableFuture<Void> write = keys.thenCompose(this::writeCopies);
        List<String> selectedKeys;
        synchronized (this) {
            if (isClosed) {
                return CompletableFuture.failedFuture(new StorageException("The store is closed", null));
            }
            selectedKeys = selectNextKeys();
            lastWrite = write;
        }
        // The adapter must not be called under the lock.
        keys.complete(selectedKeys);
        return write;
    }

    /** The previous marker proves that the new one is on the same server. */
    private CompletableFuture<Void> writeCopies(List<String> keys) {
        return runOnOneConnection(connection -> writeCopy(connection, keys.get(0))
                        .thenCompose(spare ->
                                writeCopy(connection, keys.get(1)).thenApply(preferred -> new Copies(preferred, spare)))
                        .thenCompose(copies -> checkMarker(connection).thenApply(ignored -> copies)))
                .thenAccept(copies -> {
                    setCurrentCopies(copies);
                    reader.probeHead(server, copies.preferred());
                });
    }

    /** A failed condition means that an earlier attempt applied. */
    private CompletableFuture<Copy> writeCopy(ObjectStore connection, String key) {
        writeCount.increment();
        return connection.putIfAbsent(key, content.get()).thenApply(result -> {
            if (result instanceof WriteResult.Unknown unknown) {
                throw unknown.toException();
            }
            return new Copy(key, result instanceof WriteResult.Applied applied ? applied.token() : null);
        });
    }

    private synchronized List<String> selectNextKeys() {
        while (nextKeys.size() < 2) {
            String key = prefix + keyNumber++;
            if (isKeyOfServer.test(key)) {
                nextKeys.add(key);
                writtenKeys.add(key);
            }
        }
        return List.copyOf(nextKeys);
    }

    private synchronized void setCurrentCopies(Copies copies) {
        nextKeys.clear();
        current = isClosed ? null : copies;
    }

    private CompletableFuture<Void> deleteKeys(List<String> keys) {
        return keys.isEmpty()
                ? CompletableFuture.allOf()
                : server.delete(keys).thenAccept(result -> {
                    result.checkConfirmed();
                    synchronized (this) {
                        writtenKeys.removeAll(keys);
                    }
                });
    }

    private synchronized List<String> findObsoleteKeys() {
        return writtenKeys.stream()
                .filter(key -> isDeleted || !(isClosed || isCurrentKey(key) || nextKeys.contains(key)))
                .limit(ObjectStore.MAX_DELETE_KEYS)
                .toList();
    }

    private synchronized void addRead(PendingRead read) {
        recentReads.add(read);
        if (!isHedgeScheduled) {
            scheduleHedge();
        }
    }

    private synchronized void scheduleHedge() {
        List<PendingRead> reads =
                recentReads.stream().filter(read -> !read.isPresent().isDone()).toList();
        recentReads.clear();
        isHedgeScheduled = !reads.isEmpty();
        if (isHedgeScheduled) {
            scheduleTask(HEDGE_INTERVAL_NANOS, () -> {
                scheduleHedge();
                hedgeReads(reads);
            });
        }
    }

    /** Sends one request for all slow reads of a copy. */
    private void hedgeReads(List<PendingRead> reads) {
        reads.stream()
                .filter(read -> !read.isPresent().isDone())
                .collect(Collectors.groupingBy(PendingRead::copies))
                .forEach((copies, slowReads) -> reader.findCopy(server, copies.spare())
                        .thenAccept(isSpareFound -> slowReads.stream()
                                .filter(read -> !read.isPresent().isDone())
                                .forEach(read -> finishSlowRead(read, isSpareFound))));
    }

    private void finishSlowRead(PendingRead read, boolean isSpareFound) {
        if (isSpareFound) {
            preferSpare(read.copies());
        }
        // The hedge may have reached another server than a write has.
        if (!read.needsOwnConnection()
                && (isSpareFound || !isCurrentKey(read.copies().spare().key()))) {
            read.isPresent().complete(isSpareFound);
        }
    }

    private synchronized void preferSpare(Copies copies) {
        if (copies.equals(current)) {
            current = new Copies(/* preferred= */ copies.spare(), /* spare= */ copies.preferred());
        }
    }

    private static void scheduleTask(long delayNanos, Runnable task) {
        CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
                .execute(task);
    }
}
