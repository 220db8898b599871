package io.varve.verify.simulation;

import io.varve.protocol.runtime.Futures;
import java.util.HexFormat;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds on several threads, and sums their results. */
public final class SeedBatch {
    private final SortedMap<String, Long> counters = new TreeMap<>();
    private final NavigableSet<Long> failedSeeds = new TreeSet<>();
    private long violationCount;
    private long digest;

    /** Passes each result to {@code listener}, one at a time. */
    public static SeedBatch runSeeds(
            long firstSeed,
            long lastSeed,
            int threadCount,
            @Nullable Consumer<String> tracePrinter,
            Consumer<SimulationResult> listener) {
        SeedBatch batch = new SeedBatch();
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        Runnable loop = () -> {
            for (long seed = nextSeed.getAndIncrement(); seed <= lastSeed; seed = nextSeed.getAndIncrement()) {
                batch.addResult(Simulation.runSeed(seed, tracePrinter), listener);
            }
        };
        Futures.collectResults(IntStream.range(0, threadCount)
                        .mapToObj(index -> CompletableFuture.runAsync(loop, task -> new Thread(task).start()))
                        .toList())
                .join();
        return batch;
    }

    private synchronized void addResult(SimulationResult result, Consumer<SimulationResult> listener) {
        result.counters().forEach((name, count) -> counters.merge(name, count, Long::sum));
        if (!result.violations().isEmpty()) {
            failedSeeds.add(result.seed());
        }
        violationCount += result.violations().size();
        digest += result.digest();
        listener.accept(result);
    }

    public SortedMap<String, Long> getCounters() {
        return counters;
    }

    public NavigableSet<Long> getFailedSeeds() {
        return failedSeeds;
    }

    public long getViolationCount() {
        return violationCount;
    }

    /** Returns a hash of all events of all seeds, which does not depend on the thread count. */
    public String getDigest() {
        return HexFormat.of().toHexDigits(digest);
    }
}
