package io.varve.engine.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.format.BackupFooter;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.identity.StoredRoots;
import io.varve.engine.log.LogReplica;
import io.varve.engine.log.ShardLog;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.StoreClock;
import io.varve.engine.stream.StreamOptions;
import io.varve.engine.stream.Streams;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.ObjectStore;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Creates or updates the backup in a store. See docs/backup.md. */
public final class Backup {
    private static final long SERVER_TIME_RESOLUTION_MILLIS = 1000;

    /** {@code serverTime} precedes every read of a shard. */
    private record Source(BackupSource store, Optional<Instant> serverTime) {}

    private Backup() {}

    /** Like the other overload, for a source that has no URI. It omits branches, and trusts {@code destination}. */
    public static CompletableFuture<BackupReport> createBackup(
            ObjectStore source,
            ObjectStore destination,
            String database,
            Environment environment,
            BackupProgress progress) {
        return createBackup(
                source,
                "",
                new BackupOptions(/* adoptsBackup= */ false, /* omitsBranches= */ true, /* trustsDestination= */ true),
                destination,
                database,
                environment,
                progress);
    }

    /** Copies what {@code destination} lacks, and then replaces its previous backup. Nodes may write meanwhile. {@code database} is empty for the whole cluster. */
    public static CompletableFuture<BackupReport> createBackup(
            ObjectStore source,
            String sourceUri,
            BackupOptions options,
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
                            transfer -> AdapterCalls.retryCall(
                                            () -> describeSource(source, sourceUri, identity),
                                            transfer.source().getEventLoop())
                                    .thenComposeAsync(
                                            origin -> runBackup(
                                                    transfer,
                                                    BackupFooter.newBuilder()
                                                            .setDatabase(database)
                                                            .setStartTimeMs(startTimeMillis)
                                                            .setShardCount(identity.shardCount())
                                                            .build(),
                                                    origin,
                                                    options),
                                            transfer.source().getEventLoop()));
                })
                .thenApply(progress::toReport);
    }

    private static CompletableFuture<Source> describeSource(ObjectStore source, String uri, ClusterIdentity identity) {
        return BackupSource.describeStore(source, uri, identity)
                .thenCombine(FingerprintedStore.readServerTime(source, ClusterIdentity.KEY), Source::new);
    }

    private static CompletableFuture<BackupFooter> runBackup(
            Transfer transfer, BackupFooter description, Source source, BackupOptions options) {
        Streams streams = new Streams(transfer.source(), StreamOptions.READ_ONLY, new StoredRoots());
        String database = description.getDatabase();
        // A refused backup, as of a misspelled name, must not claim the destination.
        CompletableFuture<?> nameCheck = database.isEmpty()
                ? completedFuture(null)
                : SnapshotRetry.runAttempts(
                        transfer.source(),
                        () -> new LogReplica(
                                        new ShardLog(
                                                transfer.source(),
                                                Requests.getShard(database, description.getShardCount())),
                                        streams,
                                        transfer.cache())
                                .readLatest(view -> DatabaseBackup.checkDatabase(view, database, options)));
        return nameCheck
                .thenCompose(ignored -> BackupHead.beginRun(transfer, database, source.store(), options.adoptsBackup()))
                .thenCompose(head -> {
                    BackupFooter.Builder next =
                            source.store().recordIn(head.footer().toBuilder().mergeFrom(description));
                    next.setStartTimeMs(correctStartMillis(next.getStartTimeMs(), source, transfer.destination()));
                    CompletableFuture<BackupHead> run = database.isEmpty()
                            ? new ClusterBackup(streams, head, description.getShardCount(), options)
                                    .runBackup(transfer, next)
                            : DatabaseBackup.runBackup(transfer, head, streams, next, options);
                    return run.exceptionallyCompose(error -> sweepAndFail(transfer, head, error));
                })
                .thenCompose(published ->
                        BackupSweep.sweepDestination(transfer, published).thenApply(ignored -> published.footer()));
    }

    private static CompletableFuture<BackupHead> sweepAndFail(Transfer transfer, BackupHead head, Throwable error) {
        return BackupSweep.sweepAfterFailure(transfer, head).handle((ignored, sweepError) -> {
            Throwable cause = Futures.unwrapCause(error);
            if (sweepError != null) {
                cause.addSuppressed(sweepError);
            }
            throw new CompletionException(cause);
        });
    }

    /** A start time must not be in the future (R8), so it yields to the clock of {@code destination}, or else to that of {@code source}. */
    private static long correctStartMillis(long hostMillis, Source source, StoreClient destination) {
        Environment environment = destination.getEnvironment();
        StoreClock.Offset offset = destination.getStoreClock().getOffset();
        if (offset == null) {
            long sourceMillis = source.serverTime().map(Instant::toEpochMilli).orElse(hostMillis);
            return hostMillis - sourceMillis < SERVER_TIME_RESOLUTION_MILLIS ? hostMillis : sourceMillis;
        }
        long hostOffsetMillis = environment.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(environment.nanoTime());
        return hostOffsetMillis <= offset.maxMillis()
                ? hostMillis
                : hostMillis - (hostOffsetMillis - offset.minMillis());
    }
}
