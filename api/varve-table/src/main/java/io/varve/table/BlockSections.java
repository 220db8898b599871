package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.BufferLayout;
import io.varve.protocol.Limits;
import io.varve.protocol.SectionedFrame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.types.pojo.ArrowType;

/** Divides a block into the sections of a {@link SectionedFrame}: the Arrow messages, each column, and the end marker. */
final class BlockSections {
    /** Smaller columns gain less from their encodings than their headers cost. */
    private static final int MIN_MEAN_COLUMN_BYTES = 1024;

    /** A smaller block is read whole and soon compacted, and sections take several times as long to encode. */
    private static final int MIN_CONTENT_BYTES = 32 << 10;

    private BlockSections() {}

    /** Returns the stored form of {@code content}, which {@link EncodedBlock} wrote. */
    static byte[] compressContent(byte[] content) {
        if (content.length < MIN_CONTENT_BYTES) {
            return BlockCodec.compressContent(content);
        }
        ArrowBlock block = ArrowBlock.parseContent(content, content.length);
        int columnCount = block.getColumns().size();
        if (content.length >= MIN_MEAN_COLUMN_BYTES * columnCount
                && content.length <= SectionedFrame.MAX_CONTENT_BYTES) {
            byte[] frame = SectionedFrame.encodeContent(content, describeSections(block, content.length));
            if (frame.length <= Limits.MAX_STORED_BLOCK_BYTES) {
                return frame;
            }
        }
        return BlockCodec.compressContent(content);
    }

    /** Throws {@link IllegalArgumentException} unless {@code frame} divides {@code block} by columns. */
    static void checkSections(SectionedFrame frame, ArrowBlock block) {
        List<Integer> offsets = frame.getSections().stream()
                .skip(1)
                .map(SectionedFrame.Section::contentOffset)
                .toList();
        checkArgument(
                offsets.equals(block.getColumnOffsets()), "the sections of its frame do not start at its columns");
    }

    /**
     * Returns the layouts of the bitmap and the values of a flat {@code array}, if its buffers are where those would put them in a section
     * that starts at {@code contentOffset}. Otherwise it returns none.
     */
    static List<BufferLayout> describeFlatColumn(ArrowArray array, int contentOffset) {
        if (!array.children().isEmpty() || array.buffers().size() < 2) {
            return List.of();
        }
        int offset = contentOffset;
        for (ByteBuffer buffer : array.buffers()) {
            if (buffer.arrayOffset() != offset) {
                return List.of();
            }
            offset += padSize(buffer.limit());
        }
        List<BufferLayout> layouts = new ArrayList<>();
        addLayouts(array, layouts);
        boolean hasSpareOffsets = array.isVariableWidth()
                && padSize(array.buffers().get(1).limit()) != padSize(Integer.BYTES * (array.length() + 1));
        return layouts.size() == 2 && layouts.get(1).width() != BufferLayout.OPAQUE && !hasSpareOffsets
                ? layouts
                : List.of();
    }

    private static List<List<BufferLayout>> describeSections(ArrowBlock block, int contentSize) {
        List<Integer> offsets = block.getColumnOffsets();
        List<List<BufferLayout>> sections = new ArrayList<>();
        sections.add(List.of(describeBytes(offsets.get(0))));
        for (ArrowArray column : block.getColumns().values()) {
            List<BufferLayout> layouts = new ArrayList<>();
            addLayouts(column, layouts);
            sections.add(layouts);
        }
        sections.add(List.of(describeBytes(contentSize - offsets.get(offsets.size() - 1))));
        return sections;
    }

    private static void addLayouts(ArrowArray array, List<BufferLayout> layouts) {
        List<ByteBuffer> buffers = array.buffers();
        if (array.length() == 0 || buffers.size() == 1 || array.getType() instanceof ArrowType.Bool) {
            buffers.stream()
                    .filter(ByteBuffer::hasRemaining)
                    .forEach(buffer -> layouts.add(describeBytes(buffer.limit())));
        } else {
            layouts.add(describeBytes(buffers.get(0).limit()));
            layouts.add(describeValues(array, padSize(buffers.get(1).limit())));
        }
        array.children().forEach(child -> addLayouts(child, layouts));
    }

    private static BufferLayout describeValues(ArrowArray array, int size) {
        if (array.isVariableWidth()) {
            return new BufferLayout(size + padSize(array.getValues().limit()), BufferLayout.STRINGS, array.length());
        }
        return array.children().isEmpty()
                ? new BufferLayout(size, ArrowTypes.getBitWidth(array.getType()) / 8, array.length())
                : new BufferLayout(size, Integer.BYTES, array.length() + 1);
    }

    private static BufferLayout describeBytes(int size) {
        return new BufferLayout(padSize(size), BufferLayout.OPAQUE, size);
    }

    private static int padSize(int size) {
        return (size + 7) & -8;
    }
}
