package io.varve.engine.index;

import io.varve.engine.store.Priority;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One {@link Index#warmCache} call. */
final class CacheWarmer {
    /** The sections that load at once. */
    static final int URGENT_SECTION_COUNT = 32;

    static final int BACKGROUND_SECTION_COUNT = 8;

    /** Ledger keys sort newest first, so only a late retry reads beyond the first few sections. */
    private static final int LEDGER_SECTION_COUNT = 4;

    private final Index index;
    private final int concurrency;
    private final List<CompletableFuture<Void>> loads = new ArrayList<>();

    CacheWarmer(Index index, int concurrency) {
        this.concurrency = concurrency;
        this.index = index;
    }

    CompletableFuture<Void> loadSections() {
        List<Section> sections = Family.ALL.stream()
                .filter(family -> CachePartition.forFooter(family) == CachePartition.COMMIT)
                .sorted(Comparator.comparing(family -> family.access))
                .flatMap(this::selectSections)
                .toList();
        long heapBytes = index.cache.heapBudget.reserveBytes(
                index.shardPrefix,
                sections.stream().mapToLong(CacheWarmer::getHeapSize).sum());
        List<Section> otherSections = new ArrayList<>();
        for (Section section : sections) {
            if (getHeapSize(section) <= heapBytes) {
                heapBytes -= getHeapSize(section);
                queueLoad(section, () -> loadIntoHeap(section));
            } else {
                otherSections.add(section);
            }
        }
        // A handover does not wait for the disk, which can take gigabytes.
        CompletableFuture<Void> heapLoads = CompletableFuture.allOf(loads.toArray(CompletableFuture<?>[]::new));
        if (index.cache.disk != null) {
            queueDiskLoads(index.cache.disk, otherSections);
        }
        return heapLoads;
    }

    private void queueDiskLoads(DiskCache disk, List<Section> sections) {
        long diskBytes = index.cache.diskBudget.reserveBytes(
                index.shardPrefix,
                sections.stream().mapToLong(CacheWarmer::getDiskSize).sum());
        for (Section section : sections) {
            diskBytes -= getDiskSize(section);
            if (diskBytes >= 0 && !listMissingExtents(section).isEmpty()) {
                queueLoad(section, () -> {
                    List<Extent> extents = listMissingExtents(section);
                    return index.loader
                            .readExtents(extents, Priority.BACKGROUND)
                            .thenAccept(contents -> {
                                for (int position = 0; position < extents.size(); position++) {
                                    disk.putExtent(extents.get(position), contents.get(position));
                                }
                            });
                });
            }
        }
    }

    /** A merge can replace and delete {@code section} meanwhile. */
    private void queueLoad(Section section, Supplier<CompletableFuture<Void>> loader) {
        int predecessor = loads.size() - concurrency;
        loads.add((predecessor < 0 ? loader.get() : loads.get(predecessor).thenCompose(ignored -> loader.get()))
                .exceptionallyCompose(error -> index.runs.containsSection(section)
                        ? CompletableFuture.failedFuture(error)
                        : CompletableFuture.completedFuture(null)));
    }

    private Stream<Section> selectSections(Family family) {
        Stream<Section> sections = index.runs.streamSections(family);
        return family == Family.LEDGER
                ? sections.sorted((left, right) -> Arrays.compareUnsigned(left.startKey, right.startKey))
                        .limit(LEDGER_SECTION_COUNT)
                : sections;
    }

    /** Returns the extents that every lookup in {@code section} chooses from. Absent keys need no footer beside a filter in parts. */
    private static List<Extent> listLookupExtents(Section section) {
        return section.family.access == Family.Access.POINT && !section.filterExtents.isEmpty()
                ? section.filterExtents
                : Stream.concat(Stream.of(section.footerExtent), section.filterExtents.stream())
                        .toList();
    }

    private List<Extent> listMissingExtents(Section section) {
        return listLookupExtents(section).stream()
                .filter(extent -> !index.cache.containsExtent(extent))
                .toList();
    }

    private static long getHeapSize(Section section) {
        long pagesSize = section.family.access == Family.Access.RESIDENT ? section.getLiveSize() : 0;
        return pagesSize
                + listLookupExtents(section).stream().mapToLong(Extent::size).sum();
    }

    private static long getDiskSize(Section section) {
        return listLookupExtents(section).stream()
                .mapToLong(extent -> DiskCache.computeSlotBytes(extent.size()))
                .sum();
    }

    private CompletableFuture<Void> loadIntoHeap(Section section) {
        return index.loader
                .loadExtents(listLookupExtents(section), CachePartition.COMMIT, Priority.FOREGROUND)
                .thenCompose(contents -> index.loader.loadExtents(
                        section.family.access == Family.Access.RESIDENT
                                ? section.getPageExtents(
                                        new SectionFooter(contents.get(0)), section.startKey, section.endKey)
                                : List.of(),
                        CachePartition.COMMIT,
                        Priority.FOREGROUND))
                .thenAccept(ignored -> {});
    }
}
