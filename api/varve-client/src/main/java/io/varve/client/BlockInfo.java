package io.varve.client;

import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.StoredRange;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Optional;

/** A block without its content. */
public final class BlockInfo {
    private final BlockDescriptor descriptor;

    BlockInfo(BlockDescriptor descriptor) {
        this.descriptor = descriptor;
    }

    /** Returns the block of which {@link #toDescriptor} returned {@code descriptor}, possibly in another process. */
    public static BlockInfo fromDescriptor(BlockDescriptor descriptor) {
        return new BlockInfo(descriptor);
    }

    public BlockDescriptor toDescriptor() {
        return descriptor;
    }

    /** Returns the id, which increases in commit order. */
    public long getId() {
        return descriptor.getId();
    }

    public long getAddedVersion() {
        return descriptor.getAddedVersion();
    }

    /** Returns the XXH3-128 hash of the uncompressed content, in hexadecimal. */
    public String getContentHash() {
        return HexFormat.of().formatHex(descriptor.getContentHash().toByteArray());
    }

    public int getUncompressedSize() {
        return descriptor.getUncompressedSize();
    }

    public int getStoredSize() {
        return descriptor.getStoredSize();
    }

    /** Returns a copy of the block's metadata, which is empty if none was set. */
    public byte[] getMetadata() {
        return descriptor.getMetadata().toByteArray();
    }

    /**
     * Returns a new set of the indexes of the stored rows that are marked in the version that listed the block. An upsert has replaced
     * them, so they are no rows of the table, although the block's content and metadata include them.
     */
    public BitSet getMarkedRows() {
        BitSet rows = new BitSet();
        descriptor.getDeletionVector().getRowsList().forEach(rows::set);
        return rows;
    }

    public int getMarkedRowCount() {
        return descriptor.getDeletionVector().getRowsCount();
    }

    /** Returns the version that last marked a row of the block, or zero if none is marked. */
    public long getMarkVersion() {
        return descriptor.getDeletionVector().getVersion();
    }

    /** Returns the part of the stored bytes that locates the others, if the block can be read in parts. */
    public Optional<StoredRange> getHeadRange() {
        return descriptor.hasHead() ? Optional.of(descriptor.getHead()) : Optional.empty();
    }

    @Override
    public String toString() {
        return "block " + getId();
    }
}
