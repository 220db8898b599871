package io.varve.engine.index;

import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Removes the bytes of replaced and deleted values in some key ranges from the index files. It reads the sections of
 * those ranges that {@link PurgeSeek} cannot exclude, and rewrites only the sections that hold such a value or a tombstone. Then it rewrites the sections whose files can hold bytes that are no
 * longer part of the index. A merge copies only live ranges, so it cannot undo a step.
 */
final class Purge {
    /** The sections of each run that one step considers. */
    private static final int MAX_STEP_SECTIONS = 3;

    private final Index index;
    private final SectionWriter writer;
    private final IndexOptions options;
    private final List<Family> families;
    private final List<KeyRange> ranges;
    private int familyIndex;
    private byte[] nextKey = ByteArrays.EMPTY;

    Purge(Index index, SectionWriter writer, IndexOptions options, List<Family> families, List<KeyRange> ranges) {
        this.index = index;
        this.writer = writer;
        this.options = options;
        this.families = families;
        this.ranges = ranges;
    }

    CompletableFuture<Void> run(MergeScheduler scheduler) {
        EventLoop eventLoop = index.store.getEventLoop();
        return Futures.repeatWhile(() -> scheduler.runExclusively(this::purgeNextRange), eventLoop)
                .thenCompose(ignored -> {
                    Queue<Section> sections = Family.ALL.stream()
                            .flatMap(index.runs::streamSections)
                            .filter(this::mayRetainDeadBytes)
                            .collect(Collectors.toCollection(ArrayDeque::new));
                    return Futures.repeatWhile(
                            () -> scheduler.runExclusively(() -> copyNextSections(sections)), eventLoop);
                });
    }

    /** Only small sections share a file. Ledger trimming, which lowers end keys, concerns no purged family. */
    private boolean mayRetainDeadBytes(Section section) {
        return Section.computeSize(section.layout) < options.getSmallSectionBytes()
                || (!section.hasExactStart && families.contains(section.family));
    }

    /** Returns whether another step is needed. */
    private CompletableFuture<Boolean> purgeNextRange() {
        for (; familyIndex < families.size(); familyIndex++, nextKey = ByteArrays.EMPTY) {
            Optional<KeyRange> nextRange = ranges.stream()
                    .filter(range -> ByteArrays.isLess(nextKey, range.endKey))
                    .min(Comparator.comparing(range -> range.startKey, Arrays::compareUnsigned));
            if (nextRange.isPresent()) {
                return skipOrPurge(families.get(familyIndex), nextRange.get()).thenApply(ignored -> true);
            }
        }
        return CompletableFuture.completedFuture(false);
    }

    private CompletableFuture<Void> skipOrPurge(Family family, KeyRange range) {
        byte[] startKey = ByteArrays.max(nextKey, range.startKey);
        return PurgeSeek.skipCleanSections(index.loader, index.runs.getRuns(family), startKey, range.endKey)
                .thenCompose(cleanEndKey -> {
                    nextKey = cleanEndKey;
                    return Arrays.equals(cleanEndKey, startKey)
                            ? purgeFrom(family, startKey)
                            : CompletableFuture.completedFuture(null);
                });
    }

    /** A step spans neighboring ranges, so that a section which they share is rewritten once. */
    private CompletableFuture<Void> purgeFrom(Family family, byte[] startKey) {
        List<Section> candidates = new ArrayList<>();
        byte[] limitKey = ranges.stream().map(range -> range.endKey).reduce(startKey, ByteArrays::max);
        for (SortedRun run : index.runs.getRuns(family)) {
            List<Section> remaining = run.sections.subList(run.findSectionIndex(startKey), run.sections.size());
            remaining.stream().limit(MAX_STEP_SECTIONS).forEach(candidates::add);
            if (remaining.size() > MAX_STEP_SECTIONS) {
                limitKey = ByteArrays.min(limitKey, remaining.get(MAX_STEP_SECTIONS).startKey);
            }
        }
        byte[] maxEndKey = trimToRanges(limitKey);
        candidates.removeIf(section -> !ByteArrays.isLess(section.startKey, maxEndKey));
        return loadInputs(candidates).thenCompose(inputs -> {
            byte[] endKey = trimToRanges(MergeInput.selectEndKey(inputs, startKey, maxEndKey, options.fileBytes()));
            nextKey = endKey;
            return purgeInputs(
                    inputs.stream()
                            .filter(input -> ByteArrays.isLess(input.section().startKey, endKey))
                            .toList(),
                    startKey,
                    endKey);
        });
    }

    /** Returns the end of the last part of a range below {@code endKey}. */
    private byte[] trimToRanges(byte[] endKey) {
        return ranges.stream()
                .filter(range -> ByteArrays.isLess(range.startKey, endKey))
                .map(range -> ByteArrays.min(range.endKey, endKey))
                .reduce(ByteArrays.EMPTY, ByteArrays::max);
    }

    /** {@code inputs} are ordered from the newest run to the oldest. */
    private CompletableFuture<Void> purgeInputs(List<MergeInput> inputs, byte[] startKey, byte[] endKey) {
        return index.runRewriteStep(
                        MergeInput.countPageBytes(inputs, startKey, endKey),
                        () -> Futures.collectResults(inputs.stream()
                                        .map(input -> input.readEntries(index.loader, startKey, endKey))
                                        .toList())
                                .thenApplyAsync(
                                        Purge::findDeadKeys,
                                        index.store.getEnvironment().getBackgroundExecutor()))
                .thenCompose(deadKeys -> Futures.runConcurrently(
                        // Oldest first, so that a tombstone outlives the values that it deletes.
                        IntStream.iterate(inputs.size() - 1, position -> position >= 0, position -> position - 1)
                                .filter(position -> !deadKeys.get(position).isEmpty())
                                .boxed()
                                .toList(),
                        1,
                        position -> rewriteSections(List.of(inputs.get(position)), deadKeys.get(position)),
                        index.store.getEventLoop()));
    }

    /** Returns for each cursor the keys of its tombstones, and of its values for which an earlier cursor has an entry. */
    private static List<Set<ByteBuffer>> findDeadKeys(List<EntryCursor> cursors) {
        Set<ByteBuffer> newerKeys = new HashSet<>();
        List<Set<ByteBuffer>> deadKeys = new ArrayList<>();
        for (EntryCursor cursor : cursors) {
            Set<ByteBuffer> keys = new HashSet<>();
            while (cursor.next()) {
                ByteBuffer key = ByteBuffer.wrap(cursor.copyKey());
                if (!newerKeys.add(key) || cursor.isTombstone()) {
                    keys.add(key);
                }
            }
            deadKeys.add(keys);
        }
        return deadKeys;
    }

    /** Returns whether sections remain. */
    private CompletableFuture<Boolean> copyNextSections(Queue<Section> remaining) {
        List<Section> sections = new ArrayList<>();
        for (long size = 0; size < options.fileBytes() && !remaining.isEmpty(); ) {
            Section section = remaining.remove();
            if (index.runs.containsSection(section)) {
                sections.add(section);
                size += section.getLiveSize();
            }
        }
        return loadInputs(sections)
                .thenCompose(inputs -> rewriteSections(inputs, Set.of()))
                .thenApply(ignored -> !remaining.isEmpty());
    }

    private CompletableFuture<List<MergeInput>> loadInputs(List<Section> sections) {
        return Futures.collectResults(sections.stream()
                .map(section -> MergeInput.load(index.loader, section))
                .toList());
    }

    private CompletableFuture<Void> rewriteSections(List<MergeInput> inputs, Set<ByteBuffer> omittedKeys) {
        return index.runRewriteStep(
                inputs.stream()
                        .mapToLong(input -> input.section().getLiveSize())
                        .sum(),
                () -> copyEntries(inputs, omittedKeys));
    }

    private CompletableFuture<Void> copyEntries(List<MergeInput> inputs, Set<ByteBuffer> omittedKeys) {
        int[] offsets = new int[inputs.size() + 1];
        boolean isRecentData =
                inputs.stream().allMatch(input -> input.section().getLiveSize() < options.getSmallSectionBytes());
        return Futures.collectResults(inputs.stream()
                        .map(input -> input.readEntries(index.loader, input.section().startKey, input.section().endKey))
                        .toList())
                .thenCompose(cursors -> writer.writeSections(
                        () -> {
                            List<EncodedSection> encoded = new ArrayList<>();
                            for (int position = 0; position < inputs.size(); position++) {
                                encoded.addAll(SectionEncoder.encodeSections(
                                        inputs.get(position).section().family,
                                        cursors.get(position),
                                        entry -> !omittedKeys.contains(ByteBuffer.wrap(entry.copyKey())),
                                        options));
                                offsets[position + 1] = encoded.size();
                            }
                            return encoded;
                        },
                        isRecentData,
                        sections -> {
                            for (int position = 0; position < inputs.size(); position++) {
                                Section replaced = inputs.get(position).section();
                                index.runs.replaceSection(
                                        replaced, sections.subList(offsets[position], offsets[position + 1]));
                                replaced.removeFromCache(index.cache);
                            }
                        }));
    }
}
