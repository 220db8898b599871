package io.varve.bench.scale;

import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.summary.Latencies;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Sends asynchronous calls from the benchmark's own process. A failed call fails the run. */
public final class Calls {
    private static final int MAX_OPEN_LOOP_CALLS = 1 << 20;

    private Calls() {}

    /** Runs {@code count} calls, at most {@code concurrency} at once. */
    public static void runClosedLoop(int count, int concurrency, IntFunction<CompletableFuture<?>> call) {
        Semaphore permits = new Semaphore(concurrency);
        CompletableFuture<Void> failure = new CompletableFuture<>();
        for (int index = 0; index < count && !failure.isDone(); index++) {
            permits.acquireUninterruptibly();
            call.apply(index).whenComplete((ignored, error) -> {
                if (error != null) {
                    failure.completeExceptionally(error);
                }
                permits.release();
            });
        }
        permits.acquireUninterruptibly(concurrency);
        failure.getNow(null);
    }

    /** Sends Poisson arrivals until the end of {@code window}, and measures those in it from their scheduled times. */
    public static Latencies runOpenLoop(
            RunClock clock, Window window, double callsPerSecond, Supplier<CompletableFuture<?>> call) {
        long[] schedule = LongStream.iterate(
                        clock.getMicros(),
                        micros -> micros < window.endMicros(),
                        micros -> micros
                                + Math.round(ThreadLocalRandom.current().nextExponential() * 1e6 / callsPerSecond))
                .toArray();
        Latencies latencies = new Latencies();
        runClosedLoop(schedule.length, MAX_OPEN_LOOP_CALLS, index -> {
            clock.waitUntil(schedule[index]);
            return call.get().thenRun(() -> {
                if (window.contains(schedule[index])) {
                    synchronized (latencies) {
                        latencies.recordMicros(clock.getMicros() - schedule[index]);
                    }
                }
            });
        });
        return latencies;
    }

    static double measureSeconds(Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
