package io.varve.engine.index;

import java.util.ArrayList;
import java.util.List;

/**
 * Scans a key range of a run, skipping sections and pages that hold no version of a range. It also skips pages of
 * shadowed entries after their first scan, so a read that passes any number of deleted values does not keep them.
 */
final class RunCursor extends PageCursor {
    private static final int MIN_READ_AHEAD_BYTES = 32 << 10;
    private static final int MAX_READ_AHEAD_BYTES = 8 << 20;

    /** Read-ahead is this multiple of the bytes scanned, so a long scan restarts a logarithmic number of times. */
    private static final int READ_AHEAD_FACTOR = 8;

    private final PinnedExtents extents;
    private final List<Section> sections;
    private final byte[] fromInclusive;
    private final byte[] toExclusive;
    private final VersionRange versions;
    private int sectionIndex;

    /** The lowest index in the current section of a page that has not been read. */
    private int nextPageIndex;

    private byte[] currentEndKey = ByteArrays.EMPTY;
    private long scannedBytes;

    /** Whether the scan of the current page began at its first live entry. */
    private boolean isScanningWholePage;

    RunCursor(PinnedExtents extents, SortedRun run, byte[] fromInclusive, byte[] toExclusive, VersionRange versions) {
        this.extents = extents;
        this.sections = run.sections;
        this.fromInclusive = fromInclusive;
        this.toExclusive = toExclusive;
        this.versions = versions;
        this.sectionIndex = run.findSectionIndex(fromInclusive);
    }

    /** Throws {@link CacheMissException} if a page is not in memory. The caller then calls {@link #readAhead}. */
    @Override
    boolean next() {
        if (super.next()) {
            if (compareKey(currentEndKey) < 0) {
                return true;
            }
        } else if (isScanningWholePage && !hasUnshadowedEntry) {
            sections.get(sectionIndex).shadowedPages.set(nextPageIndex - 1);
        }
        isScanningWholePage = false;
        for (; isInRange(sectionIndex); sectionIndex++, nextPageIndex = 0) {
            Section section = sections.get(sectionIndex);
            if (mayMatch(section) && openNextPage(section)) {
                return true;
            }
        }
        return false;
    }

    /** Starts loading the footers and pages that follow the current position. */
    void readAhead() {
        long remainingBytes = Math.min(MAX_READ_AHEAD_BYTES, MIN_READ_AHEAD_BYTES + READ_AHEAD_FACTOR * scannedBytes);
        for (int index = sectionIndex; remainingBytes > 0 && isInRange(index); index++) {
            Section section = sections.get(index);
            if (mayMatch(section)) {
                remainingBytes -= loadPages(section, index == sectionIndex ? nextPageIndex : 0, remainingBytes);
            }
        }
    }

    private boolean openNextPage(Section section) {
        byte[] footerBytes = extents.getOrLoadFooter(section);
        if (footerBytes == null) {
            throw new CacheMissException();
        }
        SectionFooter footer = new SectionFooter(footerBytes);
        byte[] startKey = ByteArrays.max(fromInclusive, section.startKey);
        currentEndKey = ByteArrays.min(toExclusive, section.endKey);
        int endPage = footer.findEndPage(currentEndKey);
        int startPage = footer.findPage(startKey);
        for (int pageIndex = Math.max(nextPageIndex, startPage); pageIndex < endPage; pageIndex++) {
            if (section.shadowedPages.get(pageIndex)) {
                extents.unpinExtent(section.getPageExtent(footer, pageIndex));
                scannedBytes += footer.getPageSize(pageIndex);
            } else if (mayMatch(footer, pageIndex)) {
                byte[] page = extents.getPage(section.getPageExtent(footer, pageIndex));
                if (page == null) {
                    throw new CacheMissException();
                }
                nextPageIndex = pageIndex + 1;
                scannedBytes += page.length;
                boolean hasEntry = seekKey(page, startKey) && compareKey(currentEndKey) < 0;
                hasUnshadowedEntry = false;
                isScanningWholePage =
                        hasEntry && (pageIndex > startPage || !ByteArrays.isLess(section.startKey, fromInclusive));
                return hasEntry;
            }
        }
        return false;
    }

    /** Returns the number of bytes of {@code section} that count toward the read-ahead size. */
    private long loadPages(Section section, int minPageIndex, long maxBytes) {
        byte[] footerBytes = extents.getOrLoadFooter(section);
        if (footerBytes == null) {
            // The scan may start near the end of its first section.
            return ByteArrays.isLess(section.startKey, fromInclusive) ? 0 : section.getLiveSize();
        }
        SectionFooter footer = new SectionFooter(footerBytes);
        int pageIndex = Math.max(minPageIndex, footer.findPage(ByteArrays.max(fromInclusive, section.startKey)));
        int endPage = footer.findEndPage(ByteArrays.min(toExclusive, section.endKey));
        List<Extent> pages = new ArrayList<>();
        long byteCount = 0;
        for (; pageIndex < endPage && byteCount < maxBytes; pageIndex++) {
            if (mayMatch(footer, pageIndex) && !section.shadowedPages.get(pageIndex)) {
                pages.add(section.getPageExtent(footer, pageIndex));
                byteCount += footer.getPageSize(pageIndex);
            }
        }
        extents.startLoad(section, pages, CachePartition.forScannedPage(section.family));
        return byteCount;
    }

    private boolean mayMatch(Section section) {
        return versions.overlaps(section.layout.getMinVersion(), section.layout.getMaxVersion());
    }

    private boolean mayMatch(SectionFooter footer, int pageIndex) {
        return versions.overlaps(footer.getMinVersion(pageIndex), footer.getMaxVersion(pageIndex));
    }

    private boolean isInRange(int index) {
        return index < sections.size() && ByteArrays.isLess(sections.get(index).startKey, toExclusive);
    }
}
