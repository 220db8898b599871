package io.varve.table;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.varve.protocol.SectionedFrame;
import io.varve.protocol.SectionedFrame.Section;
import io.varve.protocol.v1.StoredRange;
import io.varve.table.FetchedContent.StoredSection;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.arrow.vector.types.pojo.Field;

/**
 * Fetches the sections of one block that hold some stored columns: first its head, then the columns. For a selective filter it
 * fetches the filter's columns in between, and the others only if a row matches.
 */
final class ColumnFetch {
    private final BlockAccess access;
    private final SectionedFrame frame;
    private final List<Field> fields;

    private ColumnFetch(BlockAccess access, ByteString head) {
        this.access = access;
        frame = new SectionedFrame(head);
        byte[] messages = new byte[frame.getSections().get(0).contentSize()];
        frame.decodeHead(messages);
        fields = ArrowMessages.readSchema(ByteBuffer.wrap(messages)).getFields();
    }

    static CompletableFuture<FetchedContent> fetchColumns(
            BlockAccess access, StoredRange head, Set<String> storedNames, KeyMatcher filter) {
        return fetchHead(access, head).thenCompose(fetch -> fetch.fetchColumns(storedNames, filter));
    }

    static CompletableFuture<ColumnFetch> fetchHead(BlockAccess access, StoredRange head) {
        return access.fetchRanges(List.of(head))
                .thenCompose(data -> access.runComputation(() -> new ColumnFetch(access, data)));
    }

    /** Returns the most bytes that {@link #fetchColumns(Set, KeyMatcher)} fetches. */
    long countStoredBytes(Set<String> storedNames) {
        return countBytes(selectSections(storedNames::contains));
    }

    /** Returns the columns of a whole sectioned {@code frame}. */
    static FetchedContent splitFrame(BlockAccess access, ByteString frame) {
        ColumnFetch fetch = new ColumnFetch(access, frame);
        return FetchedContent.ofSections(
                fetch.frame,
                Maps.transformValues(
                        fetch.selectSections(name -> true),
                        section -> new StoredSection(
                                section, frame.substring(section.offset(), section.offset() + section.size()))));
    }

    CompletableFuture<FetchedContent> fetchColumns(Set<String> storedNames, KeyMatcher filter) {
        FetchedContent none = FetchedContent.ofSections(frame, Map.of());
        if (filter.isSelective()) {
            Set<String> filterNames = filter.listStoredNames().collect(Collectors.toSet());
            Map<String, Section> filterSections = selectSections(filterNames::contains);
            Map<String, Section> otherSections = selectSections(Sets.difference(storedNames, filterNames)::contains);
            // The further request must be able to save more than the filter's columns cost.
            if (countBytes(otherSections) > countBytes(filterSections)) {
                return fetchSections(none, filterSections)
                        .thenCompose(probe -> access.runComputation(() -> matchRows(probe, filter)))
                        .thenCompose(probe -> fetchSections(probe, probe.mayMatchFilter() ? otherSections : Map.of()));
            }
        }
        return fetchSections(none, selectSections(storedNames::contains));
    }

    /** Returns {@code fetched} with {@code sections} added. */
    private CompletableFuture<FetchedContent> fetchSections(FetchedContent fetched, Map<String, Section> sections) {
        if (sections.isEmpty()) {
            return CompletableFuture.completedFuture(fetched);
        }
        return access.fetchRanges(
                        sections.values().stream().map(Section::toRange).toList())
                .thenApply(data -> {
                    Map<String, StoredSection> parts = new HashMap<>(fetched.sections());
                    int offset = 0;
                    for (Map.Entry<String, Section> entry : sections.entrySet()) {
                        int end = offset + entry.getValue().size();
                        parts.put(entry.getKey(), new StoredSection(entry.getValue(), data.substring(offset, end)));
                        offset = end;
                    }
                    return FetchedContent.ofSections(frame, parts).withMatchingRows(fetched.matchingRows());
                });
    }

    private static FetchedContent matchRows(FetchedContent probe, KeyMatcher filter) {
        try (DecodedBlock block = new DecodedBlock(probe)) {
            return probe.withMatchingRows(filter.matchRows(block));
        }
    }

    /** The node has checked that the sections are those of {@link BlockSections}. The result is in their order. */
    private Map<String, Section> selectSections(Predicate<String> isSelected) {
        Map<String, Section> sections = new LinkedHashMap<>();
        for (int index = 0; index < fields.size(); index++) {
            if (isSelected.test(fields.get(index).getName())) {
                sections.put(fields.get(index).getName(), frame.getSections().get(index + 1));
            }
        }
        return sections;
    }

    private static long countBytes(Map<String, Section> sections) {
        return sections.values().stream().mapToLong(Section::size).sum();
    }
}
