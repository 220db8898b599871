package io.varve.engine.index;

import io.varve.engine.store.Priority;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A section that a merge step reads. */
record MergeInput(Section section, SectionFooter footer) {
    static CompletableFuture<MergeInput> load(ExtentLoader loader, Section section) {
        return loader.loadFooter(section, Priority.BACKGROUND).thenApply(footer -> new MergeInput(section, footer));
    }

    /** Returns the end, at most {@code maxEndKey}, of a range from {@code startKey} with about {@code targetBytes}. */
    static byte[] selectEndKey(List<MergeInput> inputs, byte[] startKey, byte[] maxEndKey, int targetBytes) {
        NavigableMap<byte[], Integer> sizesByLastKey = new TreeMap<>(Arrays::compareUnsigned);
        long totalBytes = 0;
        for (MergeInput input : inputs) {
            SectionFooter footer = input.footer;
            int endPage = footer.findEndPage(ByteArrays.min(maxEndKey, input.section.endKey));
            for (int pageIndex = footer.findPage(ByteArrays.max(startKey, input.section.startKey));
                    pageIndex < endPage;
                    pageIndex++) {
                sizesByLastKey.merge(footer.copyLastKey(pageIndex), footer.getPageSize(pageIndex), Integer::sum);
                totalBytes += footer.getPageSize(pageIndex);
            }
        }
        long selectedBytes = 0;
        for (Map.Entry<byte[], Integer> page : sizesByLastKey.entrySet()) {
            selectedBytes += page.getValue();
            // A small remainder is included, because it would otherwise become a small file.
            if (selectedBytes >= targetBytes && totalBytes - selectedBytes >= targetBytes / 2) {
                return ByteArrays.min(maxEndKey, ByteArrays.getSuccessor(page.getKey()));
            }
        }
        return maxEndKey;
    }

    /** Returns the size of the pages that {@link #readEntries} reads from {@code inputs} for a key range. */
    static long countPageBytes(List<MergeInput> inputs, byte[] startKey, byte[] endKey) {
        return inputs.stream()
                .flatMap(input -> input
                        .section
                        .getPageExtents(
                                input.footer,
                                ByteArrays.max(startKey, input.section.startKey),
                                ByteArrays.min(endKey, input.section.endKey))
                        .stream())
                .mapToLong(Extent::size)
                .sum();
    }

    /** Returns a cursor, usable on any thread, over the entries in a key range. */
    CompletableFuture<EntryCursor> readEntries(ExtentLoader loader, byte[] stepStartKey, byte[] stepEndKey) {
        byte[] startKey = ByteArrays.max(stepStartKey, section.startKey);
        byte[] endKey = ByteArrays.min(stepEndKey, section.endKey);
        return loader.readExtents(section.getPageExtents(footer, startKey, endKey), Priority.BACKGROUND)
                .thenApply(pages -> new PageListCursor(pages.iterator(), startKey, endKey));
    }

    void markConsumed(byte[] stepEndKey) {
        section.consumedSize = footer.getPageOffset(footer.findPage(stepEndKey));
    }

    private static final class PageListCursor extends PageCursor {
        private final Iterator<byte[]> pages;
        private final byte[] startKey;
        private final byte[] endKey;

        PageListCursor(Iterator<byte[]> pages, byte[] startKey, byte[] endKey) {
            this.pages = pages;
            this.startKey = startKey;
            this.endKey = endKey;
        }

        @Override
        boolean next() {
            boolean hasEntry = super.next() || (pages.hasNext() && seekKey(pages.next(), startKey));
            return hasEntry && (pages.hasNext() || compareKey(endKey) < 0);
        }
    }
}
