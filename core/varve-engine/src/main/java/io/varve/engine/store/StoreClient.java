package io.varve.engine.store;

import com.google.common.collect.Lists;
import io.varve.engine.format.ZonesFooter;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.ConcurrencyLimiter;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.HeapLimits;
import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds hedging, retries, the settling of writes and the object format to an {@link ObjectStore}. Any thread may call it.
 * Every future completes on its event loop, and cancelling a write's future stops further attempts.
 */
public final class StoreClient implements AutoCloseable {
    private static final long TRANSFER_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A walk reads hundreds of segments at once, and learns the size of each only from its first read. */
    private static final int MAX_LARGE_FOOTER_BYTES_IN_FLIGHT = HeapLimits.scaleToHeap(32 << 20);

    private static final int MIN_LARGE_FOOTER_BYTES = HeapLimits.scaleToHeap(128 << 10);

    private final ObjectStore store;
    private final ObjectFormat format;
    private final Environment environment;
    private final EventLoop eventLoop;
    private final HedgePolicy hedgePolicy;
    private final RetryPacer retryPacer;
    private final AttemptLimiter attemptLimiter;
    private final ConcurrencyLimiter footerLimiter;
    private final RangeReadQueue rangeReadQueue;
    private final DeletePacer deletePacer;
    private final WriteFailures writeFailures;
    private final StoreClock storeClock;
    private final ZoneRegistry zones;
    private final @Nullable StoreClient parent;
    private volatile boolean isClosed;
    private @Nullable WriteGuard writeGuard;

    public StoreClient(ObjectStore store, ObjectFormat format, Environment environment) {
        this(store, format, environment, ZoneOpener.forStore(store));
    }

    public StoreClient(ObjectStore store, ObjectFormat format, Environment environment, ZoneOpener zoneOpener) {
        this(store, format, environment, zoneOpener, new WriteFailures(null));
    }

    StoreClient(
            ObjectStore store,
            ObjectFormat format,
            Environment environment,
            ZoneOpener zoneOpener,
            WriteFailures writeFailures) {
        this(
                store,
                format,
                environment,
                environment.newEventLoop(),
                new ZoneRegistry(store, format, zoneOpener, writeFailures),
                writeFailures,
                null,
                null);
    }

    /** Shares the statistics and budgets of {@code shared}, and closes with {@code parent}. */
    private StoreClient(
            ObjectStore store,
            ObjectFormat format,
            Environment environment,
            EventLoop eventLoop,
            ZoneRegistry zones,
            WriteFailures writeFailures,
            @Nullable StoreClient shared,
            @Nullable StoreClient parent) {
        this.store = store;
        this.format = format;
        this.environment = environment;
        this.eventLoop = eventLoop;
        this.zones = zones;
        this.hedgePolicy = shared == null
                ? new HedgePolicy(
                        environment::nanoTime, environment.getProcessorCount(), environment.getThreadPressure())
                : shared.hedgePolicy;
        this.retryPacer = shared == null ? new RetryPacer(environment, eventLoop) : shared.retryPacer;
        this.attemptLimiter = shared == null ? new AttemptLimiter(store) : shared.attemptLimiter;
        this.rangeReadQueue = shared == null
                ? new RangeReadQueue(AttemptLimiter.MAX_BACKGROUND_ATTEMPT_COUNT / 2, eventLoop)
                : shared.rangeReadQueue;
        this.footerLimiter = shared == null
                ? new ConcurrencyLimiter(MAX_LARGE_FOOTER_BYTES_IN_FLIGHT, eventLoop)
                : shared.footerLimiter;
        this.deletePacer = shared == null ? new DeletePacer(environment.nanoTime()) : shared.deletePacer;
        this.writeFailures = writeFailures;
        this.storeClock = shared == null ? new StoreClock() : shared.storeClock;
        this.parent = parent;
        this.writeGuard = parent == null ? null : parent.writeGuard;
    }

    /** Returns a client on {@code childLoop} that shares this one's hedge policy and can be closed on its own. */
    public StoreClient newChild(EventLoop childLoop) {
        return new StoreClient(store, format, environment, childLoop, zones, writeFailures, this, this);
    }

    /** Returns a child on this event loop whose creations, and those of its children, {@code guard} must allow once they are late. */
    public StoreClient newGuardedChild(WriteGuard guard) {
        StoreClient child = newChild(eventLoop);
        child.writeGuard = guard;
        return child;
    }

    @Nullable
    WriteGuard getWriteGuard() {
        return writeGuard;
    }

    /** Returns a child on this event loop for the zonal store {@code uri}, whose failures do not affect other stores' clients. */
    public StoreClient newZoneChild(String uri) {
        StoreClient zone = zones.getClient(uri, format, environment);
        return new StoreClient(zone.store, format, environment, eventLoop, zones, zone.writeFailures, zone, this);
    }

    /** Returns the id that the cluster's nodes report. After a fork, it differs from the one in {@link #getFormat}. */
    public long getClusterId() {
        return zones.ownership.getIdentity().getClusterId();
    }

    public ZoneOwnership getZoneOwnership() {
        return zones.ownership;
    }

    /** Returns the process's thread-safe cache of the zones of streams. */
    public Map<Long, ZonesFooter> getZonesByStream() {
        return zones.zonesByStream;
    }

    /**
     * Reads a range and decodes it. The result is empty if the key is absent. After a few failed attempts the future
     * fails with {@link StorageException} or with the exception of {@code decoder}.
     */
    public <T> CompletableFuture<Optional<T>> readObject(
            String key, ByteRange range, Priority priority, Function<StoredObject, T> decoder) {
        return new ReadOperation<>(this, key, range, priority, decoder).start();
    }

    /** Reads an object's footer: in one request if it fits in the last {@code suffixSize} bytes, otherwise in two. */
    public CompletableFuture<Optional<Footer>> readFooter(String key, int suffixSize, Priority priority) {
        return readCopyFooter(key, key, suffixSize, priority);
    }

    /** Like {@link #readFooter}, for a {@code key} that holds a copy of the object {@code originalKey}. */
    public CompletableFuture<Optional<Footer>> readCopyFooter(
            String key, String originalKey, int suffixSize, Priority priority) {
        Supplier<CompletableFuture<Optional<CompletableFuture<Optional<Footer>>>>> read =
                () -> readObject(key, new ByteRange.Suffix(suffixSize), priority, suffix -> {
                    int requiredSize = ObjectFormat.getRequiredSuffixSize(key, suffix);
                    return requiredSize > suffixSize
                            ? readCopyFooter(key, originalKey, requiredSize, priority)
                            : CompletableFuture.completedFuture(Optional.of(format.decodeFooter(originalKey, suffix)));
                });
        return (suffixSize > MIN_LARGE_FOOTER_BYTES
                        ? footerLimiter.submit(suffixSize, read).whenCompleteAsync((footer, error) -> {}, eventLoop)
                        : read.get())
                .thenCompose(footer -> footer.orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
    }

    /**
     * Creates an object, retrying until the write is settled. The result is its version token, or empty if the key holds
     * other bytes. The future fails only if this client is closed, and the write may then still be applied.
     */
    public CompletableFuture<Optional<String>> createObject(String key, ByteBuffer bytes, Priority priority) {
        return createObject(key, ObjectBody.of(bytes), priority);
    }

    /** Takes the caller's reference to {@code body}, and releases it once the future is complete and every attempt has ended. */
    public CompletableFuture<Optional<String>> createObject(String key, ObjectBody body, Priority priority) {
        return createAnyObject(() -> List.of(key), body, priority);
    }

    /** Returns whether a write of {@code body} is never repeated on a key that has not answered. */
    public static boolean isLarge(ObjectBody body) {
        return body.getSize() >= HedgePolicy.RequestClass.MIN_LARGE_BYTES;
    }

    /** Like {@link #createObject}, but hedges go to further {@code keys}. The result is that of one key, and says nothing about the others. */
    public CompletableFuture<Optional<String>> createAnyObject(KeySource keys, ObjectBody body, Priority priority) {
        return new WriteOperation(this, keys, null, body, priority).startWrite();
    }

    /**
     * Replaces the object that has {@code token}, like {@link #createObject}. An empty result does not exclude that the
     * write was applied and then overwritten.
     */
    public CompletableFuture<Optional<String>> swapObject(
            String key, String token, ByteBuffer bytes, Priority priority) {
        return new WriteOperation(this, () -> List.of(key), token, ObjectBody.of(bytes), priority).startWrite();
    }

    /**
     * Fails {@code write} with {@link StorageException} after {@code timeout}, which stops further attempts. It may still be applied. A
     * large body that is being sent at that time may finish first, because the caller would send it again.
     */
    public void limitWriteDuration(CompletableFuture<?> write, String key, Duration timeout) {
        Cancellable timer = eventLoop.schedule(
                timeout.toNanos(), () -> failAfterTransfers(write, StoreOperation.trackTransfers(write), key, timeout));
        write.whenComplete((result, error) -> timer.cancel());
    }

    private void failAfterTransfers(
            CompletableFuture<?> write, BooleanSupplier hasTransfers, String key, Duration timeout) {
        if (!write.isDone() && hasTransfers.getAsBoolean()) {
            eventLoop.schedule(TRANSFER_CHECK_NANOS, () -> failAfterTransfers(write, hasTransfers, key, timeout));
            return;
        }
        StorageException cause = writeFailures.findCause();
        write.completeExceptionally(new StorageException(
                "The write of '" + key + "' was not confirmed in " + timeout.toSeconds() + " s"
                        + (cause == null ? "" : ": " + cause.getMessage()),
                cause));
    }

    /** Lists {@code prefix}. Each page is passed to {@code consumer} after the future for the previous one completes. */
    public CompletableFuture<Void> listPages(String prefix, Function<ListPage, CompletableFuture<Void>> consumer) {
        return listPages(prefix, Priority.BACKGROUND, consumer);
    }

    /** Above {@link Priority#BACKGROUND}, the listing waits for no other operation, and repeats a stalled request. */
    public CompletableFuture<Void> listPages(
            String prefix, Priority priority, Function<ListPage, CompletableFuture<Void>> consumer) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        listFrom(prefix, null, priority, consumer, result);
        return result;
    }

    private void listFrom(
            String prefix,
            @Nullable String continuation,
            Priority priority,
            Function<ListPage, CompletableFuture<Void>> consumer,
            CompletableFuture<Void> result) {
        new ListOperation(this, prefix, continuation, priority)
                .start()
                .thenCompose(page -> consumer.apply(page).thenApply(ignored -> page))
                .whenComplete((page, error) -> {
                    if (error != null) {
                        result.completeExceptionally(error);
                    } else if (page.continuation() == null) {
                        result.complete(null);
                    } else {
                        listFrom(prefix, page.continuation(), priority, consumer, result);
                    }
                });
    }

    /** Deletes {@code keys} at the rate of the {@link DeletePacer}. The future fails unless every deletion is confirmed. */
    public CompletableFuture<Void> deleteObjects(List<String> keys) {
        List<CompletableFuture<?>> batches = new ArrayList<>();
        CompletableFuture<?> previous = CompletableFuture.runAsync(() -> {}, eventLoop);
        batches.add(previous);
        for (List<String> batch : Lists.partition(keys, DeletePacer.MAX_BATCH_KEYS)) {
            // A key that cannot be deleted must not keep the later batches forever.
            previous = previous.handle((result, error) -> batch).thenCompose(this::deleteBatch);
            batches.add(previous);
        }
        return CompletableFuture.allOf(batches.toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Integer> deleteBatch(List<String> keys) {
        CompletableFuture<Void> delay = new CompletableFuture<>();
        eventLoop.schedule(
                isClosed() ? 0 : deletePacer.reserveKeys(keys.size(), environment.nanoTime()),
                () -> delay.complete(null));
        return delay.thenCompose(ignored -> new DeleteOperation(this, keys).start());
    }

    public ObjectStore getStore() {
        return store;
    }

    public ObjectFormat getFormat() {
        return format;
    }

    public Environment getEnvironment() {
        return environment;
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    public HedgePolicy getHedgePolicy() {
        return hedgePolicy;
    }

    SpeculationBudget getSpeculationBudget() {
        return hedgePolicy.getBudget();
    }

    public RetryPacer getRetryPacer() {
        return retryPacer;
    }

    public WriteFailures getWriteFailures() {
        return writeFailures;
    }

    DeletePacer getDeletePacer() {
        return deletePacer;
    }

    /** Returns the queue of the process, which leaves half of the background requests to checkpoints. */
    public RangeReadQueue getRangeReadQueue() {
        return rangeReadQueue;
    }

    AttemptLimiter getAttemptLimiter() {
        return attemptLimiter;
    }

    public StoreClock getStoreClock() {
        return storeClock;
    }

    public boolean isClosed() {
        return isClosed || (parent != null && parent.isClosed());
    }

    /** Stops new attempts of this client and its children. It closes only the zonal stores that it opened. */
    @Override
    public void close() {
        isClosed = true;
        if (parent == null) {
            zones.closeStores();
        }
    }
}
