package io.varve.table;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.client.BlockInfo;
import io.varve.client.InvalidRequestException;
import io.varve.client.RejectedException;
import io.varve.client.Snapshot;
import io.varve.protocol.SectionedFrame;
import io.varve.protocol.SectionedFrame.Section;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.Field;

/** Fetches one block, or only the sections of it that hold some stored columns. */
record ColumnFetch(Snapshot snapshot, String table, BlockInfo block) {
    ColumnFetch {
        // The reader that waits for the result may occupy the last thread of the client's callback executor.
        snapshot = snapshot.withCallbackExecutor(Runnable::run);
    }

    /** Fetched bytes that are still compressed. */
    interface FetchedContent {
        /** Returns the size of the content, in which the buffers of other columns may be left unwritten. */
        int decompressInto(byte[] content);
    }

    CompletableFuture<FetchedContent> fetchBlock() {
        return snapshot.fetchBlockAsync(table, block).thenApply(stored -> content -> {
            try {
                stored.decompressInto(content);
                return block.getUncompressedSize();
            } catch (RejectedException e) {
                // The node has verified the stored bytes, so the block was already invalid when it was committed.
                throw new IllegalArgumentException(e.getMessage(), e);
            }
        });
    }

    /** Reads the whole block if a range does not match its checksum, because only that tells whether the object is corrupt. */
    CompletableFuture<FetchedContent> fetchColumns(Set<String> storedNames) {
        return block.getHeadRange()
                .map(head -> snapshot.fetchRangesAsync(table, block, List.of(head))
                        .thenComposeAsync(
                                data -> fetchSections(new SectionedFrame(data), storedNames), ForkJoinPool.commonPool())
                        .exceptionallyCompose(error -> error.getCause() instanceof InvalidRequestException
                                ? fetchBlock()
                                : CompletableFuture.failedFuture(error)))
                .orElseGet(this::fetchBlock);
    }

    private CompletableFuture<FetchedContent> fetchSections(SectionedFrame frame, Set<String> storedNames) {
        List<Section> sections = selectSections(frame, storedNames);
        CompletableFuture<ByteString> read = sections.isEmpty()
                ? CompletableFuture.completedFuture(ByteString.EMPTY)
                : snapshot.fetchRangesAsync(table, block, Lists.transform(sections, Section::toRange));
        return read.thenApply(data -> content -> {
            frame.decodeHead(content);
            int offset = 0;
            for (Section section : sections) {
                SectionedFrame.decodeSection(section, data.substring(offset, offset + section.size()), content);
                offset += section.size();
            }
            return frame.getSections().get(frame.getSections().size() - 1).contentOffset();
        });
    }

    /** The node has checked that the sections are those of {@link BlockSections}. */
    private static List<Section> selectSections(SectionedFrame frame, Set<String> storedNames) {
        byte[] messages = new byte[frame.getSections().get(0).contentSize()];
        frame.decodeHead(messages);
        List<Field> fields = ArrowMessages.readSchema(ByteBuffer.wrap(messages)).getFields();
        return IntStream.range(0, fields.size())
                .filter(index -> storedNames.contains(fields.get(index).getName()))
                .mapToObj(index -> frame.getSections().get(index + 1))
                .toList();
    }
}
