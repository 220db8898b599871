package io.varve.protocol.runtime;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Operations that {@link CompletableFuture} lacks. */
public final class Futures {
    private Futures() {}

    /** Returns the exception that a future wrapped. */
    public static Throwable unwrapCause(Throwable error) {
        Throwable cause = error.getCause();
        boolean isWrapper = error instanceof CompletionException || error instanceof ExecutionException;
        return isWrapper && cause != null ? unwrapCause(cause) : error;
    }

    /** Returns a future of all results, in order. It completes when all of {@code futures} are complete. */
    public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        ignored -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Completes {@code target} with the result or the exception of {@code source}. */
    public static <T> void propagateResult(CompletableFuture<T> source, CompletableFuture<T> target) {
        source.whenComplete((result, error) -> {
            if (error == null) {
                target.complete(result);
            } else {
                target.completeExceptionally(unwrapCause(error));
            }
        });
    }

    /** Runs {@code step} on {@code executor} again and again, until its result is false or it fails. */
    public static CompletableFuture<Void> repeatWhile(Supplier<CompletableFuture<Boolean>> step, Executor executor) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        runStep(step, executor, result);
        return result;
    }

    private static void runStep(
            Supplier<CompletableFuture<Boolean>> step, Executor executor, CompletableFuture<Void> result) {
        CompletableFuture.supplyAsync(step, executor)
                .thenCompose(Function.identity())
                .whenComplete((hasMore, error) -> {
                    if (error != null) {
                        result.completeExceptionally(unwrapCause(error));
                    } else if (hasMore) {
                        runStep(step, executor, result);
                    } else {
                        result.complete(null);
                    }
                });
    }

    /** Runs {@code action} for each of {@code items} on {@code eventLoop}, with at most {@code maxCount} in progress. */
    public static <T> CompletableFuture<Void> runConcurrently(
            List<T> items, int maxCount, Function<T, CompletableFuture<Void>> action, EventLoop eventLoop) {
        Iterator<T> remaining = items.iterator();
        Supplier<CompletableFuture<Boolean>> step = () -> remaining.hasNext()
                ? action.apply(remaining.next()).thenApply(ignored -> true)
                : CompletableFuture.completedFuture(false);
        return CompletableFuture.allOf(IntStream.range(0, Math.min(maxCount, items.size()))
                .mapToObj(index -> repeatWhile(step, eventLoop))
                .toArray(CompletableFuture<?>[]::new));
    }
}
