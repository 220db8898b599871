package io.varve.engine.stream;

import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Asks the zones of a stream and then the main store for a copy of a durable segment. Confined to one event loop. */
public final class CopySearch<T> {
    private static final long NEXT_STORE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final StoreClient mainStore;
    private final List<Zone> zones;
    private final Function<StoreClient, CompletableFuture<Optional<T>>> reader;
    private final CompletableFuture<Optional<T>> result = new CompletableFuture<>();
    private int startedCount;
    private int finishedCount;
    private int lackingZoneCount;
    private boolean isAbsentFromMainStore;
    private @Nullable Throwable failure;

    private CopySearch(
            StoreClient mainStore, List<Zone> zones, Function<StoreClient, CompletableFuture<Optional<T>>> reader) {
        this.mainStore = mainStore;
        this.zones = zones;
        this.reader = reader;
    }

    /** Returns the first result of {@code reader} on a store of the zonal stream {@code streamId}, or empty if the segment is trimmed or lost. */
    public static <T> CompletableFuture<Optional<T>> findCopy(
            StoreClient store, long streamId, Function<StoreClient, CompletableFuture<Optional<T>>> reader) {
        return StreamZones.readZones(store, streamId)
                .thenComposeAsync(
                        zones -> {
                            CopySearch<T> search = new CopySearch<>(store, zones, reader);
                            search.startRead(0);
                            return search.result;
                        },
                        store.getEventLoop());
    }

    private void startRead(int index) {
        if (result.isDone() || index != startedCount || index > zones.size()) {
            return;
        }
        startedCount++;
        boolean isZone = index < zones.size();
        Cancellable timer = mainStore.getEventLoop().schedule(NEXT_STORE_DELAY_NANOS, () -> startRead(index + 1));
        reader.apply(isZone ? zones.get(index).store() : mainStore)
                .whenComplete((copy, error) -> {
                    if (error == null && copy.isPresent()) {
                        result.complete(copy);
                    }
                    timer.cancel();
                    startRead(index + 1);
                })
                .thenCompose(copy -> isZone && !result.isDone()
                        ? zones.get(index).verifyReply(copy)
                        : CompletableFuture.completedFuture(copy))
                .whenComplete((copy, error) -> recordMiss(isZone, error));
    }

    private void recordMiss(boolean isZone, @Nullable Throwable error) {
        finishedCount++;
        if (error == null) {
            lackingZoneCount += isZone ? 1 : 0;
            isAbsentFromMainStore |= !isZone;
        } else if (!(Futures.unwrapCause(error) instanceof Zone.LostException)) {
            failure = error;
        }
        boolean isFinished = finishedCount > zones.size();
        if ((isAbsentFromMainStore && lackingZoneCount >= StreamZones.QUORUM_SIZE) || (isFinished && failure == null)) {
            result.complete(Optional.empty());
        } else if (isFinished && failure != null) {
            result.completeExceptionally(failure);
        }
    }
}
