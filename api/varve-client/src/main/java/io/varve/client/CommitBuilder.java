package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.RequestId;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.v1.ColumnBounds;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.Insertion;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.NoInsertion;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RowMove;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.TablesUnchanged;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Collects changes to any number of tables, and commits them atomically as one version. A table is created when a
 * commit first names it. Without a precondition, the commit is applied to whatever version is the latest.
 *
 * <p>A builder is not thread-safe and commits once. It copies every array that it is given.
 */
public final class CommitBuilder {
    private final Function<Request.Builder, Call<CommitResult>> sender;
    private final Request.Builder request = Request.newBuilder();
    private final Commit.Builder commit = Commit.newBuilder();
    private final Map<String, TableChange.Builder> changes = new LinkedHashMap<>();

    private boolean isStarted;

    CommitBuilder(Function<Request.Builder, Call<CommitResult>> sender) {
        this.sender = sender;
    }

    /** Appends a block to {@code table}. The calling thread compresses it. */
    public CommitBuilder addBlock(String table, byte[] content) {
        return addCompressedBlock(table, BlockCodec.compressBlock(content));
    }

    /** Appends a block with opaque {@code metadata} that listings return, such as a row count. */
    public CommitBuilder addBlock(String table, byte[] content, byte[] metadata) {
        return addBlock(table, content, metadata, BlockCodec.DEFAULT_COMPRESSOR);
    }

    /** Appends a block in the stored form that {@code compressor} returns, such as a zstd frame of a higher level. */
    public CommitBuilder addBlock(String table, byte[] content, byte[] metadata, UnaryOperator<byte[]> compressor) {
        return addCompressedBlock(
                table, BlockCodec.compressBlock(content, compressor).setMetadata(ByteString.copyFrom(metadata)));
    }

    /** Creates {@code table} if it does not exist, even if the commit adds nothing to it. */
    public CommitBuilder createTableIfAbsent(String table) {
        getChange(table);
        return this;
    }

    /** Removes a block. The commit is refused unless the latest version contains it, without a marked row. */
    public CommitBuilder removeBlock(String table, long blockId) {
        return addRemoval(table, blockId, 0);
    }

    /** Removes a block. The commit is refused unless the latest version contains it, with the marked rows that {@code block} has. */
    public CommitBuilder removeBlock(String table, BlockInfo block) {
        return addRemoval(table, block.getId(), block.getMarkVersion());
    }

    /**
     * Deletes the stored {@code rows} of a typed block without rewriting it. The commit is refused unless the latest version contains
     * the block, and has marked none of these rows. Their values stay in the store until the block is rewritten.
     */
    public CommitBuilder markRows(String table, long blockId, BitSet rows) {
        rows.stream().forEach(getChange(table).addMarksBuilder().setBlockId(blockId)::addRows);
        return this;
    }

    /** Like {@link #markRows}, for the block that this commit adds to {@code table} after {@code blockIndex} others. */
    public CommitBuilder markAddedRows(String table, int blockIndex, BitSet rows) {
        rows.stream().forEach(getChange(table).addMarksBuilder().setAddedBlockIndex(blockIndex)::addRows);
        return this;
    }

    /**
     * Tells where the rows of removed blocks are in the copies, so that the leader moves concurrent marks there and does not refuse the commit.
     *
     * @param moves in ascending order of their block ids
     * @param copyRowCounts those of the last blocks that the commit adds to {@code table}
     */
    public CommitBuilder declareMoves(String table, List<RowMove> moves, List<Integer> copyRowCounts) {
        getChange(table).clearMoves().addAllMoves(moves).clearCopyRowCounts().addAllCopyRowCounts(copyRowCounts);
        return this;
    }

    /** Makes the commit conflict if {@code minBlockId} is below {@link Snapshot#getFirstUnsharedBlockId} by then. */
    public CommitBuilder expectUnsharedBlocks(String table, long minBlockId) {
        getChange(table).setMinMergedBlockId(minBlockId);
        return this;
    }

    /** Declares that the blocks that the commit adds to {@code table} hold the same rows as those that it removes. */
    public CommitBuilder declareRowsUnchanged(String table) {
        getChange(table).setRowsUnchanged(true);
        return this;
    }

    /**
     * Declares the stored {@code rows} of a removed block that the commit's copies lack. Call it for all such blocks of {@code table} or for
     * none: it also declares that the copies hold all other rows, so that a reader of changes need not compare them.
     */
    public CommitBuilder declareDeletedRows(String table, long blockId, BitSet rows) {
        rows.stream().forEach(getChange(table).addDeletedRowsBuilder().setBlockId(blockId)::addRows);
        return this;
    }

    /** Replaces the opaque metadata of {@code table}. */
    public CommitBuilder setTableMetadata(String table, byte[] metadata) {
        getChange(table).setMetadata(ByteString.copyFrom(metadata)).clearMetadataRequired();
        return this;
    }

    /**
     * Like {@link #setTableMetadata}, for metadata that defines the format of the blocks. A later commit that adds
     * blocks to {@code table} or replaces its metadata is refused without {@link #expectTableMetadata}.
     */
    public CommitBuilder setRequiredTableMetadata(String table, byte[] metadata) {
        setTableMetadata(table, metadata).getChange(table).setMetadataRequired(true);
        return this;
    }

    /** Removes all blocks that {@code table} had before this commit. */
    public CommitBuilder truncateTable(String table) {
        getChange(table).setTruncate(true);
        return this;
    }

    /** Removes {@code table}. Earlier versions keep it. */
    public CommitBuilder dropTable(String table) {
        getChange(table).setDrop(true);
        return this;
    }

    /**
     * Raises the offset {@code name} to {@code value}, atomically with the other changes. The commit throws {@link
     * OffsetConflictException} unless the offset is at {@code expectedValue}. An offset starts at zero.
     */
    public CommitBuilder advanceOffset(String name, long expectedValue, long value) {
        commit.addOffsetsBuilder().setName(name).setExpectedValue(expectedValue).setValue(value);
        return this;
    }

    /** Like {@link #advanceOffset}, but accepts any {@code value}. After a lower one, a consumer repeats records. */
    public CommitBuilder resetOffset(String name, long expectedValue, long value) {
        commit.addOffsetsBuilder()
                .setName(name)
                .setExpectedValue(expectedValue)
                .setValue(value)
                .setReset(true);
        return this;
    }

    /** Requires that the database is exactly at {@code version}. */
    public CommitBuilder expectVersion(long version) {
        checkState(!commit.hasExpectedVersion(), "expectVersion was already set to %s", commit.getExpectedVersion());
        commit.setExpectedVersion(version);
        return this;
    }

    /** Requires that none of {@code tables} changed after {@code sinceVersion}. */
    public CommitBuilder expectTablesUnchanged(long sinceVersion, String... tables) {
        checkState(!commit.hasTablesUnchanged(), "expectTablesUnchanged was already set");
        checkArgument(tables.length > 0, "tables is empty");
        commit.setTablesUnchanged(
                TablesUnchanged.newBuilder().setSinceVersion(sinceVersion).addAllTables(List.of(tables)));
        return this;
    }

    /** Requires that no version after {@code version} is a restore. */
    public CommitBuilder expectNoRestoreAfter(long version) {
        commit.setMaxRestoreVersion(Database.checkVersion(version));
        return this;
    }

    /**
     * Declares that the first {@code blockCount} blocks that the commit adds to {@code table} hold new rows within {@code
     * bounds}, and that its other blocks hold rows of the removed ones.
     */
    public CommitBuilder declareInsertion(String table, int blockCount, List<ColumnBounds> bounds) {
        getChange(table)
                .setInsertion(Insertion.newBuilder().setBlockCount(blockCount).addAllBounds(bounds));
        return this;
    }

    /** Requires that no version after {@code sinceVersion} is a restore, or declared an insertion that overlaps {@code bounds}. */
    public CommitBuilder expectNoInsertion(String table, long sinceVersion, List<ColumnBounds> bounds) {
        getChange(table)
                .setNoInsertion(
                        NoInsertion.newBuilder().setSinceVersion(sinceVersion).addAllBounds(bounds));
        return this;
    }

    /** Requires that {@code table} has {@code metadata}. An absent table has empty metadata. */
    public CommitBuilder expectTableMetadata(String table, byte[] metadata) {
        getChange(table).setExpectedMetadata(ByteString.copyFrom(metadata));
        return this;
    }

    /**
     * Names the job, so that it commits at most once in this database however many workers run it. A later commit with
     * the same key and content returns the first one's result. Keys never expire.
     *
     * @throws IllegalArgumentException if {@code key} is empty, exceeds 255 bytes or has a control character
     */
    public CommitBuilder idempotencyKey(String key) {
        RequestValidator.validateName("Idempotency key", key);
        request.setIdempotencyKey(key);
        return this;
    }

    /** Replaces the generated request id with one that the caller saved, so that another process can re-send it. */
    public CommitBuilder requestId(RequestId requestId) {
        request.setRequestId(requestId.toString());
        return this;
    }

    /** Sets the message that the history shows. */
    public CommitBuilder message(String message) {
        commit.setMessage(message);
        return this;
    }

    /**
     * Commits the changes, and returns once the version is durable.
     *
     * @throws RejectedException if the commit had no effect; {@link VersionConflictException} for a precondition
     * @throws SupersededException if the key was resolved, or another run of it failed, after this run began
     * @throws UncertainOutcomeException if the commit may have taken effect
     * @throws AlreadyCommittedException if the idempotency key was committed with other content
     * @throws RequestIdReusedException if the request id was used with other arguments
     */
    public CommitResult commit() {
        return startCommit().awaitResult();
    }

    public CompletableFuture<CommitResult> commitAsync() {
        return startCommit().toFuture();
    }

    private Call<CommitResult> startCommit() {
        checkState(!isStarted, "This builder has already committed; call newCommit for another commit");
        isStarted = true;
        changes.values().forEach(commit::addChanges);
        return sender.apply(request.setCommit(commit));
    }

    /** Without a marked block, the request equals that of earlier releases, and so does its digest. */
    private CommitBuilder addRemoval(String table, long blockId, long markVersion) {
        TableChange.Builder change = getChange(table);
        if (markVersion != 0 || change.getRemovedVectorVersionsCount() > 0) {
            change.addAllRemovedVectorVersions(Collections.nCopies(
                            change.getRemovedBlockIdsCount() - change.getRemovedVectorVersionsCount(), 0L))
                    .addRemovedVectorVersions(markVersion);
        }
        change.addRemovedBlockIds(blockId);
        return this;
    }

    private CommitBuilder addCompressedBlock(String table, NewBlock.Builder block) {
        getChange(table).addAddedBlocks(block);
        return this;
    }

    private TableChange.Builder getChange(String table) {
        return changes.computeIfAbsent(table, name -> TableChange.newBuilder().setTable(name));
    }
}
