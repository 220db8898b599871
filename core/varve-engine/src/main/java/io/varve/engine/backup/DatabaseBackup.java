package io.varve.engine.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import io.varve.engine.catalog.DatabaseLineage;
import io.varve.engine.format.BackupFooter;
import io.varve.engine.format.BackupPage;
import io.varve.engine.stream.Streams;
import io.varve.protocol.Requests;
import java.util.HashMap;
import java.util.HashSet;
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

    private final Transfer transfer;
    private final BackupHead head;
    private final Map<String, String> verifiedKeysByHash = new HashMap<>();
    private final Map<String, String> reusableKeysByHash = new HashMap<>();

    DatabaseBackup(Transfer transfer, BackupHead head) {
        this.transfer = transfer;
        this.head = head;
    }

    CompletableFuture<BackupHead> runBackup(Streams streams, BackupFooter.Builder next) {
        int shard = Requests.getShard(next.getDatabase(), next.getShardCount());
        return listPageKeys(transfer)
                .thenAccept(this::findReusablePages)
                .thenCompose(ignored -> SnapshotRetry.runAttempts(
                        transfer.source(),
                        () -> ShardImage.readLatest(transfer, streams, shard)
                                .thenCompose(image -> PreviousBackup.checkDatabase(transfer, head.footer(), image)
                                        .thenCompose(checked -> image.index.read(
                                                view -> DatabaseLineage.findLastRequestId(view, next.getDatabase())))
                                        .thenAccept(next::setLastRequestId)
                                        .thenApply(recorded -> image))
                                .thenCompose(image -> {
                                    PageReader reader =
                                            new PageReader(image, next.getDatabase(), next.getStartTimeMs());
                                    next.clearPageKeys();
                                    return reader.visitPages(PARALLEL_PAGE_COUNT, page -> copyPage(reader, page, next));
                                })))
                .thenCompose(ignored -> head.publishRun(transfer, next));
    }

    static CompletableFuture<Set<String>> listPageKeys(Transfer transfer) {
        return transfer.listDestination(PAGE_PREFIX).thenApply(keys -> {
            keys.removeIf(key -> !PAGE_KEY.matcher(key).matches());
            return keys;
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
                reusableKeysByHash.put(key.substring(PAGE_PREFIX.length(), key.lastIndexOf('-')), key);
            }
        }
    }

    private CompletableFuture<Void> copyPage(PageReader reader, BackupPage page, BackupFooter.Builder next) {
        String hash = Hashing.sha256().hashBytes(page.toByteArray()).toString();
        int index = next.getPageKeysCount();
        next.addPageKeys("");
        return findIntactPage(hash)
                .thenCompose(intactKey -> {
                    if (intactKey.isPresent()) {
                        transfer.recordReuse(intactKey.get());
                        return completedFuture(intactKey.get());
                    }
                    String key = PAGE_PREFIX + hash + "-" + head.footer().getStartedRun();
                    return reader.addBlocks(page)
                            .thenCompose(fullPage -> transfer.writeObject(key, ObjectContent.fromMessage(fullPage)))
                            .thenApply(ignored -> key);
                })
                .thenAccept(key -> {
                    verifiedKeysByHash.put(hash, key);
                    next.setPageKeys(index, key);
                });
    }

    private CompletableFuture<Optional<String>> findIntactPage(String hash) {
        String key = reusableKeysByHash.get(hash);
        return key == null || verifiedKeysByHash.containsKey(hash)
                ? completedFuture(Optional.ofNullable(verifiedKeysByHash.get(hash)))
                : ObjectContent.findIntact(ObjectContent.readObject(transfer.destination(), key))
                        .thenApply(content -> content.map(ignored -> key));
    }
}
