package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.protocol.v1.StoredRange;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The head of a block's stored form in which each section of the content is compressed and checksummed separately, so that a
 * reader can fetch only some. The head is a directory and the first section.
 * varve/format/table-format.md gives the layout.
 */
public final class SectionedFrame {
    /** Bounds the arrays that decoding needs. */
    public static final int MAX_CONTENT_BYTES = 4 << 20;

    private static final ByteString MAGIC = ByteString.copyFromUtf8("VSF1");
    private static final int HEADER_BYTES = 8;
    private static final int ENTRY_BYTES = 12;

    private final ByteString data;
    private final List<Section> sections = new ArrayList<>();

    /** Where a section lies in the content and in the frame. */
    public record Section(int contentOffset, int contentSize, int offset, int size, int checksum) {
        public int getContentEnd() {
            return contentOffset + contentSize;
        }

        public StoredRange toRange() {
            return StoredRange.newBuilder()
                    .setOffset(offset)
                    .setSize(size)
                    .setChecksum(checksum)
                    .build();
        }
    }

    /** The {@code bitmap} covers all rows, even if {@code values} has only some. */
    public record FlatSection(ByteBuffer bitmap, BufferValues values) {}

    /** {@code data} is a whole frame or its head. Throws {@link IllegalArgumentException} if the directory is invalid. */
    public SectionedFrame(ByteString data) {
        checkArgument(isSectioned(data) && data.size() >= HEADER_BYTES, "The data is not a sectioned frame");
        ByteBuffer input = data.asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
        int count = input.position(MAGIC.size()).getInt();
        checkArgument(count > 0 && count <= input.remaining() / ENTRY_BYTES, "The section count %s is invalid", count);
        int contentOffset = 0;
        int offset = HEADER_BYTES + count * ENTRY_BYTES;
        for (int index = 0; index < count; index++) {
            Section section = new Section(contentOffset, input.getInt(), offset, input.getInt(), input.getInt());
            RequestValidator.checkLimit("Section content size", section.contentSize, MAX_CONTENT_BYTES - contentOffset);
            RequestValidator.checkLimit("Section size", section.size, Integer.MAX_VALUE - offset);
            sections.add(section);
            contentOffset += section.contentSize;
            offset += section.size;
        }
        this.data = data;
    }

    public static boolean isSectioned(ByteString data) {
        return data.startsWith(MAGIC);
    }

    /** Returns the frame of {@code content}, which consists of the buffers of each of {@code sections}, in order. */
    public static byte[] encodeContent(byte[] content, List<List<BufferLayout>> sections) {
        ByteBuffer directory = ByteBuffer.allocate(HEADER_BYTES + sections.size() * ENTRY_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        directory.put(MAGIC.toByteArray()).putInt(sections.size());
        ByteString encoded = ByteString.EMPTY;
        int offset = 0;
        for (List<BufferLayout> buffers : sections) {
            int start = offset;
            ByteString section = ByteString.EMPTY;
            for (BufferLayout buffer : buffers) {
                section =
                        section.concat(BufferCodec.encodeBuffer(sliceContent(content, offset, buffer.size()), buffer));
                offset += buffer.size();
            }
            directory.putInt(offset - start).putInt(section.size()).putInt(ByteStrings.computeChecksum(section));
            encoded = encoded.concat(section);
        }
        checkArgument(offset == content.length, "sections has %s bytes; expected %s", offset, content.length);
        return UnsafeByteOperations.unsafeWrap(directory.array())
                .concat(encoded)
                .toByteArray();
    }

    public List<Section> getSections() {
        return Collections.unmodifiableList(sections);
    }

    public StoredRange getHeadRange() {
        int size = sections.get(0).offset + sections.get(0).size;
        return StoredRange.newBuilder()
                .setSize(size)
                .setChecksum(ByteStrings.computeChecksum(data.substring(0, size)))
                .build();
    }

    /** Writes the first section to the start of {@code content}. */
    public void decodeHead(byte[] content) {
        decodeOwnSection(sections.get(0), content);
    }

    /** Writes {@code section}, whose bytes are {@code stored}, to its offset in {@code content}. */
    public static void decodeSection(Section section, ByteString stored, byte[] content) {
        readSection(section, stored, input -> {
            ByteBuffer output = sliceContent(content, section.contentOffset, section.contentSize);
            while (output.hasRemaining()) {
                BufferCodec.decodeBuffer(input, output);
            }
            return Optional.empty();
        });
    }

    /**
     * Decodes the values at the ascending {@code indexes}, or all if that is null, of a {@code section} that consists of a {@code bitmap}
     * and {@code values}. The result is empty if the writer divided or encoded the section in another way.
     */
    public static Optional<FlatSection> decodeValues(
            Section section, ByteString stored, BufferLayout bitmap, BufferLayout values, int @Nullable [] indexes) {
        return readSection(
                section,
                stored,
                input -> Optional.ofNullable(BufferCodec.decodeBytes(input, bitmap))
                        .flatMap(bytes -> Optional.ofNullable(BufferCodec.decodeValues(input, values, indexes))
                                .map(decoded -> new FlatSection(bytes, decoded))));
    }

    private static <T> T readSection(Section section, ByteString stored, Function<ByteBuffer, T> reader) {
        checkArgument(
                ByteStrings.computeChecksum(stored) == section.checksum,
                "The section at offset %s does not match its checksum",
                section.offset);
        try {
            return reader.apply(ByteBuffer.wrap(stored.toByteArray()).order(ByteOrder.LITTLE_ENDIAN));
        } catch (RuntimeException e) {
            throw new IllegalArgumentException("The section at offset " + section.offset + " is malformed", e);
        }
    }

    /** Writes all {@code size} bytes of a whole frame's content. */
    void decodeContent(byte[] content, int size) {
        Section last = sections.get(sections.size() - 1);
        checkArgument(
                last.getContentEnd() == size && last.offset + last.size == data.size(),
                "The sections do not match the sizes of the block");
        sections.forEach(section -> decodeOwnSection(section, content));
    }

    private void decodeOwnSection(Section section, byte[] content) {
        decodeSection(section, data.substring(section.offset, section.offset + section.size), content);
    }

    private static ByteBuffer sliceContent(byte[] content, int offset, int size) {
        return ByteBuffer.wrap(content).slice(offset, size).order(ByteOrder.LITTLE_ENDIAN);
    }
}
