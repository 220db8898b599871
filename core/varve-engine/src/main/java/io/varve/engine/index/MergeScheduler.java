package io.varve.engine.index;

import io.varve.protocol.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a merge wherever enough consecutive runs have a similar size, and runs the steps of all merges in turn. */
final class MergeScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(MergeScheduler.class);

    /** Bounds the memory of a shard's merges. A step spends most of its time waiting for the store. */
    private static final int MAX_CONCURRENT_STEPS = 3;

    private static final int MAX_FAN_IN_FACTOR = 4;
    private static final int TIER_SIZE_RATIO = 2;
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** All runs of a family are merged once its deleted entries reach this fraction of its size. */
    private static final double MAX_DELETED_FRACTION = 0.125;

    private final Index index;
    private final SectionWriter writer;
    private final IndexOptions options;
    private final List<Merge> merges = new ArrayList<>();
    private final Queue<Merge> readyMerges = new ArrayDeque<>();
    private final Map<Family, Long> deletedBytes = new EnumMap<>(Family.class);
    /** Waits for the running merge steps, or runs. No merge step starts meanwhile. */
    private @Nullable CompletableFuture<Void> exclusiveTurn;

    private int runningStepCount;
    private int mergingRunCount;

    MergeScheduler(Index index, SectionWriter writer, IndexOptions options) {
        this.index = index;
        this.writer = writer;
        this.options = options;
    }

    void recordDeletedBytes(Family family, long byteCount) {
        deletedBytes.merge(family, byteCount, Long::sum);
    }

    int getMergingRunCount() {
        return mergingRunCount;
    }

    /** Runs {@code step} while no merge step runs. The merges get a turn after it. Calls must not overlap. */
    <T> CompletableFuture<T> runExclusively(Supplier<CompletableFuture<T>> step) {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        exclusiveTurn = turn;
        startDueMerges();
        return turn.thenComposeAsync(ignored -> step.get(), index.store.getEventLoop())
                .whenCompleteAsync(
                        (result, error) -> {
                            exclusiveTurn = null;
                            startDueMerges();
                        },
                        index.store.getEventLoop());
    }

    void startDueMerges() {
        if (exclusiveTurn != null && runningStepCount == 0) {
            exclusiveTurn.complete(null);
        }
        if (writer.isClosed()) {
            return;
        }
        Family.ALL.forEach(this::planMerges);
        mergingRunCount = Family.ALL.stream()
                .map(index.runs::getRuns)
                .filter(runs -> runs.stream().anyMatch(this::isMerging))
                .mapToInt(List::size)
                .max()
                .orElse(0);
        while (exclusiveTurn == null && runningStepCount < MAX_CONCURRENT_STEPS && !readyMerges.isEmpty()) {
            Merge merge = readyMerges.remove();
            runningStepCount++;
            merge.runStep().whenCompleteAsync((ignored, error) -> finishStep(merge, error), index.store.getEventLoop());
        }
    }

    private void planMerges(Family family) {
        List<SortedRun> runs = index.runs.getRuns(family);
        runs.removeIf(run -> run.sections.isEmpty() && !isMerging(run));
        if (deletedBytes.getOrDefault(family, 0L)
                        > MAX_DELETED_FRACTION
                                * runs.stream()
                                        .mapToLong(SortedRun::getLiveSize)
                                        .sum()
                && runs.stream().noneMatch(this::isMerging)) {
            deletedBytes.remove(family);
            if (runs.size() > 1) {
                addMerge(family, List.copyOf(runs));
            }
        }
        for (int start = 0; start + options.mergeFanIn() <= runs.size(); start++) {
            List<SortedRun> tier = selectTier(runs.subList(start, runs.size()));
            if (tier.size() >= options.mergeFanIn()) {
                addMerge(family, tier);
            }
        }
    }

    private void addMerge(Family family, List<SortedRun> inputs) {
        Merge merge = new Merge(index, writer, options, family, inputs);
        merges.add(merge);
        readyMerges.add(merge);
    }

    /** Returns the longest prefix of {@code runs} in which no run is much larger than the largest newer one. */
    private List<SortedRun> selectTier(List<SortedRun> runs) {
        List<SortedRun> tier = new ArrayList<>();
        long maxSize = Math.max(
                options.getSmallSectionBytes() / TIER_SIZE_RATIO, runs.get(0).getLiveSize());
        for (SortedRun run : runs) {
            long size = run.getLiveSize();
            if (size > TIER_SIZE_RATIO * maxSize
                    || isMerging(run)
                    || tier.size() == MAX_FAN_IN_FACTOR * options.mergeFanIn()) {
                break;
            }
            tier.add(run);
            maxSize = Math.max(maxSize, size);
        }
        return tier;
    }

    private boolean isMerging(SortedRun run) {
        return merges.stream().anyMatch(merge -> merge.usesRun(run));
    }

    private void finishStep(Merge merge, @Nullable Throwable error) {
        runningStepCount--;
        if (merge.isComplete() || writer.isClosed()) {
            merges.remove(merge);
        } else if (error == null) {
            readyMerges.add(merge);
        } else {
            LOGGER.warn(
                    "Index merge in '{}' failed and will be retried: {}",
                    index.shardPrefix,
                    Futures.unwrapCause(error).toString());
            index.store.getEventLoop().schedule(RETRY_DELAY_NANOS, () -> {
                readyMerges.add(merge);
                startDueMerges();
            });
        }
        startDueMerges();
    }
}
