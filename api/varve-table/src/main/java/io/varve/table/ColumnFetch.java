package io.varve.table;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.varve.protocol.BufferPool;
import io.varve.protocol.SectionedFrame;
import io.varve.protocol.SectionedFrame.Section;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.StoredRange;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.Field;

/**
 * Fetches the sections of one block that hold some stored columns: first its head, then the columns. For a selective filter it
 * fetches the filter's columns in between, and the others only if a row matches.
 */
final class ColumnFetch {
    private final BlockAccess access;
    private final SectionedFrame frame;
    private final List<Field> fields;

    /** Fetched bytes that are still compressed. */
    interface FetchedContent {
        /** Returns the size of the content, in which the buffers of other columns may be left unwritten. */
        int decompressInto(byte[] content);

        /** Returns false if no row matches the filter. The content then has only the filter's columns. */
        default boolean mayMatchFilter() {
            return true;
        }
    }

    private record FetchedSections(SectionedFrame frame, Map<Section, ByteString> sections, boolean mayMatchFilter)
            implements FetchedContent {
        @Override
        public int decompressInto(byte[] content) {
            frame.decodeHead(content);
            sections.forEach((section, data) -> {
                WorkMeter.recordWork(section.contentSize());
                SectionedFrame.decodeSection(section, data, content);
            });
            return frame.getSections().get(frame.getSections().size() - 1).contentOffset();
        }
    }

    private ColumnFetch(BlockAccess access, ByteString head) {
        this.access = access;
        frame = new SectionedFrame(head);
        byte[] messages = new byte[frame.getSections().get(0).contentSize()];
        frame.decodeHead(messages);
        fields = ArrowMessages.readSchema(ByteBuffer.wrap(messages)).getFields();
    }

    static CompletableFuture<FetchedContent> fetchColumns(
            BlockAccess access, StoredRange head, Set<String> storedNames, KeyMatcher filter) {
        return access.fetchRanges(List.of(head))
                .thenCompose(data -> access.runComputation(() -> new ColumnFetch(access, data)))
                .thenCompose(fetch -> fetch.fetchColumns(storedNames, filter));
    }

    private CompletableFuture<FetchedContent> fetchColumns(Set<String> storedNames, KeyMatcher filter) {
        List<Section> sections = selectSections(storedNames::contains);
        FetchedSections none = new FetchedSections(frame, Map.of(), true);
        if (filter.isSelective()) {
            Set<String> filterNames = filter.listStoredNames().collect(Collectors.toSet());
            List<Section> filterSections = selectSections(filterNames::contains);
            List<Section> otherSections = selectSections(Sets.difference(storedNames, filterNames)::contains);
            // The further request must be able to save more than the filter's columns cost.
            if (countBytes(otherSections) > countBytes(filterSections)) {
                return fetchSections(none, filterSections)
                        .thenCompose(probe -> access.runComputation(() -> hasMatchingRow(probe, filter))
                                .thenCompose(hasMatch -> hasMatch
                                        ? fetchSections(probe, otherSections)
                                        : CompletableFuture.completedFuture(
                                                new FetchedSections(frame, probe.sections(), false))))
                        .thenApply(content -> content);
            }
        }
        return fetchSections(none, sections).thenApply(content -> content);
    }

    /** Returns {@code fetched} with {@code sections} added. */
    private CompletableFuture<FetchedSections> fetchSections(FetchedSections fetched, List<Section> sections) {
        if (sections.isEmpty()) {
            return CompletableFuture.completedFuture(fetched);
        }
        return access.fetchRanges(Lists.transform(sections, Section::toRange)).thenApply(data -> {
            Map<Section, ByteString> parts = new HashMap<>(fetched.sections());
            int offset = 0;
            for (Section section : sections) {
                parts.put(section, data.substring(offset, offset + section.size()));
                offset += section.size();
            }
            return new FetchedSections(frame, parts, true);
        });
    }

    private boolean hasMatchingRow(FetchedSections probe, KeyMatcher filter) {
        int size = frame.getSections().get(frame.getSections().size() - 1).getContentEnd();
        WorkMeter.reserveTemporaryBytes(size);
        byte[] content = BufferPool.acquireBuffer(size);
        boolean hasMatch = !filter.matchRows(ArrowBlock.parseContent(content, probe.decompressInto(content)))
                .isEmpty();
        BufferPool.releaseBuffer(content);
        return hasMatch;
    }

    /** The node has checked that the sections are those of {@link BlockSections}. */
    private List<Section> selectSections(Predicate<String> isSelected) {
        return IntStream.range(0, fields.size())
                .filter(index -> isSelected.test(fields.get(index).getName()))
                .mapToObj(index -> frame.getSections().get(index + 1))
                .toList();
    }

    private static long countBytes(List<Section> sections) {
        return sections.stream().mapToLong(Section::size).sum();
    }
}
