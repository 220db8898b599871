package io.varve.engine.block;

import static com.google.common.base.Preconditions.checkState;
import static io.varve.engine.flow.ChunkPool.CHUNK_BYTES;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.varve.engine.flow.ChunkPool;
import io.varve.engine.flow.ChunkPool.Chunk;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.RecentBlocks;
import io.varve.engine.state.Decision;
import io.varve.engine.state.OpenPack;
import io.varve.protocol.ByteStrings;
import io.varve.storage.Checksums;
import io.varve.storage.ObjectBody;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The blocks of a pack that is not stored yet. They wait for seconds, so they are kept in direct memory, which no garbage collection
 * copies. Their segments share that memory, so sockets send both objects without another copy.
 */
final class PackBuffer {
    /** Joining smaller blocks for each write of their segment costs less than sending each as a separate buffer. */
    private static final int MIN_SHARED_BLOCK_BYTES = 16 << 10;

    private static final int INITIAL_BLOCK_CAPACITY = 16;

    final long position;
    final String name;
    int blockCount;
    int checksumSum;
    int byteCount;

    private final ChunkPool chunkPool;
    private final RecentBlocks recentBlocks;
    private final List<Chunk> chunks = new ArrayList<>();
    private int checksum;

    // By block. A map by database would cost each commit several cache misses.
    private int[] blockSizes = new int[INITIAL_BLOCK_CAPACITY];
    private int[] owners = new int[INITIAL_BLOCK_CAPACITY];
    private String[] databases = new String[INITIAL_BLOCK_CAPACITY];

    PackBuffer(OpenPack pack, MemoryPool memoryPool) {
        this.position = pack.position();
        this.name = pack.name();
        this.chunkPool = memoryPool.getChunkPool();
        this.recentBlocks = memoryPool.getRecentBlocks();
    }

    /** Copies the inline blocks of {@code decision}, and returns them. The caller must release each. */
    List<ObjectBody> addBlocks(Decision decision) {
        OpenPack expected = decision.getInlinePack();
        checkState(
                expected.position() == position && expected.byteCount() == byteCount,
                "The blocks were located in %s, but would join '%s' at offset %s",
                expected,
                name,
                byteCount);
        int owner = BlockOwners.computeOwner(decision.getInlineDatabase());
        List<ObjectBody> blocks = new ArrayList<>(decision.getInlineBlocks().size());
        decision.getInlineBlocks().forEach(block -> blocks.add(addBlock(decision.getInlineDatabase(), owner, block)));
        checksumSum += decision.getInlineChecksumSum();
        return blocks;
    }

    private ObjectBody addBlock(String database, int owner, Decision.InlineBlock block) {
        ByteString data = block.data();
        recordBlock(database, owner, data.size());
        checksum = Checksums.combineChecksums(checksum, block.checksum(), data.size());
        int startOffset = byteCount;
        for (int offset = 0; offset < data.size(); ) {
            if (byteCount % CHUNK_BYTES == 0) {
                chunks.add(chunkPool.acquireChunk());
            }
            ByteBuffer buffer = chunks.get(chunks.size() - 1).getBuffer();
            int length = Math.min(data.size() - offset, buffer.remaining());
            data.substring(offset, offset + length).copyTo(buffer);
            offset += length;
            byteCount += length;
        }
        if (data.size() < MIN_SHARED_BLOCK_BYTES) {
            return ObjectBody.of(ByteStrings.viewAsArray(data), block.checksum());
        }
        ObjectBody body = shareBytes(startOffset, block.checksum());
        recentBlocks.addBlock(new RecentBlocks.Key(database, block.contentHash(), data.size(), block.checksum()), body);
        return body;
    }

    private void recordBlock(String database, int owner, int size) {
        if (blockCount == blockSizes.length) {
            blockSizes = Arrays.copyOf(blockSizes, 2 * blockCount);
            owners = Arrays.copyOf(owners, 2 * blockCount);
            databases = Arrays.copyOf(databases, 2 * blockCount);
        }
        blockSizes[blockCount] = size;
        owners[blockCount] = owner;
        databases[blockCount++] = database;
    }

    List<Integer> getBlockSizes() {
        return Ints.asList(blockSizes).subList(0, blockCount);
    }

    List<Integer> getOwners() {
        return Ints.asList(owners).subList(0, blockCount);
    }

    Map<String, Integer> sumBytesByDatabase() {
        Map<String, Integer> bytesByDatabase = new HashMap<>();
        for (int index = 0; index < blockCount; index++) {
            bytesByDatabase.merge(databases[index], blockSizes[index], Integer::sum);
        }
        return bytesByDatabase;
    }

    /** Returns the bytes from {@code startOffset} on. They retain only their own chunks, so a stalled write cannot keep a whole pack. */
    private ObjectBody shareBytes(int startOffset, int rangeChecksum) {
        List<Chunk> sharedChunks = List.copyOf(chunks.subList(startOffset / CHUNK_BYTES, chunks.size()));
        List<ByteBuffer> parts = new ArrayList<>(sharedChunks.size());
        for (Chunk chunk : sharedChunks) {
            chunk.retain();
            parts.add(chunk.getBuffer().duplicate().flip().position(parts.isEmpty() ? startOffset % CHUNK_BYTES : 0));
        }
        return ObjectBody.of(parts, rangeChecksum, () -> sharedChunks.forEach(Chunk::release));
    }

    OpenPack describePack() {
        return new OpenPack(position, name, byteCount);
    }

    /** Returns the blocks, whose memory is reused once the result is released. No block may be added afterwards. */
    ObjectBody finishBody() {
        ObjectBody body = shareBytes(0, checksum);
        chunks.forEach(Chunk::release);
        chunks.clear();
        return body;
    }
}
