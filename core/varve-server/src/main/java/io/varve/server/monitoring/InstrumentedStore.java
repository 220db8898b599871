package io.varve.server.monitoring;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import io.varve.engine.store.ZoneOpener;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectSummary;
import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import io.varve.storage.StoreDecorator;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Measures every request to a store, including hedges and retries. */
final class InstrumentedStore extends StoreDecorator implements ZoneOpener, FingerprintedStore {
    private enum Operation {
        GET,
        PUT,
        LIST,
        DELETE
    }

    private final ObjectStore store;

    /** Names a zonal store in the log. */
    private final String logPrefix;

    private final Map<Operation, DistributionDataPoint> durations;
    private final Map<Operation, CounterDataPoint> errors;
    private final StoreErrorLog errorLog;
    private final EventCounts requestCounts;
    private final WriteStall writeStall;
    private final Map<Operation, CounterDataPoint> byteCounts;

    /** A throttled request counts as a failure of {@code requestCounts}. */
    InstrumentedStore(
            ObjectStore store, PrometheusRegistry registry, EventCounts requestCounts, WriteStall writeStall) {
        super(store);
        this.writeStall = writeStall;
        this.requestCounts = requestCounts;
        this.store = store;
        this.logPrefix = "";
        Set<Operation> operations = EnumSet.allOf(Operation.class);
        Histogram histogram = Instruments.newDurationHistogram(
                        "varve_store_request_duration_seconds", "Latency of store requests.")
                .labelNames("operation")
                .register(registry);
        durations = Instruments.createSeries(operations, histogram::labelValues);
        errors = Instruments.registerCounters(
                registry,
                "varve_store_errors_total",
                "Store requests that failed or have an unknown result.",
                "operation",
                operations);
        errorLog = new StoreErrorLog(registry, operations);
        byteCounts = Instruments.registerCounters(
                registry,
                "varve_store_bytes_total",
                "Object bytes received and sent.",
                "operation",
                EnumSet.of(Operation.GET, Operation.PUT));
    }

    private InstrumentedStore(ObjectStore store, String logPrefix, InstrumentedStore shared) {
        super(store);
        this.store = store;
        this.logPrefix = logPrefix;
        writeStall = shared.writeStall;
        requestCounts = shared.requestCounts;
        durations = shared.durations;
        errors = shared.errors;
        errorLog = shared.errorLog;
        byteCounts = shared.byteCounts;
    }

    @Override
    public CompletableFuture<String> readFingerprint(String key) {
        return FingerprintedStore.readFingerprint(store, key);
    }

    @Override
    public CompletableFuture<Optional<Instant>> readWriteTime(String key) {
        return FingerprintedStore.readWriteTime(store, key);
    }

    /** Returns a zonal store whose requests count in the same metrics. */
    @Override
    public ObjectStore openZone(String uri) {
        return new InstrumentedStore(ZoneOpener.forStore(store).openZone(uri), "Log store '" + uri + "': ", this);
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        return measureRequest(Operation.GET, () -> store.get(key, range, context), result -> Optional.empty(), context)
                .thenApply(result -> {
                    result.ifPresent(
                            object -> countBytes(Operation.GET, object.bytes().remaining()));
                    return result;
                });
    }

    @Override
    public CompletableFuture<Optional<ObjectSummary>> head(String key) {
        return measureRequest(Operation.GET, () -> store.head(key), result -> Optional.empty());
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
        // Log segments and blocks are created. Heartbeats, which may succeed while those fail, are swapped.
        writeStall.recordAttempt();
        CompletableFuture<WriteResult> write =
                measureWrite(body.getSize(), () -> store.putIfAbsent(key, body, context), context);
        write.thenAccept(result -> {
            if (!(result instanceof WriteResult.Unknown)) {
                writeStall.recordConfirmation();
            }
        });
        return write;
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return measureWrite(bytes.remaining(), () -> store.compareAndSwap(key, token, bytes), new RequestContext());
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        return measureRequest(Operation.LIST, () -> store.list(prefix, continuation), page -> Optional.empty());
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        return measureRequest(
                Operation.DELETE,
                () -> store.delete(keys),
                result -> result.failures().isEmpty() ? Optional.empty() : Optional.of(result.toException()));
    }

    @Override
    public void close() {
        store.close();
    }

    private CompletableFuture<WriteResult> measureWrite(
            int byteCount, Supplier<CompletableFuture<WriteResult>> request, RequestContext context) {
        countBytes(Operation.PUT, byteCount);
        return measureRequest(
                Operation.PUT,
                request,
                result -> result instanceof WriteResult.Unknown unknown
                        ? Optional.of(unknown.toException())
                        : Optional.empty(),
                context);
    }

    private void recordError(Operation operation, StorageException error) {
        requireNonNull(errors.get(operation)).inc();
        errorLog.recordError(logPrefix, operation, error);
        if (error.getFailureReason() == WriteResult.Reason.THROTTLED) {
            requestCounts.recordFailure();
        }
    }

    private void countBytes(Operation operation, int byteCount) {
        requireNonNull(byteCounts.get(operation)).inc(byteCount);
    }

    private <T> CompletableFuture<T> measureRequest(
            Operation operation,
            Supplier<CompletableFuture<T>> request,
            Function<T, Optional<StorageException>> errorFinder) {
        return measureRequest(operation, request, errorFinder, new RequestContext());
    }

    private <T> CompletableFuture<T> measureRequest(
            Operation operation,
            Supplier<CompletableFuture<T>> request,
            Function<T, Optional<StorageException>> errorFinder,
            RequestContext context) {
        long startNanos = System.nanoTime();
        return request.get().whenComplete((result, error) -> {
            requireNonNull(durations.get(operation)).observe(Unit.nanosToSeconds(System.nanoTime() - startNanos));
            requestCounts.recordEvent();
            if (context.isCancelled()) {
                return;
            }
            if (error == null) {
                errorFinder.apply(result).ifPresent(failure -> recordError(operation, failure));
            } else if (Futures.unwrapCause(error) instanceof StorageException failure) {
                recordError(operation, failure);
            } else {
                recordError(operation, StorageException.wrapFailure("A store " + operation, error));
            }
        });
    }
}
