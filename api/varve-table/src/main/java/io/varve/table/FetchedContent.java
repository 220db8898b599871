package io.varve.table;

import com.google.protobuf.ByteString;
import io.varve.protocol.SectionedFrame;
import io.varve.protocol.SectionedFrame.Section;
import java.util.BitSet;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The fetched bytes of a block, which are still compressed.
 *
 * @param size of the uncompressed content
 * @param decompressor writes the content to an array, except for the columns of a sectioned frame
 * @param sections the fetched columns of a sectioned frame, by stored name
 * @param matchingRows the stored rows that may match the scan's filter, or null if the fetch did not test them. If it is empty, only the
 *     filter's columns were fetched
 */
record FetchedContent(
        int size,
        Consumer<byte[]> decompressor,
        Map<String, StoredSection> sections,
        @Nullable BitSet matchingRows) {
    record StoredSection(Section section, ByteString data) {}

    static FetchedContent ofWholeBlock(int size, Consumer<byte[]> decompressor) {
        return new FetchedContent(size, decompressor, Map.of(), null);
    }

    static FetchedContent ofSections(SectionedFrame frame, Map<String, StoredSection> sections) {
        // The last section is the end-of-stream marker.
        int size = frame.getSections().get(frame.getSections().size() - 1).contentOffset();
        return new FetchedContent(size, frame::decodeHead, sections, null);
    }

    FetchedContent withMatchingRows(@Nullable BitSet rows) {
        return new FetchedContent(size, decompressor, sections, rows);
    }

    boolean mayMatchFilter() {
        return matchingRows == null || !matchingRows.isEmpty();
    }
}
