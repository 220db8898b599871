package io.varve.engine.block;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.varve.engine.state.Decision;
import io.varve.engine.state.OpenPack;
import io.varve.storage.ObjectBody;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** The blocks of a pack that is not stored yet. They wait for seconds, so they are kept where no garbage collection copies them. */
final class PackBuffer {
    private static final int CHUNK_BYTES = 32 << 10;
    private static final int MAX_FREE_CHUNK_COUNT = 4096;
    private static final Queue<ByteBuffer> FREE_CHUNKS = new ArrayBlockingQueue<>(MAX_FREE_CHUNK_COUNT);

    final long position;
    final String name;
    final List<Integer> blockSizes = new ArrayList<>();
    final List<Integer> owners = new ArrayList<>();
    final Map<String, Integer> bytesByDatabase = new HashMap<>();
    int checksumSum;
    int byteCount;

    private final List<ByteBuffer> chunks = new ArrayList<>();

    PackBuffer(OpenPack pack) {
        this.position = pack.position();
        this.name = pack.name();
    }

    /** Copies the inline blocks of {@code decision}, and returns their size. */
    int addBlocks(Decision decision) {
        OpenPack expected = decision.getInlinePack();
        checkState(
                expected.position() == position && expected.byteCount() == byteCount,
                "The blocks were located in %s, but would join '%s' at offset %s",
                expected,
                name,
                byteCount);
        int owner = BlockOwners.computeOwner(decision.getInlineDatabase());
        decision.getInlineBlocks().forEach(block -> addBlock(owner, block));
        checksumSum += decision.getInlineChecksumSum();
        int addedBytes = byteCount - expected.byteCount();
        bytesByDatabase.merge(decision.getInlineDatabase(), addedBytes, Integer::sum);
        return addedBytes;
    }

    private void addBlock(int owner, ByteString block) {
        owners.add(owner);
        blockSizes.add(block.size());
        for (int offset = 0; offset < block.size(); ) {
            if (byteCount % CHUNK_BYTES == 0) {
                ByteBuffer free = FREE_CHUNKS.poll();
                chunks.add(free == null ? ByteBuffer.allocateDirect(CHUNK_BYTES) : free);
            }
            ByteBuffer chunk = chunks.get(chunks.size() - 1);
            int length = Math.min(block.size() - offset, chunk.remaining());
            block.substring(offset, offset + length).copyTo(chunk);
            offset += length;
            byteCount += length;
        }
    }

    OpenPack describePack() {
        return new OpenPack(position, name, byteCount);
    }

    /** Returns the blocks, whose memory is reused once the result is released. No block may be added afterwards. */
    ObjectBody finishBody() {
        chunks.forEach(ByteBuffer::flip);
        return ObjectBody.of(chunks, () -> chunks.forEach(chunk -> FREE_CHUNKS.offer(chunk.clear())));
    }
}
