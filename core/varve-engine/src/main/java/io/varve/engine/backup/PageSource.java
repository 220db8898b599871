package io.varve.engine.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.varve.engine.catalog.DatabaseExport;
import io.varve.engine.format.BackupFooter;
import io.varve.engine.format.BackupPage;
import io.varve.engine.format.PageSummary;
import io.varve.engine.index.IndexCache;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Futures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The pages of one database in a backup of that database or of its cluster. Confined to the event loop of its store client. */
interface PageSource {
    /** Returns the page with the database's entry. */
    CompletableFuture<BackupPage> readFirstPage();

    /** Passes to {@code visitor} at least the pages whose summary matches {@code filter}. They may lack their blocks. */
    CompletableFuture<Void> visitPages(
            Predicate<PageSummary> filter, int parallelCount, Function<BackupPage, CompletableFuture<Void>> visitor);

    /** Returns the stored bytes of the blocks of {@code entries}, which are some of the block entries of {@code page}. */
    CompletableFuture<List<ByteString>> readBlocks(BackupPage page, List<BackupPage.Entry> entries);

    static CompletableFuture<PageSource> openSource(StoreClient store, BackupFooter backup, String database) {
        if (!backup.getDatabase().isEmpty()) {
            return completedFuture(new StoredPages(store, backup));
        }
        IndexCache cache = new IndexCache(Transfer.INDEX_CACHE_BYTES, store.getEnvironment());
        return ShardImage.readBackup(
                        store, cache, Requests.getShard(database, backup.getShardCount()), backup.getPublishedRun())
                .thenApply(image -> new ShardPages(image, backup, database));
    }

    /** The pages of a backup of one database. Those that a filter excludes are not read. */
    record StoredPages(StoreClient store, BackupFooter backup) implements PageSource {
        @Override
        public CompletableFuture<BackupPage> readFirstPage() {
            return ObjectContent.readPage(store, backup.getPageKeys(0));
        }

        @Override
        public CompletableFuture<Void> visitPages(
                Predicate<PageSummary> filter,
                int parallelCount,
                Function<BackupPage, CompletableFuture<Void>> visitor) {
            return Futures.runConcurrently(
                    IntStream.range(0, backup.getPageKeysCount())
                            .filter(index -> filter.test(backup.getPageSummaries(index)))
                            .mapToObj(backup::getPageKeys)
                            .toList(),
                    parallelCount,
                    key -> ObjectContent.readPage(store, key).thenCompose(visitor),
                    store.getEventLoop());
        }

        @Override
        public CompletableFuture<List<ByteString>> readBlocks(BackupPage page, List<BackupPage.Entry> entries) {
            // A page has the entries of one family.
            Map<ByteString, ByteString> blocksByKey = new HashMap<>();
            for (int index = 0; index < page.getBlocksCount(); index++) {
                blocksByKey.put(page.getEntries(index).getKeySuffix(), page.getBlocks(index));
            }
            return completedFuture(entries.stream()
                    .map(entry -> requireNonNull(blocksByKey.get(entry.getKeySuffix())))
                    .toList());
        }
    }

    /** The pages that a scan of the shard's index yields. */
    record ShardPages(ShardImage image, BackupFooter backup, String database) implements PageSource {
        @Override
        public CompletableFuture<BackupPage> readFirstPage() {
            return newReader().readNextPage();
        }

        @Override
        public CompletableFuture<Void> visitPages(
                Predicate<PageSummary> filter,
                int parallelCount,
                Function<BackupPage, CompletableFuture<Void>> visitor) {
            return newReader()
                    .visitPages(
                            parallelCount,
                            page -> filter.test(DatabaseExport.summarizePage(page))
                                    ? visitor.apply(page)
                                    : completedFuture(null));
        }

        @Override
        public CompletableFuture<List<ByteString>> readBlocks(BackupPage page, List<BackupPage.Entry> entries) {
            return newReader()
                    .addBlocks(BackupPage.newBuilder().addAllEntries(entries).build())
                    .thenApply(BackupPage::getBlocksList);
        }

        private PageReader newReader() {
            return new PageReader(image, database, backup);
        }
    }
}
