package io.varve.engine.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.catalog.Databases;
import io.varve.engine.format.BackupFooter;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.identity.StoredRoots;
import io.varve.engine.log.LogReplica;
import io.varve.engine.log.ShardLog;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.StoreClock;
import io.varve.engine.store.StoreLocation;
import io.varve.engine.stream.StreamOptions;
import io.varve.engine.stream.Streams;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.ObjectStore;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Creates or updates the backup in a store. See docs/backup.md. */
public final class Backup {
    private static final int MAX_FINGERPRINT_ATTEMPT_COUNT = 10;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** {@code creationTime} is when the store received its {@code cluster} object. */
    record Source(String location, Optional<Instant> creationTime) {}

    private Backup() {}

    /** Like the other overload, for a source that has no URI. */
    public static CompletableFuture<BackupReport> createBackup(
            ObjectStore source,
            ObjectStore destination,
            String database,
            Environment environment,
            BackupProgress progress) {
        return createBackup(source, "", /* adoptsBackup= */ false, destination, database, environment, progress);
    }

    /** Copies what {@code destination} lacks, and then replaces its previous backup. Nodes may write meanwhile. {@code database} is empty for the whole cluster.
     * {@code adoptsBackup} accepts a backup whose source had another location. */
    public static CompletableFuture<BackupReport> createBackup(
            ObjectStore source,
            String sourceUri,
            boolean adoptsBackup,
            ObjectStore destination,
            String database,
            Environment environment,
            BackupProgress progress) {
        long startTimeMillis = environment.currentTimeMillis();
        return ClusterIdentity.read(source, environment)
                .thenCompose(stored -> {
                    ClusterIdentity identity = stored.orElseThrow(() -> new IllegalStateException(
                            "The source store holds no Varve cluster: the object 'cluster' does not exist"));
                    return Transfer.runTransfer(
                            new StoreClient(source, identity.format(), environment),
                            new StoreClient(destination, identity.format(), environment),
                            progress,
                            transfer -> describeLocation(
                                            source,
                                            sourceUri,
                                            transfer.source().getEventLoop(),
                                            MAX_FINGERPRINT_ATTEMPT_COUNT)
                                    .thenComposeAsync(
                                            origin -> runBackup(
                                                    transfer,
                                                    BackupFooter.newBuilder()
                                                            .setDatabase(database)
                                                            .setSourceLocation(origin.location())
                                                            .setStartTimeMs(startTimeMillis)
                                                            .setShardCount(identity.shardCount())
                                                            .build(),
                                                    origin,
                                                    adoptsBackup),
                                            transfer.source().getEventLoop()));
                })
                .thenApply(progress::toReport);
    }

    /** Omits the query of {@code uri}, whose settings and endpoint differ between the hosts that reach one store. */
    private static CompletableFuture<Source> describeLocation(
            ObjectStore source, String uri, EventLoop eventLoop, int attemptCount) {
        return FingerprintedStore.readFingerprint(source, ClusterIdentity.KEY)
                .thenApply(fingerprint -> StoreLocation.resolveUri(uri).replaceFirst("/?(\\?.*)?$", "")
                        + (fingerprint.isEmpty() ? "" : " (" + fingerprint + ")"))
                .thenCombine(FingerprintedStore.readWriteTime(source, ClusterIdentity.KEY), Source::new)
                .exceptionallyComposeAsync(
                        error -> attemptCount > 1
                                ? describeLocation(source, uri, eventLoop, attemptCount - 1)
                                : CompletableFuture.failedFuture(error),
                        task -> eventLoop.schedule(RETRY_DELAY_NANOS, task));
    }

    private static CompletableFuture<BackupFooter> runBackup(
            Transfer transfer, BackupFooter description, Source source, boolean adoptsBackup) {
        Streams streams = new Streams(transfer.source(), StreamOptions.READ_ONLY, new StoredRoots());
        String database = description.getDatabase();
        // A misspelled name must not claim the destination.
        CompletableFuture<?> nameCheck = database.isEmpty()
                ? completedFuture(null)
                : new LogReplica(
                                new ShardLog(
                                        transfer.source(), Requests.getShard(database, description.getShardCount())),
                                streams,
                                transfer.cache())
                        .readLatest(view -> Databases.getDatabase(view, database));
        return nameCheck
                .thenCompose(ignored -> BackupHead.beginRun(transfer, database, source, adoptsBackup))
                .thenCompose(head -> {
                    BackupFooter.Builder next = head.footer().toBuilder().mergeFrom(description);
                    next.setStartTimeMs(next.getStartTimeMs() - measureClockLeadMillis(transfer.destination()));
                    return database.isEmpty()
                            ? new ClusterBackup(streams, head, description.getShardCount()).runBackup(transfer, next)
                            : new DatabaseBackup(transfer, head).runBackup(streams, next);
                });
    }

    /** Returns how far this host's clock is ahead of that of {@code store}. A start time must not be in the future (R8). */
    private static long measureClockLeadMillis(StoreClient store) {
        Environment environment = store.getEnvironment();
        StoreClock.Offset offset = store.getStoreClock().getOffset();
        long hostOffsetMillis = environment.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(environment.nanoTime());
        return offset == null || hostOffsetMillis <= offset.maxMillis() ? 0 : hostOffsetMillis - offset.minMillis();
    }
}
