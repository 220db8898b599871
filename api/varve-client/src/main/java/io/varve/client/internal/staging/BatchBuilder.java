package io.varve.client.internal.staging;

import com.google.protobuf.ByteString;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.Batch;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.TableChange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The uncompressed blocks of one batch. */
public final class BatchBuilder {
    /** A batch ends with the block that reaches this size, so blocks of 4 MB travel alone. */
    private static final int TARGET_BYTES = 3 << 20;

    /** Block metadata passes through the log, where large records delay the shard's commits. */
    private static final int TARGET_METADATA_BYTES = 128 << 10;

    /** One block, whose array no one else changes. */
    @SuppressWarnings("ArrayRecordComponent")
    public record RawBlock(String table, byte[] content, ByteString metadata, UnaryOperator<byte[]> compressor) {}

    private final List<RawBlock> blocks = new ArrayList<>();
    private long contentBytes;
    private long metadataBytes;

    public void addBlock(RawBlock block) {
        blocks.add(block);
        contentBytes += block.content().length;
        metadataBytes += block.metadata().size();
    }

    /** Moves the blocks of {@code later} to the end of this batch, if the result is within {@code maxBytes} and the limits of a batch. */
    public boolean tryAppend(BatchBuilder later, long maxBytes) {
        boolean fits = getSizeBytes() + later.getSizeBytes() <= maxBytes
                && metadataBytes + later.metadataBytes <= TARGET_METADATA_BYTES
                && blocks.size() + later.blocks.size() <= Limits.MAX_BLOCKS_PER_BATCH;
        if (fits) {
            later.blocks.forEach(this::addBlock);
        }
        return fits;
    }

    public boolean isEmpty() {
        return blocks.isEmpty();
    }

    public boolean isFull() {
        return contentBytes >= TARGET_BYTES
                || metadataBytes >= TARGET_METADATA_BYTES
                || blocks.size() >= Limits.MAX_BLOCKS_PER_BATCH;
    }

    public long getSizeBytes() {
        return contentBytes + metadataBytes;
    }

    /** Hashes the blocks, compresses them if {@code includesData} is set, and releases their uncompressed bytes. */
    public Batch encodeBatch(int index, boolean includesData) {
        Map<String, TableChange.Builder> changes = new LinkedHashMap<>();
        for (RawBlock block : blocks) {
            NewBlock.Builder encoded = includesData
                    ? BlockCodec.compressBlock(block.content(), block.compressor())
                    : NewBlock.newBuilder().setContentHash(BlockCodec.hashContent(block.content()));
            changes.computeIfAbsent(
                            block.table(), table -> TableChange.newBuilder().setTable(table))
                    .addAddedBlocks(encoded.setMetadata(block.metadata()));
        }
        blocks.clear();
        Batch.Builder batch = Batch.newBuilder().setIndex(index);
        changes.values().forEach(batch::addChanges);
        return batch.build();
    }
}
