package io.varve.table;

import com.google.protobuf.InvalidProtocolBufferException;
import io.varve.protocol.v1.Batch;
import io.varve.protocol.v1.BatchPage;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The durable rows of one task of a {@link DistributedAppend}.
 *
 * @param batches describe the blocks, without their data
 * @param rowHash the sum of the rows' hashes, or zero unless an idempotency key or {@link DistributedAppend#getPlan(boolean)} asks for it
 */
public record AppendPart(List<Batch> batches, long rowCount, long rowHash) {
    /** Parses a result of {@link #toBytes} from a process of the same release. */
    public static AppendPart fromBytes(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        long rowCount = buffer.getLong();
        long rowHash = buffer.getLong();
        try {
            return new AppendPart(BatchPage.parseFrom(buffer).getBatchesList(), rowCount, rowHash);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("The %d bytes are not a part of an append".formatted(bytes.length), e);
        }
    }

    public byte[] toBytes() {
        byte[] page = BatchPage.newBuilder().addAllBatches(batches).build().toByteArray();
        return ByteBuffer.allocate(2 * Long.BYTES + page.length)
                .putLong(rowCount)
                .putLong(rowHash)
                .put(page)
                .array();
    }
}
