package io.varve.verify.history;

import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.client.OffsetInfo;
import io.varve.client.Snapshot;
import io.varve.client.TransactionInfo;
import io.varve.client.VersionInfo;
import io.varve.protocol.runtime.Futures;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one database and records each read. A future is empty if its read failed. */
public record RecordingReader(Database database, Recorder recorder) {
    /** Opens {@code version}, or the latest version if it is null. */
    public CompletableFuture<Optional<Snapshot>> openSnapshot(@Nullable Long version) {
        return recorder.recordCall(
                database.getName(),
                new ClientCall.OpenSnapshot(version),
                () -> version == null ? database.getSnapshotAsync() : database.getSnapshotAsync(version),
                snapshot -> new CallResult.OpenedVersion(snapshot.getVersion()));
    }

    /** Lists the offsets and the blocks of all tables, and returns the latter. */
    public CompletableFuture<Optional<List<TableListing>>> listContent(Snapshot snapshot) {
        return recorder.recordCall(
                        database.getName(),
                        new ClientCall.ListContent(snapshot.getVersion()),
                        () -> snapshot.listTables()
                                .toListAsync()
                                .thenCompose(tables -> Futures.collectResults(tables.stream()
                                        .map(table -> listTable(
                                                snapshot,
                                                table.getName(),
                                                new String(table.getMetadata(), StandardCharsets.UTF_8)))
                                        .toList()))
                                .thenCombine(snapshot.listOffsets("").toListAsync(), VersionListing::new),
                        RecordingReader::digestListing)
                .thenApply(result -> result.map(VersionListing::tables));
    }

    public CompletableFuture<Optional<Long>> readOffset(Snapshot snapshot, String name) {
        return recorder.recordCall(
                database.getName(),
                new ClientCall.FetchOffset(snapshot.getVersion(), name),
                () -> snapshot.getOffsetAsync(name),
                CallResult.OffsetValue::new);
    }

    public CompletableFuture<Optional<byte[]>> readBlock(Snapshot snapshot, String table, long blockId) {
        return recorder.recordCall(
                database.getName(),
                new ClientCall.FetchBlock(snapshot.getVersion(), table, blockId),
                () -> snapshot.readBlockAsync(table, blockId),
                content -> new CallResult.BlockHash(ContentDigest.hashContent(content)));
    }

    public CompletableFuture<Optional<List<VersionInfo>>> listVersions(long minVersion, long limit) {
        return recorder.recordCall(
                database.getName(),
                new ClientCall.ListVersions(minVersion, limit),
                () -> database.listHistoryFrom(minVersion).limit(limit).toListAsync(),
                CallResults::convertVersions);
    }

    public CompletableFuture<Optional<List<TransactionInfo>>> listTransactions() {
        return recorder.recordCall(
                database.getName(),
                new ClientCall.ListOpenTransactions(),
                database.listTransactions()::toListAsync,
                transactions -> new CallResult.TransactionIds(
                        transactions.stream().map(TransactionInfo::id).toList()));
    }

    /** The metadata and blocks of one table. */
    public record TableListing(String table, String metadata, List<BlockInfo> blocks) {}

    private record VersionListing(List<TableListing> tables, List<OffsetInfo> offsets) {}

    private static CompletableFuture<TableListing> listTable(Snapshot snapshot, String table, String metadata) {
        return snapshot.listBlocks(table).toListAsync().thenApply(blocks -> {
            // The digest does not depend on the order, so a wrong order is recorded as an unexpected error.
            if (!com.google.common.collect.Comparators.isInStrictOrder(
                    blocks, Comparator.comparingLong(BlockInfo::getId))) {
                throw new IllegalStateException("The blocks of table '" + table + "' are not in id order");
            }
            return new TableListing(table, metadata, blocks);
        });
    }

    private static CallResult digestListing(VersionListing version) {
        long blockCount = 0;
        long digest = version.offsets().stream()
                .mapToLong(offset -> ContentDigest.hashOffset(offset.name(), offset.value()))
                .sum();
        for (TableListing listing : version.tables()) {
            blockCount += listing.blocks().size();
            digest += ContentDigest.hashTable(listing.table() + listing.metadata());
            for (BlockInfo block : listing.blocks()) {
                long contentHash = HexFormat.fromHexDigitsToLong(block.getContentHash(), 0, 16);
                digest += ContentDigest.hashBlock(listing.table(), block.getId(), contentHash);
            }
        }
        return new CallResult.Content(blockCount, digest);
    }
}
