package io.varve.verify.workload;

import static io.varve.verify.history.AsyncLoop.continueIfPresent;

import io.varve.client.ChangeFeed;
import io.varve.client.ExpiryRule;
import io.varve.client.TagInfo;
import io.varve.protocol.RequestId;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResults;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.TagCall;
import io.varve.verify.history.ClientCall.TagStep;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tags, restores, version expiry and change feeds. */
final class HistoryActions {
    private static final Duration MAX_TAG_LIFETIME = Duration.ofMillis(600);
    private static final int MAX_EXPIRED_VERSION_COUNT = 500;
    private static final int POLL_COUNT = 3;
    private static final int DELETE_ATTEMPT_COUNT = 2;

    private HistoryActions() {}

    /** Tags a version, expires the versions around it, reads it and usually deletes the tag. It then often reuses the name. */
    static CompletableFuture<?> tagVersion(Tenant tenant) {
        String name = tenant.worker.generateLabel();
        Tag tag = new Tag(name, name, tenant.selectPastVersion());
        return createTag(tenant, tag)
                .thenCompose(created -> expireVersions(tenant)
                        .thenCompose(unused -> tenant.worker.delayRandomly(MAX_TAG_LIFETIME))
                        .thenCompose(unused -> readTag(tenant, tag))
                        .thenCompose(unused -> tenant.random.nextInt(8) == 0
                                ? CompletableFuture.allOf()
                                : deleteTag(tenant, tag, created, DELETE_ATTEMPT_COUNT)
                                        .thenCompose(isDeleted -> isDeleted && created.isPresent()
                                                ? reuseName(tenant, created.get())
                                                : CompletableFuture.allOf())));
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
                    return sendExpiry(tenant, beforeVersion, tenant.selectObservedVersion())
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

    /** With an observed version, a count and a version select the same horizon, whatever is committed meanwhile. */
    private static CompletableFuture<Optional<Long>> sendExpiry(
            Tenant tenant, long beforeVersion, @Nullable Long observedVersion) {
        ExpiryRule rule = ExpiryRule.beforeVersion(beforeVersion);
        long horizon = observedVersion == null ? beforeVersion : Math.min(beforeVersion, observedVersion);
        if (observedVersion != null) {
            rule = (tenant.random.nextBoolean() ? rule : ExpiryRule.keepVersions(observedVersion - horizon + 1))
                    .withObservedVersion(observedVersion);
        }
        ExpiryRule sentRule = rule;
        return tenant.recordCall(
                new ClientCall.Expire(horizon, observedVersion),
                () -> tenant.database.expireVersionsAsync(sentRule),
                CallResult.Horizon::new);
    }

    /** Creates a namesake of the deleted {@code predecessor}, which neither its id nor a pending deletion of it may remove. */
    private static CompletableFuture<Void> reuseName(Tenant tenant, TagInfo predecessor) {
        Tag tag = new Tag(tenant.worker.generateLabel(), predecessor.name(), tenant.selectPastVersion());
        return createTag(tenant, tag)
                .thenCompose(created -> tenant.recordCall(
                                tag.describeCall(TagStep.DELETE_PREDECESSOR),
                                () -> tenant.database.deleteTagAsync(tag.name, predecessor.id()),
                                unused -> new CallResult.Done())
                        .thenCompose(unused -> tenant.worker.delayRandomly(MAX_TAG_LIFETIME))
                        .thenCompose(unused -> readTag(tenant, tag))
                        .thenCompose(unused -> CompletableFuture.allOf(deleteTag(tenant, tag, created, 1))));
    }

    private static CompletableFuture<Optional<TagInfo>> createTag(Tenant tenant, Tag tag) {
        return tenant.recordCall(
                tag.describeCall(TagStep.CREATE),
                () -> tenant.database.createTagAsync(tag.name, tag.version),
                unused -> new CallResult.Done());
    }

    private static CompletableFuture<Void> readTag(Tenant tenant, Tag tag) {
        return continueIfPresent(
                tenant.recordCall(
                        tag.describeCall(TagStep.OPEN),
                        () -> tenant.database.getSnapshotAsync(tag.name),
                        snapshot -> new CallResult.OpenedVersion(snapshot.getVersion())),
                snapshot -> ReadActions.readContent(tenant, snapshot));
    }

    /** Deletes {@code tag} by its id or its name, and returns whether one of up to {@code attemptCount} calls succeeded. */
    private static CompletableFuture<Boolean> deleteTag(
            Tenant tenant, Tag tag, Optional<TagInfo> created, int attemptCount) {
        return tenant.recordCall(
                        tag.describeCall(TagStep.DELETE),
                        () -> created.isPresent() && tenant.random.nextBoolean()
                                ? tenant.database.deleteTagAsync(
                                        tag.name, created.get().id())
                                : tenant.database.deleteTagAsync(tag.name),
                        unused -> new CallResult.Done())
                .thenCompose(result -> result.isEmpty() && attemptCount > 1
                        ? deleteTag(tenant, tag, created, attemptCount - 1)
                        : readTag(tenant, tag).thenApply(unused -> result.isPresent()));
    }

    private record Tag(String label, String name, long version) {
        TagCall describeCall(TagStep step) {
            return new TagCall(step, label, version);
        }
    }
}
