package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.engine.format.SectionLayout;
import io.varve.engine.format.SectionLayoutOrBuilder;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The sorted entries of one family in one file. Merges and discards narrow its key range without rewriting it. */
final class Section {
    private static final int MAX_SECTION_BYTES = 256 << 20;

    final Family family;
    final IndexFile file;
    final SectionLayout layout;
    final Extent footerExtent;

    /** The parts of the filter, or none if the footer has it. */
    final List<Extent> filterExtents;

    /** Inclusive. */
    byte[] startKey;

    /** Exclusive. */
    byte[] endKey;

    /** The size of the leading pages that a merge has consumed. */
    int consumedSize;

    /** False if the pages may hold entries below {@link #startKey}. */
    boolean hasExactStart = true;

    /**
     * The pages in which a scan found every entry replaced or deleted. That is final, because a tombstone outlives the
     * older entries of its key. It is not stored.
     */
    final BitSet shadowedPages = new BitSet(0);
    /** Saves a hash table lookup for each filter probe. */
    private IndexCache.@Nullable Entry footerEntry;

    Section(String shardPrefix, Family family, IndexFile file, SectionLayout layout, byte[] startKey, byte[] endKey) {
        long filterBytes = (long) layout.getFilterPartSize() * layout.getFilterPartChecksumsCount();
        for (long size : new long[] {layout.getOffset(), layout.getPagesSize(), layout.getFooterSize(), filterBytes}) {
            checkArgument(
                    size >= 0 && size <= MAX_SECTION_BYTES,
                    "Section offset or size is %s; expected 0 to %s",
                    size,
                    MAX_SECTION_BYTES);
        }
        checkArgument(ByteArrays.isLess(startKey, endKey), "Section of file %s has an empty key range", file.number());
        this.family = family;
        this.file = file;
        this.layout = layout;
        this.startKey = startKey;
        this.endKey = endKey;
        this.footerExtent = new Extent(
                shardPrefix + file.getRelativeKey(),
                layout.getOffset() + layout.getPagesSize(),
                layout.getFooterSize(),
                layout.getFooterChecksum());
        this.filterExtents = listFilterExtents(footerExtent.objectKey(), layout);
    }

    /** Returns the size of the pages, the footer and the filter. */
    static int computeSize(SectionLayoutOrBuilder layout) {
        return layout.getPagesSize()
                + layout.getFooterSize()
                + layout.getFilterPartSize() * layout.getFilterPartChecksumsCount();
    }

    static List<Extent> listFilterExtents(String objectKey, SectionLayout layout) {
        int offset = layout.getOffset() + layout.getPagesSize() + layout.getFooterSize();
        int partSize = layout.getFilterPartSize();
        return IntStream.range(0, layout.getFilterPartChecksumsCount())
                .mapToObj(index -> new Extent(
                        objectKey, offset + index * partSize, partSize, layout.getFilterPartChecksums(index)))
                .toList();
    }

    byte @Nullable [] getCachedFooter(IndexCache cache) {
        byte[] footer = footerEntry == null ? null : footerEntry.accessBytes();
        if (footer != null) {
            return footer;
        }
        footerEntry = cache.getEntry(footerExtent);
        return footerEntry == null ? null : footerEntry.accessBytes();
    }

    Extent getPageExtent(SectionFooter footer, int pageIndex) {
        return new Extent(
                footerExtent.objectKey(),
                layout.getOffset() + footer.getPageOffset(pageIndex),
                footer.getPageSize(pageIndex),
                footer.getChecksum(pageIndex));
    }

    /** Returns the pages that may hold keys from {@code fromInclusive} to {@code toExclusive}. */
    List<Extent> getPageExtents(SectionFooter footer, byte[] fromInclusive, byte[] toExclusive) {
        return IntStream.range(footer.findPage(fromInclusive), footer.findEndPage(toExclusive))
                .mapToObj(pageIndex -> getPageExtent(footer, pageIndex))
                .toList();
    }

    int getLiveSize() {
        return layout.getPagesSize() - consumedSize;
    }

    /** Frees the cache space of a section that is no longer part of the index. */
    void removeFromCache(IndexCache cache) {
        byte[] footer = getCachedFooter(cache);
        if (footer != null) {
            getPageExtents(new SectionFooter(footer), ByteArrays.EMPTY, endKey).forEach(cache::remove);
        }
        cache.remove(footerExtent);
        filterExtents.forEach(cache::remove);
    }
}
