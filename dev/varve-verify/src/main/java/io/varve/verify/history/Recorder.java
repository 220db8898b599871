package io.varve.verify.history;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Records the calls of one process. It is thread-safe. */
public final class Recorder {
    private final String process;
    private final LongSupplier clockNanos;
    private final HistorySink sink;
    private final AtomicLong nextId;
    private final Executor executor;
    private final LongSupplier wallClockMillis;

    /** {@code process} must differ from the name of every other recorder of the run, including those that died. */
    public Recorder(String process, LongSupplier clockNanos, HistorySink sink) {
        this(process, clockNanos, sink, new AtomicLong(), Runnable::run, () -> 0);
    }

    private Recorder(
            String process,
            LongSupplier clockNanos,
            HistorySink sink,
            AtomicLong nextId,
            Executor executor,
            LongSupplier wallClockMillis) {
        this.process = process;
        this.clockNanos = clockNanos;
        this.sink = sink;
        this.nextId = nextId;
        this.executor = executor;
        this.wallClockMillis = wallClockMillis;
    }

    /** Returns a recorder of the same process that notes {@code workerClockMillis} and completes futures on {@code loop}. */
    public Recorder bindToWorker(Executor loop, LongSupplier workerClockMillis) {
        return new Recorder(process, clockNanos, sink, nextId, loop, workerClockMillis);
    }

    public String getProcess() {
        return process;
    }

    public void recordMarker(Marker.Kind kind, String detail) {
        sink.addEvent(new Marker(clockNanos.getAsLong(), kind, detail));
    }

    void recordAudit(StoreAudit audit) {
        sink.addEvent(audit);
    }

    /** Records {@code call}, starts {@code action} and records its result. The future is empty after an exception. */
    public <T> CompletableFuture<Optional<T>> recordCall(
            String database,
            ClientCall call,
            Supplier<CompletableFuture<T>> action,
            Function<T, CallResult> converter) {
        long id = nextId.getAndIncrement();
        sink.addEvent(
                new Event.Invoke(process, id, clockNanos.getAsLong(), wallClockMillis.getAsLong(), database, call));
        return CompletableFuture.completedFuture(action)
                .thenCompose(Supplier::get)
                .handle((value, error) -> {
                    long timeNanos = clockNanos.getAsLong();
                    CallResult result = error == null ? converter.apply(value) : CallResults.convertException(error);
                    sink.addEvent(new Event.Complete(process, id, timeNanos, result));
                    return Optional.ofNullable(value);
                })
                .thenApplyAsync(Function.identity(), executor);
    }
}
