package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.Response;

/** A block that is still compressed, for a reader that reuses its buffers. Thread-safe. */
public final class StoredBlock {
    private final BlockContent stored;

    StoredBlock(Response response) {
        stored = response.getBlockContent();
    }

    /** Writes the verified content to the start of {@code target}, which needs {@link BlockInfo#getUncompressedSize} bytes. */
    public void decompressInto(byte[] target) {
        int size = stored.getBlock().getUncompressedSize();
        checkArgument(target.length >= size, "target has %s bytes; expected at least %s", target.length, size);
        try {
            BlockCodec.decompressBlock(stored, target);
        } catch (IllegalArgumentException e) {
            throw Block.describeCorruption(e);
        }
    }
}
