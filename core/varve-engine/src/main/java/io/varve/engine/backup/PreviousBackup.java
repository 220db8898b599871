package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.catalog.DatabaseExport;
import io.varve.engine.catalog.DatabaseLineage;
import io.varve.engine.format.BackupFooter;
import io.varve.engine.index.IndexCache;
import io.varve.engine.ledger.ImportLedger;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Checks that the source continues the published backup, which may be the only copy of its data. */
final class PreviousBackup {
    /** The cache is separate, because two copies of a store can give one name to different files. */
    private static final long CACHE_BYTES = 4 << 20;

    private PreviousBackup() {}

    /** Returns the published state of {@code shard}, unless there is none or its snapshot is damaged. */
    static CompletableFuture<Optional<ShardImage>> readShard(Transfer transfer, BackupFooter published, int shard) {
        return published.getPublishedRun() == 0
                ? completedFuture(Optional.empty())
                : ObjectContent.findIntact(ShardImage.readBackup(
                        transfer.destination(),
                        new IndexCache(CACHE_BYTES, transfer.destination().getEnvironment()),
                        shard,
                        published.getPublishedRun()));
    }

    static CompletableFuture<Void> checkShard(Optional<ShardImage> previous, ShardImage source) {
        return previous.map(image -> checkHeadsAfter("", image, source)).orElse(completedFuture(null));
    }

    private static CompletableFuture<Void> checkHeadsAfter(String name, ShardImage previous, ShardImage source) {
        return ObjectContent.findIntact(previous.index.read(view -> DatabaseLineage.listHeads(view, name)))
                .thenApply(heads -> heads.orElse(List.of()))
                .thenCompose(heads -> heads.isEmpty()
                        ? completedFuture(null)
                        : checkHeads(heads, source)
                                .thenComposeAsync(
                                        ignored -> checkHeadsAfter(
                                                heads.get(heads.size() - 1).name(), previous, source),
                                        source.store.getEventLoop()));
    }

    static CompletableFuture<Void> checkDatabase(Transfer transfer, BackupFooter published, ShardImage source) {
        if (published.getPageKeysCount() == 0) {
            return completedFuture(null);
        }
        return ObjectContent.findIntact(ObjectContent.readPage(transfer.destination(), published.getPageKeys(0)))
                .thenCompose(page -> page.isEmpty()
                        ? completedFuture(null)
                        : checkHead(DatabaseLineage.decodeHead(published, page.get()), source));
    }

    private static CompletableFuture<Void> checkHead(DatabaseLineage.Head head, ShardImage source) {
        return source.index
                .read(view -> DatabaseExport.getFirstVersion(view, head.name()))
                .thenCompose(firstVersion -> {
                    checkState(
                            head.entry().getFirstVersion() == firstVersion,
                            "The destination holds a backup of a dropped database '%s', and another one now has that name; use another URI",
                            head.name());
                    return checkHeads(List.of(head), source);
                });
    }

    private static CompletableFuture<Void> checkHeads(List<DatabaseLineage.Head> heads, ShardImage source) {
        return source.index
                .read(view -> heads.stream()
                        .filter(head -> DatabaseLineage.hasDiverged(
                                view, head, () -> ImportLedger.deniesRequest(view, head.name(), head.requestId())))
                        .findFirst())
                .thenAccept(diverged -> diverged.ifPresent(head -> {
                    throw new IllegalStateException(
                            "The destination holds version %d of database '%s' from another copy of this cluster's store; use another URI"
                                    .formatted(head.entry().getVersion(), head.name()));
                }));
    }
}
