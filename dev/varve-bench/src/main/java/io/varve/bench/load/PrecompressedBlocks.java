package io.varve.bench.load;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.varve.protocol.BlockCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Makes unique blocks and their zstd frames without compressing during the run. Thread-safe.
 *
 * <p>A block is one of a few templates with its own header, so its content and hash are new. Its frame (RFC 8878) has that
 * header as a raw zstd block, followed by the template's compressed zstd blocks. Those refer only to each other, so they stay
 * valid after any prefix.
 */
final class PrecompressedBlocks {
    /** Stored sizes are rounded to the smallest one times a power of this factor. */
    private static final double SIZE_STEP_FACTOR = 1.09;

    /** The stored bytes of the templates of one size, unless a single one is larger. */
    private static final int TEMPLATE_BYTES_PER_SIZE = 1 << 20;

    private static final int MAGIC_BYTES = 4;
    private static final int SINGLE_SEGMENT_FLAG = 0x20;
    private static final int CHECKSUM_AND_DICTIONARY_FLAGS = 0x07;
    private static final int FOUR_BYTE_SIZE_FLAG = 0x80;
    private static final int BLOCK_HEADER_BYTES = 3;

    private record Template(int index, int storedBytes) {}

    private final BlockGenerator generator;
    private final IntSummaryStatistics sizes;

    /** The frame of each template without its header. */
    private final Map<Template, byte[]> frames;

    /** Compresses the templates that the commits of {@code log} need. */
    PrecompressedBlocks(BlockGenerator generator, OperationLog log) {
        this.generator = generator;
        sizes = log.stream()
                .filter(LoggedOperation::isCommit)
                .mapToInt(LoggedOperation::getNominalBytes)
                .summaryStatistics();
        frames = log.stream()
                .filter(LoggedOperation::isCommit)
                .map(this::selectTemplate)
                .distinct()
                .collect(Collectors.toMap(Function.identity(), this::compressTemplate));
    }

    byte[] createBlock(LoggedOperation commit) {
        Template template = selectTemplate(commit);
        byte[] block = generator.createBlock(template.index(), template.storedBytes());
        generator.writeHeader(block, commit.getIndex());
        return block;
    }

    /** {@code block} is the result of {@link #createBlock} for {@code commit}. */
    byte[] createFrame(LoggedOperation commit, byte[] block) {
        byte[] source = requireNonNull(frames.get(selectTemplate(commit)));
        int descriptor = Byte.toUnsignedInt(source[MAGIC_BYTES]);
        checkState(
                (descriptor & CHECKSUM_AND_DICTIONARY_FLAGS) == 0,
                "The zstd frame descriptor is %s; expected no checksum and no dictionary",
                descriptor);
        // Only a frame of several segments has a window descriptor, and only it may omit the content size.
        int windowBytes = (descriptor & SINGLE_SEGMENT_FLAG) == 0 ? 1 : 0;
        int sizeBytes = descriptor >> 6 == 0 ? 1 - windowBytes : 1 << (descriptor >> 6);
        int sizeOffset = MAGIC_BYTES + 1 + windowBytes;
        int compressedBytes = source.length - sizeOffset - sizeBytes;
        int headerBytes = generator.getHeaderBytes();
        return ByteBuffer.allocate(sizeOffset + Integer.BYTES + BLOCK_HEADER_BYTES + headerBytes + compressedBytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(source, 0, sizeOffset)
                .put(MAGIC_BYTES, (byte) (FOUR_BYTE_SIZE_FLAG | (descriptor & SINGLE_SEGMENT_FLAG)))
                .putInt(block.length)
                // The low three bits are zero: a raw block that is not the last one.
                .putShort((short) (headerBytes << 3))
                .put((byte) 0)
                .put(block, 0, headerBytes)
                .put(source, sizeOffset + sizeBytes, compressedBytes)
                .array();
    }

    private Template selectTemplate(LoggedOperation commit) {
        double step =
                Math.rint(Math.log((double) commit.getNominalBytes() / sizes.getMin()) / Math.log(SIZE_STEP_FACTOR));
        int storedBytes = (int) Math.min(sizes.getMax(), sizes.getMin() * Math.pow(SIZE_STEP_FACTOR, step));
        return new Template(commit.getIndex() % Math.max(1, TEMPLATE_BYTES_PER_SIZE / storedBytes), storedBytes);
    }

    private byte[] compressTemplate(Template template) {
        byte[] block = generator.createBlock(template.index(), template.storedBytes());
        return BlockCodec.compressContent(Arrays.copyOfRange(block, generator.getHeaderBytes(), block.length));
    }
}
