package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import io.varve.engine.catalog.DatabaseExport;
import io.varve.engine.catalog.DatabaseLineage;
import io.varve.engine.catalog.Databases;
import io.varve.engine.format.BackupFooter;
import io.varve.engine.format.BackupPage;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.stream.Streams;
import io.varve.protocol.Requests;
import io.varve.storage.ListPage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** One run of a backup of one database. It copies entries and blocks, because packs and index files hold other tenants' too. */
final class DatabaseBackup {
    private static final String PAGE_PREFIX = "pages/";
    private static final Pattern PAGE_KEY = Pattern.compile(PAGE_PREFIX + "[0-9a-f]{64}-\\d{1,18}");
    private static final int PARALLEL_PAGE_COUNT = 16;

    /** A page's key already has the hash of its content. */
    private static final long CONTENT_HASH = 0;

    private final Transfer transfer;
    private final BackupHead head;
    private final BackupOptions options;
    private final Inventory inventory;
    private final Map<String, String> keysByHash = new HashMap<>();

    private DatabaseBackup(
            Transfer transfer, BackupHead head, Map<String, ListPage.Entry> storedPages, BackupOptions options) {
        this.options = options;
        this.transfer = transfer;
        this.head = head;
        this.inventory = new Inventory(
                transfer,
                storedPages,
                options.trustsDestination() ? head.footer().getPageFingerprintsList() : List.of());
        findReusablePages(storedPages.keySet());
    }

    static CompletableFuture<BackupHead> runBackup(
            Transfer transfer, BackupHead head, Streams streams, BackupFooter.Builder next, BackupOptions options) {
        int shard = Requests.getShard(next.getDatabase(), next.getShardCount());
        return listPages(transfer)
                .thenApply(storedPages -> new DatabaseBackup(transfer, head, storedPages, options))
                .thenCompose(backup -> SnapshotRetry.runAttempts(
                        transfer.source(),
                        () -> ShardImage.readLatest(transfer, streams, shard)
                                .thenCompose(image -> backup.copyImage(image, next))))
                .thenCompose(ignored -> head.publishRun(transfer, next));
    }

    /** Returns the entry of {@code name}. Fails if it is absent, or if the backup would lack branches without the operator's consent. */
    static DatabaseEntry checkDatabase(IndexView view, String name, BackupOptions options) {
        DatabaseEntry database = Databases.getDatabase(view, name);
        List<String> branches = DatabaseExport.listOmittedBranches(view, name);
        checkState(
                options.omitsBranches() || branches.isEmpty(),
                "Database '%s' has the branches %s, which a backup of one database cannot hold. Back up the cluster, drop them, or pass --without-branches",
                name,
                branches);
        return database;
    }

    private CompletableFuture<Void> copyImage(ShardImage image, BackupFooter.Builder next) {
        PageReader reader = new PageReader(image, next.getDatabase(), next);
        return PreviousBackup.checkDatabase(transfer, head.footer(), image)
                .thenCompose(checked -> image.index.read(view -> checkDatabase(view, next.getDatabase(), options)))
                .thenCompose(checked ->
                        image.index.read(view -> DatabaseLineage.findLastRequestId(view, next.getDatabase())))
                .thenCompose(requestId -> {
                    next.setLastRequestId(requestId)
                            .clearPageKeys()
                            .clearPageFingerprints()
                            .clearPageSummaries();
                    return reader.visitPages(PARALLEL_PAGE_COUNT, page -> copyPage(reader, page, next));
                });
    }

    static CompletableFuture<Map<String, ListPage.Entry>> listPages(Transfer transfer) {
        return transfer.listDestination(PAGE_PREFIX).thenApply(pages -> {
            pages.keySet().removeIf(key -> !PAGE_KEY.matcher(key).matches());
            return pages;
        });
    }

    /** Returns the number of the run that wrote {@code pageKey}. */
    static long parseRun(String pageKey) {
        return Long.parseLong(pageKey.substring(pageKey.lastIndexOf('-') + 1));
    }

    /** Equal content can return, as when a tag is deleted. So a key that a published run may be deleting is never reused (R2). */
    private void findReusablePages(Set<String> keys) {
        Set<String> publishedKeys = new HashSet<>(head.footer().getPageKeysList());
        for (String key : keys) {
            if (publishedKeys.contains(key) || parseRun(key) > head.footer().getPublishedRun()) {
                keysByHash.put(key.substring(PAGE_PREFIX.length(), key.lastIndexOf('-')), key);
            }
        }
    }

    private CompletableFuture<Void> copyPage(PageReader reader, BackupPage page, BackupFooter.Builder next) {
        String hash = Hashing.sha256().hashBytes(page.toByteArray()).toString();
        int index = next.getPageKeysCount();
        next.addPageKeys("").addPageFingerprints(0).addPageSummaries(DatabaseExport.summarizePage(page));
        return findIntactPage(hash)
                .thenCompose(intactKey -> {
                    if (intactKey.isPresent()) {
                        transfer.recordReuse(intactKey.get());
                        return completedFuture(intactKey.get());
                    }
                    String key = PAGE_PREFIX + hash + "-" + head.footer().getStartedRun();
                    return reader.addBlocks(page)
                            .thenCompose(fullPage ->
                                    inventory.writeObject(key, CONTENT_HASH, ObjectContent.fromMessage(fullPage)))
                            .thenApply(ignored -> key);
                })
                .thenAccept(key -> {
                    keysByHash.put(hash, key);
                    next.setPageKeys(index, key).setPageFingerprints(index, inventory.getFingerprint(key));
                });
    }

    private CompletableFuture<Optional<String>> findIntactPage(String hash) {
        String key = keysByHash.get(hash);
        return key == null || inventory.isVerified(key)
                ? completedFuture(Optional.ofNullable(key))
                : inventory
                        .checkObject(key, CONTENT_HASH, () -> ObjectContent.readObject(transfer.destination(), key))
                        .thenApply(isIntact -> isIntact ? Optional.of(key) : Optional.empty());
    }
}
