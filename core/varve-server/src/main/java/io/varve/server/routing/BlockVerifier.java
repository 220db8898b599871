package io.varve.server.routing;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.BufferPool;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.Requests;
import io.varve.protocol.SectionedFrame;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compresses or verifies the blocks of a client's request, and validates its typed tables, in turns of bounded size. */
final class BlockVerifier {
    /** A turn ends once it has processed this many uncompressed bytes. */
    private static final int TURN_BYTES = 1 << 20;

    /** Verifying this many bytes takes about as long as passing a request to a worker thread and back. */
    private static final int MAX_INLINE_BYTES = 32 << 10;

    private static final int BLOCK_OVERHEAD_BYTES = 4 << 10;

    /** A smaller block is read whole, because its head would cost another request and save little. */
    private static final int MIN_RANGED_BLOCK_BYTES = 32 << 10;

    private final Request request;
    private final BlockTrust trust;
    private final List<TableChange> preparedChanges = new ArrayList<>();
    private TableChange.Builder change = TableChange.newBuilder();
    private @Nullable ChangeValidator validator;
    private int blockIndex;

    BlockVerifier(Request request, BlockTrust trust) {
        checkArgument(!request.hasInternal(), "A forwarded request has an uncompressed block");
        this.request = request;
        this.trust = trust;
    }

    /** Returns whether {@code request} needs a verifier. If its blocks are small, raw and valid, it verifies them instead. */
    static boolean isNeeded(Request request) {
        if (request.hasRestorePage()) {
            // These blocks were validated when they were committed, and the leader compares their checksums.
            return false;
        }
        long byteCount = 0;
        for (TableChange change : Requests.getChanges(request)) {
            if (!request.hasInternal()
                    && (change.hasFormatCheck() || ChangeValidator.isTyped(change, request.hasStageBatch()))) {
                return true;
            }
            for (NewBlock block : change.getAddedBlocksList()) {
                byteCount += BLOCK_OVERHEAD_BYTES
                        + Math.max(block.getUncompressedSize(), block.getData().size());
                if (block.hasUncompressedData()
                        || (!request.hasInternal()
                                && (byteCount > MAX_INLINE_BYTES
                                        || block.hasHead()
                                        || !BlockCodec.isValidRawBlock(block)))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the prepared form of a small, valid request, or else empty. It is cheap enough for a network thread. */
    static Optional<Request> tryVerifyInline(Request request, BlockTrust trust) {
        long byteCount = request.getSerializedSize();
        for (TableChange change : Requests.getChanges(request)) {
            for (NewBlock block : change.getAddedBlocksList()) {
                // Compressing is too slow for a network thread.
                byteCount += block.hasUncompressedData()
                        ? MAX_INLINE_BYTES
                        : BLOCK_OVERHEAD_BYTES + block.getUncompressedSize();
            }
        }
        return byteCount > MAX_INLINE_BYTES || request.hasCommitRows()
                ? Optional.empty()
                : InlineMeter.tryStep(() -> new BlockVerifier(request, trust).runTurn());
    }

    /**
     * Returns the prepared request after the last turn. Throws {@link IllegalArgumentException} if it is invalid. After an
     * exception from {@link WorkMeter}, the next turn repeats only the current block.
     */
    Optional<Request> runTurn() {
        List<TableChange> changes = Requests.getChanges(request);
        for (long byteCount = 0; preparedChanges.size() < changes.size(); ) {
            if (byteCount >= TURN_BYTES) {
                return Optional.empty();
            }
            byteCount += BLOCK_OVERHEAD_BYTES + runStep(changes.get(preparedChanges.size()));
        }
        Request.Builder prepared = request.toBuilder();
        if (request.hasStageBatch()) {
            prepared.getStageBatchBuilder().getBatchBuilder().clearChanges().addAllChanges(preparedChanges);
        } else {
            prepared.getCommitBuilder().clearChanges().addAllChanges(preparedChanges);
        }
        Request result = prepared.build();
        RequestValidator.validateRequest(result);
        return Optional.of(result);
    }

    /** Prepares up to one block of {@code original}, and returns the number of bytes that it processed. */
    private long runStep(TableChange original) {
        long byteCount = 0;
        if (validator == null) {
            validator = new ChangeValidator(original, request.hasStageBatch());
            change = original.toBuilder();
            blockIndex = 0;
            byteCount += original.getMetadata().size()
                    + (long) original.getExpectedMetadata().size();
        }
        if (blockIndex < original.getAddedBlocksCount()) {
            NewBlock added = original.getAddedBlocks(blockIndex);
            // Compression holds a copy of the content and the frame. Decompression holds the content or a zstd window.
            long bufferBytes = added.hasUncompressedData()
                    ? 3L * added.getUncompressedData().size()
                    : added.getUncompressedSize();
            WorkMeter.reserveBytes(bufferBytes);
            NewBlock block = prepareBlock(added, validator);
            WorkMeter.releaseBytes(bufferBytes);
            change.setAddedBlocks(blockIndex++, block);
            byteCount += block.getUncompressedSize();
        }
        if (blockIndex == original.getAddedBlocksCount()) {
            validator.setFormatCheck(change);
            preparedChanges.add(change.build());
            validator = null;
        }
        return byteCount;
    }

    private NewBlock prepareBlock(NewBlock block, ChangeValidator validator) {
        if (block.hasUncompressedData()) {
            byte[] content = block.getUncompressedData().toByteArray();
            validator.checkBlock(blockIndex, content, content.length);
            return BlockCodec.compressBlock(content)
                    .setMetadata(block.getMetadata())
                    .build();
        }
        String subject = "An added block of table '" + change.getTable() + "'";
        int size = block.getUncompressedSize();
        boolean isSectioned = SectionedFrame.isSectioned(block.getData());
        if (validator.needsContent()) {
            byte[] content = BufferPool.acquireBuffer(size);
            BlockCodec.decompressFrame(subject, block.getData(), size, block.getContentHash(), content);
            validator.checkBlock(blockIndex, content, size);
            BufferPool.releaseBuffer(content);
        } else {
            checkArgument(!isSectioned, "%s is a sectioned frame; expected a zstd frame for a raw block", subject);
            try {
                BlockCodec.verifyContent(subject, block.getData(), size, block.getContentHash());
            } catch (IllegalArgumentException e) {
                trust.recordInvalidBlock(request, block);
                throw e;
            }
        }
        NewBlock.Builder prepared = block.toBuilder().clearHead();
        if (isSectioned && block.getData().size() >= MIN_RANGED_BLOCK_BYTES) {
            prepared.setHead(new SectionedFrame(block.getData()).getHeadRange());
        }
        return prepared.build();
    }
}
