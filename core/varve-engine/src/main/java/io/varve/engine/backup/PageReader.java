package io.varve.engine.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.varve.engine.catalog.DatabaseExport;
import io.varve.engine.format.BackupFooterOrBuilder;
import io.varve.engine.format.BackupPage;
import io.varve.engine.index.IndexView;
import io.varve.engine.ledger.LedgerExport;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.BlockLocation;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the pages of one database from a state of its shard. Confined to the image's event loop. */
final class PageReader {
    private static final int PARALLEL_OBJECT_COUNT = 32;

    private static final int MAX_PAGE_ID_COUNT = 1000;

    /** Bounds the memory of the visits in progress. */
    private static final long MAX_VISITED_BLOCK_BYTES = 32 << 20;

    private record Visit(CompletableFuture<Void> result, long blockBytes) {}

    private final ShardImage image;
    private final String database;
    private final long backupTimeMillis;
    private final String clusterId;
    private DatabaseExport.Step entryStep = DatabaseExport.Step.INITIAL;
    private LedgerExport.Step ledgerStep = LedgerExport.Step.INITIAL;
    private @Nullable Long minIssueTimeMillis;

    PageReader(ShardImage image, String database, BackupFooterOrBuilder backup) {
        this.image = image;
        this.database = database;
        this.backupTimeMillis = backup.getStartTimeMs();
        this.clusterId = backup.hasClusterId() ? HexFormat.of().toHexDigits(backup.getClusterId()) : "";
    }

    /** Passes each page, without its blocks, to {@code visitor}, in order and with up to {@code parallelCount} visits in progress. */
    CompletableFuture<Void> visitPages(int parallelCount, Function<BackupPage, CompletableFuture<Void>> visitor) {
        Queue<Visit> visits = new ArrayDeque<>();
        return Futures.repeatWhile(
                        () -> visits.size() >= parallelCount
                                        || visits.stream()
                                                        .mapToLong(Visit::blockBytes)
                                                        .sum()
                                                >= MAX_VISITED_BLOCK_BYTES
                                ? visits.remove().result().thenApply(ignored -> true)
                                : readNextPage().thenApply(page -> startVisit(page, visitor, visits)),
                        image.store.getEventLoop())
                // No visit may outlast a failure, because the caller can start again.
                .exceptionally(error -> {
                    visits.add(new Visit(CompletableFuture.failedFuture(error), 0));
                    return null;
                })
                .thenCompose(ignored -> CompletableFuture.allOf(
                        visits.stream().map(Visit::result).toArray(CompletableFuture<?>[]::new)));
    }

    /** Returns an empty page at the end. */
    CompletableFuture<BackupPage> readNextPage() {
        BackupPage.Builder entries = BackupPage.newBuilder();
        return Futures.repeatWhile(
                        () -> entryStep.isLast()
                                ? completedFuture(false)
                                : image.index
                                        .read(view -> DatabaseExport.readStep(view, database, entryStep))
                                        .thenApply(step -> {
                                            entryStep = step;
                                            return !step.isPageComplete()
                                                    || entries.mergeFrom(step.page())
                                                                    .getEntriesCount()
                                                            == 0;
                                        }),
                        image.store.getEventLoop())
                .thenCompose(ignored -> image.index.read(view -> DatabaseExport.describeSource(
                        view, database, clusterId, DatabaseExport.redactDroppedKeys(view, database, entries.build()))))
                .thenCompose(page -> page.getEntriesCount() > 0 || ledgerStep.nextKey() == null
                        ? completedFuture(page)
                        : readIdPage());
    }

    private CompletableFuture<BackupPage> readIdPage() {
        BackupPage.Builder page = BackupPage.newBuilder();
        return Futures.repeatWhile(
                        () -> image.index
                                .read(view ->
                                        LedgerExport.readStep(view, database, getMinIssueTimeMillis(view), ledgerStep))
                                .thenApply(step -> {
                                    ledgerStep = step;
                                    return page.mergeFrom(step.page()).getFutureRequestIdsCount() < MAX_PAGE_ID_COUNT
                                            && step.nextKey() != null;
                                }),
                        image.store.getEventLoop())
                .thenApply(ignored -> page.build());
    }

    /** Returns the earlier of two past times from different clocks, the backup host's and the leader's. One may be ahead (R15). */
    private long getMinIssueTimeMillis(IndexView view) {
        if (minIssueTimeMillis == null) {
            minIssueTimeMillis = Math.min(backupTimeMillis, DatabaseExport.findRecentCommitTimeMillis(view, database));
        }
        return minIssueTimeMillis;
    }

    /** Returns false at the end, where {@code page} is empty. */
    private boolean startVisit(
            BackupPage page, Function<BackupPage, CompletableFuture<Void>> visitor, Queue<Visit> visits) {
        if (page.getSerializedSize() == 0) {
            return false;
        }
        return visits.add(new Visit(
                visitor.apply(page),
                DatabaseExport.decodeBlocks(page).stream()
                        .mapToLong(block -> block.getLocation().getSize())
                        .sum()));
    }

    /** Requests all blocks of an object at once, so that their reads are joined. */
    CompletableFuture<BackupPage> addBlocks(BackupPage page) {
        Map<BlockLocation, ByteString> blocks = new HashMap<>();
        return image.index
                .read(view -> DatabaseExport.locateBlocks(view, database, page))
                .thenCompose(locations -> Futures.runConcurrently(
                                List.copyOf(Multimaps.index(locations, BlockLocation::getObject)
                                        .asMap()
                                        .values()),
                                PARALLEL_OBJECT_COUNT,
                                group -> CompletableFuture.allOf(group.stream()
                                        .map(location -> image.readBlock(location)
                                                .thenAccept(block -> blocks.put(location, block)))
                                        .toArray(CompletableFuture<?>[]::new)),
                                image.store.getEventLoop())
                        .thenApply(ignored -> page.toBuilder()
                                .addAllBlocks(
                                        locations.stream().map(blocks::get).toList())
                                .build()));
    }
}
