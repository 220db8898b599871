package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.QueuedWork;
import io.varve.protocol.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One {@link Index#read} call. It runs the reader until an attempt finds all its pages in memory. */
final class IndexRead<T> implements IndexView {
    private final Index index;
    private final Function<IndexView, T> reader;
    private final PinnedExtents extents;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private boolean isRunning;
    private boolean retainsPages;
    private boolean hasCleanup;
    private @Nullable QueuedWork work;

    /** The reads of this attempt. The first attempt, which is usually the only one, records none. */
    private @Nullable List<Runnable> attemptReads;

    /** The reads of the attempt that came furthest. */
    private List<Runnable> furthestReads = List.of();

    IndexRead(Index index, Function<IndexView, T> reader, @Nullable IndexRead<?> predecessor) {
        this.index = index;
        this.reader = reader;
        this.extents =
                predecessor == null || predecessor.extents.isFull() ? new PinnedExtents(index) : predecessor.extents;
        if (predecessor != null && extents != predecessor.extents) {
            predecessor.extents.close();
        } else if (predecessor != null) {
            hasCleanup = predecessor.hasCleanup;
            attemptReads = new ArrayList<>();
            furthestReads = predecessor.attemptReads == null ? List.of() : predecessor.attemptReads;
            // Its reads would retain all earlier predecessors.
            predecessor.furthestReads = List.of();
        }
    }

    CompletableFuture<T> start() {
        runAttempt();
        return result;
    }

    private void runAttempt() {
        // Another read has answered the request.
        if (extents.isClosed()) {
            return;
        }
        // An attempt that missed has no valid outcome, even if the reader caught or wrapped the exception.
        try {
            T value = runReader();
            if (!extents.hasStartedLoads()) {
                if (retainsPages) {
                    closeExtentsWithWork();
                    extents.releaseUnneededExtents();
                    extents.scheduleIdleRelease();
                } else {
                    extents.close();
                }
                result.complete(value);
                return;
            }
        } catch (RuntimeException | Error e) {
            if (!extents.hasStartedLoads() && (work == null || work.isRunning())) {
                extents.close();
                result.completeExceptionally(e);
                return;
            }
        }
        closeExtentsWithWork();
        prefetchRemainingReads();
        extents.awaitLoads().whenComplete((ignored, error) -> {
            if (error != null) {
                extents.close();
                result.completeExceptionally(Futures.unwrapCause(error));
            } else if (work != null) {
                extents.scheduleIdleRelease();
                work.execute(this::runAttempt);
            } else if (result.isDone()) {
                extents.close();
            } else {
                runAttempt();
            }
        });
    }

    /** Work that passes its deadline gets no further turn, so its read never completes. */
    private void closeExtentsWithWork() {
        if (work != null && !hasCleanup) {
            hasCleanup = true;
            work.addCleanup(extents::close);
        }
    }

    /**
     * A flush or merge can make an attempt miss earlier than its predecessor. Loading the later reads one by one again
     * could take longer than the next flush, and the reader would starve.
     */
    private void prefetchRemainingReads() {
        List<Runnable> reads = attemptReads == null ? List.of() : attemptReads;
        attemptReads = new ArrayList<>();
        if (reads.size() >= furthestReads.size()) {
            furthestReads = reads;
        } else {
            for (int position = reads.size(); position < furthestReads.size() && !extents.isLarge(); position++) {
                runReads(furthestReads.subList(position, position + 1));
            }
        }
    }

    private T runReader() {
        isRunning = true;
        extents.startAttempt();
        try {
            return reader.apply(this);
        } finally {
            isRunning = false;
        }
    }

    @Override
    public void runInTurnOf(QueuedWork turnWork) {
        work = turnWork;
        if (!turnWork.isRunning()) {
            throw new CacheMissException();
        }
    }

    @Override
    public void retainPages() {
        checkState(work != null, "retainPages requires runInTurnOf");
        retainsPages = true;
    }

    @Override
    public long getAccessedBytes() {
        return extents.getAccessedBytes();
    }

    @Override
    public @Nullable ByteString get(Family family, byte[] key) {
        checkRunning();
        recordRead(family, key);
        return findValue(family, key);
    }

    @Override
    @SuppressWarnings("unchecked") // The cached value is a result of the same decoder.
    public <V> @Nullable V getDecoded(Family family, byte[] key, Function<ByteString, V> decoder) {
        checkRunning();
        SingletonCache cache = SingletonCache.isSingleton(family, key) ? index.activeTable.singletons : null;
        SingletonCache.Entry cached = cache == null ? null : cache.findEntry(family, key, decoder);
        if (cached != null) {
            recordRead(family, key);
            return (V) cached.value();
        }
        ByteString bytes = get(family, key);
        V value = bytes == null ? null : decoder.apply(bytes);
        if (cache != null) {
            cache.putEntry(key, new SingletonCache.Entry(family, decoder, value));
        }
        return value;
    }

    private void recordRead(Family family, byte[] key) {
        if (attemptReads != null) {
            attemptReads.add(() -> findValue(family, key));
        }
    }

    private @Nullable ByteString findValue(Family family, byte[] key) {
        long hash = ByteArrays.hashKey(key, 0, key.length);
        IndexEntry entry = index.activeTable.getFamily(family).findEntry(key, hash);
        if (entry == null && index.frozenTable != null) {
            entry = index.frozenTable.getFamily(family).findEntry(key, hash);
        }
        if (entry == null) {
            entry = findInRuns(family, key, hash);
        }
        return entry == null || entry.isTombstone() ? null : entry.wrapValue();
    }

    /** After a miss it continues with the older runs, so that all candidate pages load in parallel. */
    private @Nullable IndexEntry findInRuns(Family family, byte[] key, long hash) {
        boolean hasMissed = false;
        IndexEntry entry = null;
        for (SortedRun run : index.runs.getRuns(family)) {
            Section section = run.findSection(key);
            if (section == null) {
                continue;
            }
            List<Extent> parts = section.filterExtents;
            if (!parts.isEmpty()) {
                byte[] filter = extents.getOrLoadFilter(section, parts.get(BloomFilter.selectPart(hash, parts.size())));
                hasMissed |= filter == null;
                if (filter == null || !BloomFilter.mayContain(filter, 0, hash)) {
                    continue;
                }
            }
            byte[] footerBytes = extents.getOrLoadFooter(section);
            if (footerBytes == null) {
                hasMissed = true;
                continue;
            }
            SectionFooter footer = new SectionFooter(footerBytes);
            if (!footer.mayContain(hash)) {
                continue;
            }
            Extent extent = section.getPageExtent(footer, footer.findPage(key));
            byte[] page = extents.getPage(extent);
            if (page == null) {
                extents.startLoad(section, List.of(extent), CachePartition.forPage(family));
                hasMissed = true;
                continue;
            }
            PageCursor cursor = new PageCursor();
            if (cursor.seekKey(page, key) && cursor.compareKey(key) == 0) {
                entry = cursor;
                break;
            }
        }
        if (hasMissed) {
            throw new CacheMissException();
        }
        return entry;
    }

    @Override
    public Cursor scan(Family family, byte[] fromInclusive, byte[] toExclusive) {
        return openCursor(family, fromInclusive, toExclusive, VersionRange.ALL);
    }

    @Override
    public Cursor scanAbove(Family family, byte[] fromInclusive, byte[] toExclusive, long version) {
        return scanVersions(family, fromInclusive, toExclusive, new VersionRange(version, Long.MAX_VALUE));
    }

    @Override
    public Cursor scanUpTo(Family family, byte[] fromInclusive, byte[] toExclusive, long version) {
        return scanVersions(family, fromInclusive, toExclusive, new VersionRange(Long.MIN_VALUE, version));
    }

    private Cursor scanVersions(Family family, byte[] fromInclusive, byte[] toExclusive, VersionRange versions) {
        checkArgument(family.access == Family.Access.VERSION_BOUNDED, "Family %s has no version bounds", family);
        return openCursor(family, fromInclusive, toExclusive, versions);
    }

    private Cursor openCursor(Family family, byte[] fromInclusive, byte[] toExclusive, VersionRange versions) {
        checkRunning();
        if (attemptReads != null) {
            attemptReads.add(() ->
                    newCursor(family, fromInclusive, toExclusive, versions).next());
        }
        return newCursor(family, fromInclusive, toExclusive, versions);
    }

    private Cursor newCursor(Family family, byte[] fromInclusive, byte[] toExclusive, VersionRange versions) {
        List<EntryCursor> memoryCursors = new ArrayList<>();
        index.activeTable.getFamily(family).getOrder().addCursors(fromInclusive, toExclusive, memoryCursors);
        if (index.frozenTable != null) {
            index.frozenTable.getFamily(family).getOrder().addCursors(fromInclusive, toExclusive, memoryCursors);
        }
        List<RunCursor> runCursors = new ArrayList<>();
        for (SortedRun run : index.runs.getRuns(family)) {
            runCursors.add(new RunCursor(extents, run, fromInclusive, toExclusive, versions));
        }
        return new ScanCursor(memoryCursors, runCursors, versions);
    }

    @Override
    public void prefetch(List<Runnable> reads) {
        if (!runReads(reads)) {
            throw new CacheMissException();
        }
    }

    /** Runs all of {@code reads}, and returns whether none missed. */
    private static boolean runReads(List<Runnable> reads) {
        boolean isComplete = true;
        for (Runnable read : reads) {
            try {
                read.run();
            } catch (CacheMissException e) {
                isComplete = false;
            }
        }
        return isComplete;
    }

    private void checkRunning() {
        checkState(isRunning, "An IndexView was used after its reader returned");
    }
}
