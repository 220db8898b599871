package io.varve.verify.history;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Runs asynchronous steps with bounded concurrency and bounded stack depth. */
public final class AsyncLoop {
    private AsyncLoop() {}

    /** Applies {@code step} to each of {@code items} in order, with at most {@code concurrency} steps incomplete. */
    public static <T> CompletableFuture<Void> forEach(
            List<T> items, int concurrency, Function<T, CompletableFuture<?>> step) {
        AtomicInteger nextIndex = new AtomicInteger();
        CompletableFuture<?>[] completions = new CompletableFuture<?>[Math.min(concurrency, items.size())];
        Arrays.setAll(completions, unused -> runSteps(items, nextIndex, step, new CompletableFuture<>()));
        return CompletableFuture.allOf(completions);
    }

    /** Continues with {@code step} if {@code source} has a value. */
    public static <T> CompletableFuture<Void> continueIfPresent(
            CompletableFuture<Optional<T>> source, Function<T, CompletableFuture<?>> step) {
        return source.thenCompose(value ->
                value.isPresent() ? CompletableFuture.allOf(step.apply(value.get())) : CompletableFuture.allOf());
    }

    private static <T> CompletableFuture<Void> runSteps(
            List<T> items,
            AtomicInteger nextIndex,
            Function<T, CompletableFuture<?>> step,
            CompletableFuture<Void> completion) {
        for (int index = nextIndex.getAndIncrement(); index < items.size(); index = nextIndex.getAndIncrement()) {
            CompletableFuture<?> future = step.apply(items.get(index));
            if (!future.isDone() || future.isCompletedExceptionally()) {
                future.thenRun(() -> runSteps(items, nextIndex, step, completion))
                        .whenComplete((unused, error) -> {
                            if (error != null) {
                                completion.completeExceptionally(error);
                            }
                        });
                return completion;
            }
        }
        completion.complete(null);
        return completion;
    }
}
