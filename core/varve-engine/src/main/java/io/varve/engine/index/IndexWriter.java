package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.varve.engine.format.IndexManifest;
import io.varve.engine.store.StoreClient;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Flushes and merges the files of a leader's {@link Index}. Confined to the event loop of that index. */
public final class IndexWriter implements AutoCloseable {
    private final Index index;
    private final IndexOptions options;
    private final SectionWriter writer;
    private final MergeScheduler mergeScheduler;
    private final Map<Family, Long> activeDeletedBytes = new EnumMap<>(Family.class);
    private final Map<Family, Long> frozenDeletedBytes = new EnumMap<>(Family.class);
    private @Nullable Flush flush;

    /** {@code directory} is relative to the shard prefix, ends in a slash, and is used by no other writer, ever (R2). */
    public IndexWriter(Index index, String directory, IndexOptions options) {
        this(index, index.store, directory, options);
    }

    /** Writes through a child of {@code store}, which must be on the event loop of {@code index}. */
    public IndexWriter(Index index, StoreClient store, String directory, IndexOptions options) {
        this.index = index;
        this.options = options;
        this.writer = new SectionWriter(index, store, directory, options);
        this.mergeScheduler = new MergeScheduler(index, writer, options);
    }

    /** Fixes the state that the next flush writes. The previous frozen table must have been flushed. */
    public void freezeMemoryTable() {
        checkState(index.frozenTable == null, "The index of '%s' already has a frozen table", index.shardPrefix);
        index.frozenTable = index.activeTable;
        index.activeTable = new MemoryTable();
        frozenDeletedBytes.putAll(activeDeletedBytes);
        activeDeletedBytes.clear();
    }

    /** Reports the size of deleted entries, so that a family with many is merged although it does not grow. */
    public void recordDeletedBytes(Family family, long byteCount) {
        activeDeletedBytes.merge(family, byteCount, Long::sum);
    }

    /**
     * Writes the frozen table, replaces it by its files and starts the merges that are due. Store failures are retried
     * until this writer is closed. If the future fails, the table stays frozen and this writer cannot flush again.
     */
    public CompletableFuture<Void> flushFrozenTable() {
        MemoryTable table = index.frozenTable;
        if (table == null || flush != null) {
            throw new IllegalStateException(
                    "The index of '" + index.shardPrefix + "' has no frozen table that awaits a flush");
        }
        flush = new Flush(index, table, writer, options);
        return flush.writeSections(this::installSections).thenRun(mergeScheduler::startDueMerges);
    }

    /**
     * Rewrites files until none of them holds a value of {@code families} in {@code ranges} that an earlier flush replaced or
     * deleted. Calls must not overlap.
     */
    public CompletableFuture<Void> purgeRanges(List<Family> families, List<KeyRange> ranges) {
        return new Purge(index, writer, options, families, ranges).run(mergeScheduler);
    }

    /** Returns the most sorted runs in a family with an unfinished merge. Waiting cannot reduce those of any other. */
    public int getMergingRunCount() {
        return mergeScheduler.getMergingRunCount();
    }

    private void installSections(List<Section> sections) {
        Map<Family, SortedRun> newRuns = new EnumMap<>(Family.class);
        sections.forEach(section -> newRuns.computeIfAbsent(section.family, family -> new SortedRun())
                .appendSection(section));
        newRuns.forEach((family, run) -> index.runs.getRuns(family).add(0, run));
        frozenDeletedBytes.forEach(mergeScheduler::recordDeletedBytes);
        frozenDeletedBytes.clear();
        index.frozenTable = null;
        flush = null;
    }

    /**
     * Removes the entries at or above {@code key} from the files, at once and at every flush of this writer. Those in a memory
     * table stay visible until it is flushed. The fact that makes them obsolete must already be durable.
     */
    public void discardFrom(Family family, byte[] key) {
        checkArgument(
                family.access != Family.Access.RESIDENT,
                "Family %s has cached values, so it allows no discard",
                family);
        writer.discardFrom(family, key.clone());
    }

    /**
     * Returns the keys, relative to the shard prefix, of the files that are in use or being written. A file that exists
     * and is not live never becomes live, so a listing must precede the call that it is compared with.
     */
    public Set<String> getLiveFiles() {
        Set<String> files = getFiles(index.getManifest());
        files.addAll(writer.getPendingFiles());
        if (flush != null) {
            flush.getWrittenSections().forEach(section -> files.add(section.file.getRelativeKey()));
        }
        return files;
    }

    /** Returns the keys, relative to the shard prefix, of the files that {@code manifest} names. */
    public static Set<String> getFiles(IndexManifest manifest) {
        return manifest.getRunsList().stream()
                .flatMap(run -> run.getSectionsList().stream())
                .map(section -> IndexFile.fromManifest(manifest, section).getRelativeKey())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Abandons the flush and the merges in progress. The index stays readable. */
    @Override
    public void close() {
        writer.close();
    }
}
