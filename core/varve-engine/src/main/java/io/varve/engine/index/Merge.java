package io.varve.engine.index;

import io.varve.protocol.runtime.Futures;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Merges consecutive runs of one family in steps of bounded size. Each step moves the lowest remaining key range from
 * the input runs to the output run. The index is complete after every step, so a failover loses at most one step.
 */
final class Merge {
    /** The sections of each run that one step considers. */
    private static final int MAX_STEP_SECTIONS = 3;

    private final Index index;
    private final SectionWriter writer;
    private final IndexOptions options;
    private final Family family;
    private final List<SortedRun> inputs;
    private final SortedRun output = new SortedRun();
    private final boolean isRecentData;

    /** Adds an empty output run to the index, directly after {@code inputs}, which are ordered from newest to oldest. */
    Merge(Index index, SectionWriter writer, IndexOptions options, Family family, List<SortedRun> inputs) {
        this.index = index;
        this.writer = writer;
        this.options = options;
        this.family = family;
        this.inputs = inputs;
        this.isRecentData =
                inputs.stream().mapToLong(SortedRun::getLiveSize).sum() <= index.cache.getMaxCachedMergeBytes();
        List<SortedRun> runs = index.runs.getRuns(family);
        runs.add(runs.indexOf(inputs.get(inputs.size() - 1)) + 1, output);
    }

    boolean usesRun(SortedRun run) {
        return run.equals(output) || inputs.contains(run);
    }

    boolean isComplete() {
        return findLowestRun() == null;
    }

    CompletableFuture<Void> runStep() {
        SortedRun lowest = findLowestRun();
        while (lowest != null && isMovable(lowest, lowest.sections.get(0))) {
            output.appendSection(lowest.sections.remove(0));
            lowest = findLowestRun();
        }
        if (lowest == null) {
            return CompletableFuture.completedFuture(null);
        }
        byte[] startKey = lowest.sections.get(0).startKey;
        byte[] maxEndKey = findMaxEndKey();
        List<CompletableFuture<MergeInput>> candidates = inputs.stream()
                .flatMap(run ->
                        run.sections.stream().takeWhile(section -> ByteArrays.isLess(section.startKey, maxEndKey)))
                .map(section -> MergeInput.load(index.loader, section))
                .toList();
        return Futures.collectResults(candidates)
                .thenCompose(loaded -> mergeRange(
                        loaded, startKey, MergeInput.selectEndKey(loaded, startKey, maxEndKey, options.fileBytes())));
    }

    private @Nullable SortedRun findLowestRun() {
        return inputs.stream()
                .filter(run -> !run.sections.isEmpty())
                .min(Comparator.comparing(run -> run.sections.get(0).startKey, Arrays::compareUnsigned))
                .orElse(null);
    }

    /** Returns whether rewriting {@code section} would gain nothing. */
    private boolean isMovable(SortedRun owner, Section section) {
        return section.getLiveSize() >= Math.max(options.fileBytes() / 2, section.consumedSize)
                && inputs.stream()
                        .noneMatch(run -> !run.equals(owner) && run.overlapsRange(section.startKey, section.endKey))
                && (!section.layout.getHasTombstones() || overlapsOlderRun(section.startKey, section.endKey));
    }

    private boolean overlapsOlderRun(byte[] startKey, byte[] endKey) {
        List<SortedRun> runs = index.runs.getRuns(family);
        return runs.stream().skip(runs.indexOf(output) + 1L).anyMatch(run -> run.overlapsRange(startKey, endKey));
    }

    /** Returns the start of the first section that this step must not read, or else the end of the input. */
    private byte[] findMaxEndKey() {
        byte[] endKey = inputs.stream()
                .flatMap(run -> run.sections.stream())
                .map(section -> section.endKey)
                .reduce(ByteArrays.EMPTY, ByteArrays::max);
        for (SortedRun run : inputs) {
            for (int position = 0; position < run.sections.size(); position++) {
                Section section = run.sections.get(position);
                if (position == MAX_STEP_SECTIONS || isMovable(run, section)) {
                    endKey = ByteArrays.min(endKey, section.startKey);
                    break;
                }
            }
        }
        return endKey;
    }

    private CompletableFuture<Void> mergeRange(List<MergeInput> candidates, byte[] startKey, byte[] endKey) {
        List<MergeInput> sources = candidates.stream()
                .filter(input -> ByteArrays.isLess(input.section().startKey, endKey))
                .toList();
        return index.runRewriteStep(
                MergeInput.countPageBytes(sources, startKey, endKey), () -> rewriteRange(sources, startKey, endKey));
    }

    private CompletableFuture<Void> rewriteRange(List<MergeInput> sources, byte[] startKey, byte[] endKey) {
        boolean keepTombstones = overlapsOlderRun(startKey, endKey);
        return Futures.collectResults(sources.stream()
                        .map(source -> source.readEntries(index.loader, startKey, endKey))
                        .toList())
                .thenCompose(cursors -> writer.writeSections(
                        () -> {
                            MergingCursor entries = new MergingCursor();
                            cursors.forEach(entries::addSource);
                            return SectionEncoder.encodeSections(family, entries, keepTombstones, options);
                        },
                        isRecentData,
                        sections -> {
                            sections.forEach(output::appendSection);
                            sources.forEach(source -> source.markConsumed(endKey));
                            inputs.forEach(run -> run.removeBelow(endKey, index.cache));
                        }));
    }
}
