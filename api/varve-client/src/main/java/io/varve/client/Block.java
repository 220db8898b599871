package io.varve.client;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Response;

/** A block with its uncompressed, verified content. */
public final class Block {
    private final BlockInfo info;
    private final byte[] content;

    private Block(BlockInfo info, byte[] content) {
        this.info = info;
        this.content = content;
    }

    static Block fromResponse(Response response) {
        BlockContent stored = response.getBlockContent();
        try {
            return new Block(new BlockInfo(stored.getBlock()), BlockCodec.decompressBlock(stored));
        } catch (IllegalArgumentException e) {
            throw describeCorruption(e);
        }
    }

    static RejectedException describeCorruption(IllegalArgumentException error) {
        return new RejectedException(Failures.newFailure(FailureCode.CORRUPT_DATA, String.valueOf(error.getMessage()))
                .build());
    }

    public BlockInfo getInfo() {
        return info;
    }

    /** Returns the content without copying it. */
    public byte[] getContent() {
        return content;
    }
}
