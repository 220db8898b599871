package io.varve.server.routing;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableChange;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Compresses or verifies the blocks of one request, in turns of bounded size. */
final class BlockPreparer {
    /** A turn ends once it has processed this many uncompressed bytes. */
    private static final int TURN_BYTES = 1 << 20;

    private static final int BLOCK_OVERHEAD_BYTES = 4 << 10;

    private final Request request;
    private final Iterator<NewBlock> remainingBlocks;
    private final List<NewBlock> preparedBlocks = new ArrayList<>();

    BlockPreparer(Request request) {
        checkArgument(!request.hasInternal(), "A forwarded request has an uncompressed or unverified block");
        this.request = request;
        remainingBlocks = Iterables.concat(
                        Lists.transform(Requests.getChanges(request), TableChange::getAddedBlocksList))
                .iterator();
    }

    static boolean isNeeded(Request request) {
        for (TableChange change : Requests.getChanges(request)) {
            for (NewBlock block : change.getAddedBlocksList()) {
                if (block.hasUncompressedData() || !block.getVerified()) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the prepared request after the last turn. Throws {@link IllegalArgumentException} for an invalid block. */
    Optional<Request> runTurn() {
        for (long byteCount = 0; byteCount < TURN_BYTES && remainingBlocks.hasNext(); ) {
            NewBlock block = prepareBlock(remainingBlocks.next());
            preparedBlocks.add(block);
            byteCount += BLOCK_OVERHEAD_BYTES + block.getUncompressedSize();
        }
        if (remainingBlocks.hasNext()) {
            return Optional.empty();
        }
        Iterator<NewBlock> blocks = preparedBlocks.iterator();
        Request prepared = Requests.mapBlocks(request, block -> blocks.next()).build();
        RequestValidator.validateRequest(prepared);
        return Optional.of(prepared);
    }

    /** Compresses or verifies a block, unless its sender has. */
    private static NewBlock prepareBlock(NewBlock block) {
        if (block.hasUncompressedData()) {
            return BlockCodec.compressBlock(block.getUncompressedData().toByteArray())
                    .setMetadata(block.getMetadata())
                    .build();
        }
        if (!block.getVerified()) {
            BlockCodec.verifyContent(
                    "An added block", block.getData(), block.getUncompressedSize(), block.getContentHash());
        }
        return block.toBuilder().setVerified(true).build();
    }
}
