package io.varve.engine.stream;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.format.LogSection;
import io.varve.storage.ObjectBody;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The decisions of one epoch that wait for the same segment. */
final class OpenSection {
    final StreamChannel channel;
    final LogSection.Builder header;

    private final List<ByteString> records = new ArrayList<>();
    private final List<ObjectBody> blocks = new ArrayList<>();
    private int recordBytes;
    private int blockBytes;

    OpenSection(StreamChannel channel, LogSection.Builder header) {
        this.channel = channel;
        this.header = header;
    }

    boolean acceptsBlocks(StreamChannel.InlineBlocks inline) {
        return blocks.isEmpty() || inline.blocks().isEmpty() || inline.packPosition() == header.getPackPosition();
    }

    /** Returns the size of the added decision. */
    int addDecision(long endPosition, ByteString decisionRecords, StreamChannel.InlineBlocks inline) {
        int earlierBytes = recordBytes + blockBytes;
        header.setEndPosition(endPosition).setChecksumSum(header.getChecksumSum() + inline.checksumSum());
        records.add(decisionRecords);
        recordBytes += decisionRecords.size();
        if (blocks.isEmpty()) {
            header.setPackPosition(inline.packPosition()).setPackOffset(inline.packOffset());
        }
        for (ObjectBody block : inline.blocks()) {
            blocks.add(block);
            blockBytes += block.getSize();
            header.addBlockSizes(block.getSize());
        }
        return recordBytes + blockBytes - earlierBytes;
    }

    List<ObjectBody> getBlocks() {
        return blocks;
    }

    int getBlockBytes() {
        return blockBytes;
    }

    LogSection buildSection(long slot, int bodyOffset) {
        ByteBuffer joined = ByteBuffer.allocate(recordBytes);
        records.forEach(part -> part.copyTo(joined));
        return header.setRecords(UnsafeByteOperations.unsafeWrap(joined.array()))
                .setSlot(slot)
                .setBodyOffset(bodyOffset)
                .build();
    }
}
