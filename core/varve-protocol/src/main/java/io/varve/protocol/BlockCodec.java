package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.NewBlockOrBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Compresses, hashes and verifies block content. */
public final class BlockCodec {
    public static final int HASH_BYTES = 16;

    /** {@link #compressContent} as a compressor, whose frames need no verification. */
    public static final UnaryOperator<byte[]> DEFAULT_COMPRESSOR = BlockCodec::compressContent;

    private static final int COMPRESSION_LEVEL = 1;
    private static final int VERIFY_BUFFER_BYTES = 64 << 10;

    /**
     * zstd pins its arrays during a call. A garbage collection waits for that call, and every thread that allocates or calls
     * zstd waits for the collection. So larger content passes in chunks (journal/isolation.md).
     */
    private static final int MAX_SINGLE_CALL_BYTES = 4 << 20;

    private static final int CHUNK_BYTES = 256 << 10;

    private static final ThreadLocal<byte[]> VERIFY_BUFFER =
            ThreadLocal.withInitial(() -> new byte[VERIFY_BUFFER_BYTES]);

    // A pool bounds native memory, which thread-local contexts in short-lived threads would not. A thread always uses
    // the same slot, because a context whose tables are in another core's cache is much slower.
    private static final AtomicReferenceArray<@Nullable Context> IDLE_CONTEXTS =
            new AtomicReferenceArray<>(4 * Runtime.getRuntime().availableProcessors());

    private BlockCodec() {}

    /** Returns a block with the compressed form, hash, size and checksum of {@code content}. */
    public static NewBlock.Builder compressBlock(byte[] content) {
        return addChecksum(describeFrame(content, compressContent(content)));
    }

    /**
     * {@code compressor} returns a zstd frame or a {@link SectionedFrame}. Only a zstd frame that decompresses to {@code content}
     * gets a checksum. A node verifies every other frame, and reports why it is invalid.
     */
    public static NewBlock.Builder compressBlock(byte[] content, UnaryOperator<byte[]> compressor) {
        if (compressor == DEFAULT_COMPRESSOR) {
            return compressBlock(content);
        }
        NewBlock.Builder block = describeFrame(content, compressor.apply(content));
        return isValidRawBlock(block) ? addChecksum(block) : block;
    }

    /** Returns whether the data of {@code block} is a zstd frame that matches its hash and size. */
    public static boolean isValidRawBlock(NewBlockOrBuilder block) {
        if (SectionedFrame.isSectioned(block.getData())) {
            return false;
        }
        try {
            verifyContent("The block", block.getData(), block.getUncompressedSize(), block.getContentHash());
            return true;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    /** Returns whether the headers describe exactly one zstd frame with {@code size} bytes of content. It decompresses nothing. */
    public static boolean hasValidHeaders(ByteString frame, int size) {
        if (frame.isEmpty() || SectionedFrame.isSectioned(frame)) {
            return false;
        }
        ByteBuffer bytes = ByteStrings.viewAsArray(frame);
        try {
            return Zstd.findFrameCompressedSize(bytes.array(), bytes.arrayOffset(), bytes.limit()) == bytes.limit()
                    && Zstd.getFrameContentSize(bytes.array(), bytes.arrayOffset(), bytes.limit()) == size;
        } catch (ZstdException e) {
            return false;
        }
    }

    private static NewBlock.Builder describeFrame(byte[] content, byte[] frame) {
        return NewBlock.newBuilder()
                .setData(UnsafeByteOperations.unsafeWrap(frame))
                .setContentHash(hashContent(content))
                .setUncompressedSize(content.length);
    }

    private static NewBlock.Builder addChecksum(NewBlock.Builder block) {
        return block.setDataChecksum(ByteStrings.computeChecksum(block.getData()));
    }

    /** Returns one zstd frame. */
    public static byte[] compressContent(byte[] content) {
        return content.length > MAX_SINGLE_CALL_BYTES
                ? compressInChunks(content)
                : compressBytes(content, 0, content.length);
    }

    static byte[] compressBytes(byte[] bytes, int offset, int size) {
        return useContext(context -> context.compressBytes(bytes, offset, size));
    }

    /** Returns the number of bytes that it wrote to the start of {@code output}. */
    static int decompressBytes(ByteBuffer frame, ByteBuffer output) {
        return useContext(context -> context.decompressor.decompressByteArray(
                output.array(),
                output.arrayOffset(),
                output.limit(),
                frame.array(),
                frame.arrayOffset(),
                frame.limit()));
    }

    /** Returns the uncompressed bytes, or throws {@link IllegalArgumentException} unless they match the hash. */
    public static byte[] decompressBlock(BlockContent stored) {
        BlockDescriptor block = stored.getBlock();
        return decompressContent(
                "Block " + block.getId(), stored.getData(), block.getUncompressedSize(), block.getContentHash());
    }

    /** Like {@link #decompressBlock(BlockContent)}, but writes to the start of {@code target}. */
    public static void decompressBlock(BlockContent stored, byte[] target) {
        BlockDescriptor block = stored.getBlock();
        decompressFrame(
                "Block " + block.getId(),
                stored.getData(),
                block.getUncompressedSize(),
                block.getContentHash(),
                target);
    }

    /** Like {@link #decompressBlock(BlockContent)}. {@code subject} starts the error message. */
    public static byte[] decompressContent(String subject, ByteString frame, int size, ByteString contentHash) {
        checkArgument(
                size >= 0 && size <= Limits.MAX_UNCOMPRESSED_BLOCK_BYTES,
                "%s has the invalid uncompressed size %s",
                subject,
                size);
        byte[] content = new byte[size];
        decompressFrame(subject, frame, size, contentHash, content);
        return content;
    }

    /** Like {@link #decompressContent}, but keeps at most {@link #MAX_SINGLE_CALL_BYTES} of the content in memory. */
    public static void verifyContent(String subject, ByteString frame, int size, ByteString contentHash) {
        if (size <= VERIFY_BUFFER_BYTES) {
            decompressFrame(subject, frame, size, contentHash, VERIFY_BUFFER.get());
            return;
        }
        if (size <= MAX_SINGLE_CALL_BYTES) {
            // A stream would copy the frame and the content, and hash them at half the speed.
            byte[] content = BufferPool.acquireBuffer(size);
            decompressFrame(subject, frame, size, contentHash, content);
            BufferPool.releaseBuffer(content);
            return;
        }
        HashStream128 hash = Hashing.xxh3_128().hashStream();
        byte[] buffer = VERIFY_BUFFER.get();
        long actualSize = 0;
        try (InputStream content = new ZstdInputStreamNoFinalizer(frame.newInput(), RecyclingBufferPool.INSTANCE)) {
            for (int count = content.read(buffer); count >= 0 && actualSize <= size; count = content.read(buffer)) {
                hash.putBytes(buffer, 0, count);
                actualSize += count;
            }
        } catch (IOException e) {
            throw new IllegalArgumentException(subject + " is not a zstd frame of " + size + " bytes", e);
        }
        checkArgument(
                actualSize == size && encodeHash(hash.get()).equals(contentHash),
                "%s does not match its content hash and size",
                subject);
    }

    /** Like {@link #decompressContent}, but writes to the start of {@code target}. */
    public static void decompressFrame(
            String subject, ByteString frame, int size, ByteString contentHash, byte[] target) {
        int actualSize = size;
        if (SectionedFrame.isSectioned(frame)) {
            new SectionedFrame(frame).decodeContent(target, size);
        } else {
            try {
                actualSize = size > MAX_SINGLE_CALL_BYTES
                        ? decompressInChunks(frame, target, size)
                        : decompressBytes(ByteStrings.viewAsArray(frame), ByteBuffer.wrap(target, 0, size));
            } catch (ZstdException | IOException e) {
                throw new IllegalArgumentException(subject + " is not a zstd frame of " + size + " bytes", e);
            }
        }
        checkArgument(
                actualSize == size
                        && encodeHash(Hashing.xxh3_128().hashBytesTo128Bits(target, 0, size))
                                .equals(contentHash),
                "%s does not match its content hash and size",
                subject);
    }

    /** Returns the XXH3-128 hash of {@code content}. */
    public static ByteString hashContent(byte[] content) {
        return encodeHash(Hashing.xxh3_128().hashBytesTo128Bits(content));
    }

    /** Returns the digest of a sequence of blocks after appending {@code blocks}. An empty sequence has an empty digest. */
    public static ByteString extendDigest(ByteString digest, List<NewBlock> blocks) {
        ByteString extended = digest;
        for (NewBlock block : blocks) {
            extended = extended.isEmpty()
                    ? block.getContentHash()
                    : hashContent(extended.concat(block.getContentHash()).toByteArray());
        }
        return extended;
    }

    /** Like {@link #extendDigest}, for the metadata of the blocks. An empty sequence has the digest zero. */
    public static long extendMetadataDigest(long digest, List<NewBlock> blocks) {
        long extended = digest;
        for (NewBlock block : blocks) {
            extended = 31 * extended
                    + Hashing.xxh3_64().hashBytesToLong(block.getMetadata().toByteArray());
        }
        return extended;
    }

    /** Returns the big-endian bytes of {@code hash}. */
    public static ByteString encodeHash(HashValue128 hash) {
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(HASH_BYTES)
                .putLong(hash.getMostSignificantBits())
                .putLong(hash.getLeastSignificantBits())
                .array());
    }

    /** In Spark, this class runs on Spark's older zstd library, which streams only direct buffers. */
    private static byte[] compressInChunks(byte[] content) {
        ByteBuffer input = ByteBuffer.allocateDirect(CHUNK_BYTES);
        ByteBuffer output = ByteBuffer.allocateDirect(CHUNK_BYTES);
        ByteBuffer frame = ByteBuffer.allocate(Math.toIntExact(Zstd.compressBound(content.length)));
        try (ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL)) {
            compressor.setPledgedSrcSize(content.length);
            for (int offset = 0; offset < content.length; offset += CHUNK_BYTES) {
                input.clear()
                        .put(content, offset, Math.min(CHUNK_BYTES, content.length - offset))
                        .flip();
                while (input.hasRemaining()) {
                    compressor.compressDirectByteBufferStream(output.clear(), input, EndDirective.CONTINUE);
                    frame.put(output.flip());
                }
            }
            boolean isComplete;
            do {
                isComplete = compressor.compressDirectByteBufferStream(output.clear(), input, EndDirective.END);
                frame.put(output.flip());
            } while (!isComplete);
        }
        return Arrays.copyOf(frame.array(), frame.position());
    }

    /** Returns the number of bytes that it wrote, or -1 if {@code frames} have more than {@code size}. */
    private static int decompressInChunks(ByteString frames, byte[] target, int size) throws IOException {
        // A single call accepts any window size.
        try (InputStream content = new ZstdInputStreamNoFinalizer(frames.newInput(), RecyclingBufferPool.INSTANCE)
                .setLongMax(Zstd.windowLogMax())) {
            int offset = 0;
            while (offset < size) {
                int count = content.read(target, offset, Math.min(CHUNK_BYTES, size - offset));
                if (count < 0) {
                    return offset;
                }
                offset += count;
            }
            return content.read() < 0 ? size : -1;
        }
    }

    private static <T> T useContext(Function<Context, T> operation) {
        int slot = (int) (Thread.currentThread().getId() % IDLE_CONTEXTS.length());
        Context idleContext = IDLE_CONTEXTS.getAndSet(slot, null);
        Context context = idleContext == null ? new Context() : idleContext;
        try {
            return operation.apply(context);
        } finally {
            if (!IDLE_CONTEXTS.compareAndSet(slot, null, context)) {
                context.compressor.close();
                context.decompressor.close();
            }
        }
    }

    /** The zstd contexts, and an output buffer, which saves allocating one for each small block. */
    private static final class Context {
        private static final int MAX_BUFFERED_CONTENT_BYTES = 64 << 10;

        final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
        final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
        private final byte[] output = new byte[(int) Zstd.compressBound(MAX_BUFFERED_CONTENT_BYTES)];

        byte[] compressBytes(byte[] bytes, int offset, int size) {
            boolean isLarge = size > MAX_BUFFERED_CONTENT_BYTES;
            byte[] buffer = isLarge ? BufferPool.acquireBuffer(Math.toIntExact(Zstd.compressBound(size))) : output;
            byte[] compressed =
                    Arrays.copyOf(buffer, compressor.compressByteArray(buffer, 0, buffer.length, bytes, offset, size));
            if (isLarge) {
                BufferPool.releaseBuffer(buffer);
            }
            return compressed;
        }
    }
}
