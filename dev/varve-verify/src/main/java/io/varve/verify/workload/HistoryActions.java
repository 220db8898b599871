package io.varve.verify.workload;

import static io.varve.verify.history.AsyncLoop.continueIfPresent;

import io.varve.client.ChangeFeed;
import io.varve.protocol.RequestId;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResults;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.TagCall;
import io.varve.verify.history.ClientCall.TagStep;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Tags, restores, version expiry and change feeds. */
final class HistoryActions {
    private static final Duration MAX_TAG_LIFETIME = Duration.ofMillis(600);
    private static final int MAX_EXPIRED_VERSION_COUNT = 500;
    private static final int POLL_COUNT = 3;

    private HistoryActions() {}

    /** Tags a version, expires the versions around it, reads it and usually deletes the tag. */
    static CompletableFuture<?> tagVersion(Tenant tenant) {
        String tag = tenant.worker.generateLabel();
        long version = tenant.selectPastVersion();
        return tenant.recordCall(
                        new TagCall(TagStep.CREATE, tag, version),
                        () -> tenant.database.createTagAsync(tag, version),
                        unused -> new CallResult.Done())
                .thenCompose(unused -> expireVersions(tenant))
                .thenCompose(unused -> tenant.worker.delayRandomly(MAX_TAG_LIFETIME))
                .thenCompose(unused -> readTag(tenant, tag, version))
                .thenCompose(unused ->
                        tenant.random.nextInt(8) == 0 ? CompletableFuture.allOf() : deleteTag(tenant, tag, version));
    }

    static CompletableFuture<?> restoreVersion(Tenant tenant) {
        RequestId id = tenant.worker.generateRequestId();
        ClientCall.RestoreVersion restore =
                new ClientCall.RestoreVersion(tenant.worker.generateLabel(), id.toString(), tenant.selectPastVersion());
        Supplier<CompletableFuture<?>> send = () -> tenant.sendWrite(
                restore,
                tenant.database.newRestore(restore.version()).requestId(id).message(restore.label())::commitAsync);
        tenant.worker.saveRequest(send);
        return send.get();
    }

    /** Expires only versions whose manifests it has just recorded, and only in half of the databases. */
    static CompletableFuture<Void> expireVersions(Tenant tenant) {
        if (tenant.index % 4 != 1 && tenant.index % 4 != 2) {
            return CompletableFuture.allOf();
        }
        return continueIfPresent(
                tenant.reader.listVersions(tenant.knownHorizon, MAX_EXPIRED_VERSION_COUNT), versions -> {
                    long beforeVersion = versions.isEmpty()
                            ? 0
                            : tenant.worker.selectFrom(versions).version() + 1;
                    return tenant.recordCall(
                                    new ClientCall.Expire(beforeVersion),
                                    () -> tenant.database.expireVersionsAsync(beforeVersion),
                                    CallResult.Horizon::new)
                            .thenAccept(
                                    horizon -> tenant.knownHorizon = Math.max(tenant.knownHorizon, horizon.orElse(0L)));
                });
    }

    static CompletableFuture<?> watchVersions(Tenant tenant) {
        long afterVersion = tenant.selectPastVersion();
        return pollFeed(tenant, tenant.database.watch(afterVersion), afterVersion, POLL_COUNT);
    }

    private static CompletableFuture<Void> pollFeed(
            Tenant tenant, ChangeFeed feed, long afterVersion, int remainingCount) {
        if (remainingCount == 0) {
            return CompletableFuture.allOf();
        }
        return tenant.recordCall(
                        new ClientCall.PollFeed(afterVersion),
                        () -> tenant.random.nextInt(4) == 0
                                ? tenant.worker
                                        .cancelSoon(feed.pollAsync(afterVersion))
                                        .exceptionallyCompose(error -> error instanceof CancellationException
                                                ? feed.pollAsync(afterVersion)
                                                : CompletableFuture.failedFuture(error))
                                : feed.pollAsync(afterVersion),
                        CallResults::convertVersions)
                .thenCompose(versions -> pollFeed(
                        tenant, feed, afterVersion + versions.map(List::size).orElse(0), remainingCount - 1));
    }

    private static CompletableFuture<Void> readTag(Tenant tenant, String tag, long version) {
        return continueIfPresent(
                tenant.recordCall(
                        new TagCall(TagStep.OPEN, tag, version),
                        () -> tenant.database.getSnapshotAsync(tag),
                        snapshot -> new CallResult.OpenedVersion(snapshot.getVersion())),
                snapshot -> ReadActions.readContent(tenant, snapshot));
    }

    private static CompletableFuture<Void> deleteTag(Tenant tenant, String tag, long version) {
        return tenant.recordCall(
                        new TagCall(TagStep.DELETE, tag, version),
                        () -> tenant.database.deleteTagAsync(tag),
                        unused -> new CallResult.Done())
                .thenCompose(unused -> readTag(tenant, tag, version));
    }
}
