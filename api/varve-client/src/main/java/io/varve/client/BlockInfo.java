package io.varve.client;

import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.StoredRange;
import java.util.HexFormat;
import java.util.Optional;

/** A block without its content. */
public final class BlockInfo {
    private final BlockDescriptor descriptor;

    BlockInfo(BlockDescriptor descriptor) {
        this.descriptor = descriptor;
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

    /** Returns the part of the stored bytes that locates the others, if the block can be read in parts. */
    public Optional<StoredRange> getHeadRange() {
        return descriptor.hasHead() ? Optional.of(descriptor.getHead()) : Optional.empty();
    }

    @Override
    public String toString() {
        return "block " + getId();
    }
}
