package io.varve.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.ListOffsets;
import io.varve.protocol.v1.ListTables;
import io.varve.protocol.v1.OffsetDescriptor;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SnapshotDescriptor;
import io.varve.protocol.v1.StoredRange;
import java.time.Instant;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One immutable version of a database. It is thread-safe and holds no resources. */
public final class Snapshot {
    /** A node reserves the declared size for each read in progress, so it runs only about 90 of the maximum size at once. */
    private static final int SMALL_BLOCK_BYTES = 256 << 10;

    private final Database database;
    private final long version;
    private final SnapshotDescriptor descriptor;
    private final boolean readsMarkedBlocks;

    Snapshot(Database database, SnapshotDescriptor descriptor) {
        this(database, descriptor, /* readsMarkedBlocks= */ false);
    }

    private Snapshot(Database database, SnapshotDescriptor descriptor, boolean readsMarkedBlocks) {
        this.readsMarkedBlocks = readsMarkedBlocks;
        this.database = database;
        version = descriptor.getVersion();
        this.descriptor = descriptor;
    }

    public String getDatabaseName() {
        return database.getName();
    }

    public long getVersion() {
        return version;
    }

    public Instant getCommitTime() {
        return Instant.ofEpochMilli(descriptor.getCommitTimeMs());
    }

    /**
     * Returns the leader's time minus the age that {@link Database#getSnapshotByAge} got. It is empty for other snapshots,
     * and without a leader.
     */
    public Optional<Instant> getAgeTime() {
        return Optional.of(descriptor.getAgeTimeMs())
                .filter(millis -> millis != 0)
                .map(Instant::ofEpochMilli);
    }

    /** Returns the version of the last restore of the database or a table, if this snapshot was read as the latest one. It is 0 without a restore. */
    public long getRestoreVersion() {
        return descriptor.getRestoreVersion();
    }

    /** Returns the {@linkplain ReleaseEstimate#importId import id}, if this snapshot was read as the latest one. */
    public long getImportId() {
        return descriptor.getImportId();
    }

    /** Returns the id below which a branch and its parent may share blocks. Rewriting one of those can prevent a publication. */
    public long getFirstUnsharedBlockId() {
        return descriptor.getFirstUnsharedBlockId();
    }

    /** Returns false only if no block has a {@linkplain BlockInfo#getMarkedRows marked row}. The snapshot must have been read as the latest one. */
    public boolean mayHaveMarkedRows() {
        return descriptor.getHasDeletionVectors();
    }

    /** Returns this version with futures that complete on {@code executor}, so that any callback of the client can join them. */
    public Snapshot withCallbackExecutor(Executor executor) {
        return new Snapshot(
                new Database(database.getDispatcher().withCallbackExecutor(executor), database.getName(), null),
                descriptor,
                readsMarkedBlocks);
    }

    /**
     * Returns this version for a caller that omits the {@linkplain BlockInfo#getMarkedRows marked rows} of the blocks that it reads.
     * Otherwise the read of a block with such a row throws a {@link RejectedException} with the code {@code BLOCK_HAS_MARKED_ROWS}.
     */
    public Snapshot withMarkedBlocks() {
        return new Snapshot(database, descriptor, /* readsMarkedBlocks= */ true);
    }

    /** Lists the tables in name order. */
    public Listing<TableInfo> listTables() {
        return new Listing<>(PageSources.listTables(
                database, ListTables.newBuilder().setVersion(version).build()));
    }

    /** Returns the value of the {@linkplain CommitBuilder#advanceOffset offset} {@code name}, or zero if it has none. */
    public long getOffset(String name) {
        return startGetOffset(name).awaitResult();
    }

    public CompletableFuture<Long> getOffsetAsync(String name) {
        return startGetOffset(name).toFuture();
    }

    /** Lists, in name order, the offsets that are not zero and whose names start with {@code prefix}. */
    public Listing<OffsetInfo> listOffsets(String prefix) {
        return new Listing<>(PageSources.listOffsets(
                database,
                ListOffsets.newBuilder().setVersion(version).setPrefix(prefix).build()));
    }

    /** Returns {@code table} with its metadata, or throws {@link NotFoundException}. */
    public TableInfo getTable(String table) {
        return startGetTable(table).awaitResult();
    }

    public CompletableFuture<TableInfo> getTableAsync(String table) {
        return startGetTable(table).toFuture();
    }

    /** Lists the blocks of {@code table} in id order. */
    public Listing<BlockInfo> listBlocks(String table) {
        return listBlocksFrom(table, 1);
    }

    /** Lists those of {@code blockIds} that {@code table} has, in id order. It skips the pages between distant ids. */
    public Iterable<BlockInfo> findBlocks(String table, Collection<Long> blockIds) {
        NavigableSet<Long> ids = new TreeSet<>(blockIds);
        return () -> Iterators.concat(new AbstractIterator<Iterator<BlockInfo>>() {
            private long lastId;

            @Override
            protected @Nullable Iterator<BlockInfo> computeNext() {
                Long firstId = ids.higher(lastId);
                if (firstId == null) {
                    return endOfData();
                }
                List<BlockInfo> page = listBlocksFrom(table, firstId)
                        .limit(Math.min(Limits.MAX_PAGE_ENTRIES, ids.last() - firstId + 1))
                        .toList();
                lastId = page.isEmpty()
                        ? Long.MAX_VALUE
                        : page.get(page.size() - 1).getId();
                return page.stream()
                        .filter(block -> ids.contains(block.getId()))
                        .iterator();
            }
        });
    }

    /** Like {@link #listBlocks}, from the id {@code minBlockId} on. Ids start at 1. */
    public Listing<BlockInfo> listBlocksFrom(String table, long minBlockId) {
        return new Listing<>(PageSources.listBlocks(
                database,
                newBlockQuery(table)
                        .setAfterBlockId(Math.max(1, minBlockId) - 1)
                        .build()));
    }

    /** Returns the uncompressed, verified content of a block, or throws {@link NotFoundException}. */
    public byte[] readBlock(String table, long blockId) {
        return startReadBlock(table, blockId, Limits.MAX_STORED_BLOCK_BYTES, Snapshot::decodeContent)
                .awaitResult();
    }

    public CompletableFuture<byte[]> readBlockAsync(String table, long blockId) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        readBlockInto(
                result,
                table,
                blockId,
                database.getDispatcher().largeBlockFlag().get());
        return result;
    }

    /** A dependent future in place of {@code result} would wrap the exception and not pass on a cancellation. */
    private void readBlockInto(CompletableFuture<byte[]> result, String table, long blockId, boolean isLarge) {
        int maxStoredSize = isLarge ? Limits.MAX_STORED_BLOCK_BYTES : SMALL_BLOCK_BYTES;
        CompletableFuture<byte[]> read = startReadBlock(table, blockId, maxStoredSize, Snapshot::decodeContent)
                .toFuture();
        result.whenComplete((content, error) -> {
            if (result.isCancelled()) {
                read.cancel(false);
            }
        });
        read.whenComplete((content, error) -> {
            if (error == null) {
                if (isLarge) {
                    database.getDispatcher().largeBlockFlag().set(true);
                }
                result.complete(content);
            } else if (!isLarge && error instanceof InvalidRequestException) {
                readBlockInto(result, table, blockId, true);
            } else {
                result.completeExceptionally(error);
            }
        });
    }

    /** Like {@link #readBlockAsync}, but leaves decompression and verification to {@link StoredBlock#decompressInto}. */
    public CompletableFuture<StoredBlock> fetchBlockAsync(String table, BlockInfo block) {
        return startReadBlock(table, block.getId(), block.getStoredSize(), StoredBlock::new)
                .toFuture();
    }

    /** Returns the concatenated {@code ranges} of a block's stored bytes, which the node verifies against their checksums. */
    public CompletableFuture<ByteString> fetchRangesAsync(String table, BlockInfo block, List<StoredRange> ranges) {
        int size = ranges.stream().mapToInt(StoredRange::getSize).sum();
        Request.Builder request = Request.newBuilder()
                .setReadBlock(newBlockRead(table, block.getId(), size).addAllRanges(ranges));
        return database.startRead(
                        request, response -> response.getBlockContent().getData())
                .toFuture();
    }

    /** Reads all blocks of {@code table} in id order, at most 8,192 blocks or 512 MiB ahead of the consumer. */
    public Iterable<Block> scanBlocks(String table) {
        return scanBlocks(table, listBlocks(table));
    }

    /** Like {@link #scanBlocks(String)}, but reads only {@code blocks}, such as those whose metadata matches a filter. */
    public Iterable<Block> scanBlocks(String table, Iterable<BlockInfo> blocks) {
        return () -> new BlockScan(
                blocks.iterator(),
                block -> startReadBlock(table, block.getId(), block.getStoredSize(), Block::fromResponse),
                database.getDispatcher().operations()::getTimeNanos);
    }

    /** A name sorts before all longer names that start with it. */
    private Call<Long> startGetOffset(String name) {
        ListOffsets.Builder query =
                ListOffsets.newBuilder().setVersion(version).setPrefix(name).setLimit(1);
        return database.startRead(
                Request.newBuilder().setListOffsets(query),
                response -> response.getOffsetPage().getOffsetsList().stream()
                        .filter(offset -> offset.getName().equals(name))
                        .mapToLong(OffsetDescriptor::getValue)
                        .findFirst()
                        .orElse(0));
    }

    private Call<TableInfo> startGetTable(String table) {
        return database.startRead(
                Request.newBuilder().setListBlocks(newBlockQuery(table).setLimit(1)),
                response -> new TableInfo(
                        response.getBlockPage().getTable(),
                        response.getBlockPage().getTableGeneration()));
    }

    private ListBlocks.Builder newBlockQuery(String table) {
        return ListBlocks.newBuilder().setVersion(version).setTable(table).setAcceptsDeletionVectors(true);
    }

    private <T> Call<T> startReadBlock(String table, long blockId, int maxStoredSize, Function<Response, T> decoder) {
        return database.startRead(
                Request.newBuilder().setReadBlock(newBlockRead(table, blockId, maxStoredSize)), decoder);
    }

    private ReadBlock.Builder newBlockRead(String table, long blockId, int maxStoredSize) {
        return ReadBlock.newBuilder()
                .setVersion(version)
                .setTable(table)
                .setBlockId(blockId)
                .setMaxStoredSize(maxStoredSize)
                .setAcceptsSections(true)
                .setAcceptsDeletionVectors(readsMarkedBlocks);
    }

    private static byte[] decodeContent(Response response) {
        return Block.fromResponse(response).getContent();
    }
}
