package io.varve.engine.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.catalog.DatabaseExport;
import io.varve.engine.format.BackupPage;
import io.varve.engine.format.PageSummary;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.RestorePage;
import io.varve.protocol.v1.RestorePlan;
import io.varve.protocol.v1.UpdateStep;
import io.varve.storage.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Brings a copy of a database in a running cluster to the version of a backup. Confined to one event loop. */
public final class CopyUpdater {
    private static final int PARALLEL_BLOCK_PAGE_COUNT = 8;
    private static final int PARALLEL_PAGE_COUNT = 32;
    /** New idempotency keys are spread over all pages of their family, so the entries of several pages share a request. */
    private static final int MIN_BATCH_BYTES = 32 << 10;

    /** The requests to the cluster that has the copy. */
    public interface Target {
        CompletableFuture<RestorePlan> planRestore(String database, RestorePage firstPage);

        /** Returns the version in the receipt. */
        CompletableFuture<Long> sendStep(String database, RestorePage page);

        /** Drops the staging copy that {@code plan} describes, or fails if its caller wants to keep it. */
        CompletableFuture<?> dropStagingCopy(String database, RestorePlan plan);
    }

    /** {@code isFinal} tells whether the source was read-only at the backup. */
    public record Report(BackupReport transfer, boolean isFinal) {}

    private final DatabaseRestore restore;
    private final PageSource source;
    private final Target target;
    private final BackupProgress progress;
    private final EventLoop eventLoop;
    private final UpdateStep.Builder step = UpdateStep.newBuilder();
    private final Set<Long> requiredVersions = new TreeSet<>();
    private final BackupPage.Builder lastPage = BackupPage.newBuilder();
    private final BackupPage.Builder batch = BackupPage.newBuilder();

    private CopyUpdater(DatabaseRestore restore, PageSource source, Target target, BackupProgress progress) {
        this.restore = restore;
        this.source = source;
        this.target = target;
        this.progress = progress;
        this.eventLoop = restore.getEventLoop();
    }

    /** Like {@link DatabaseRestore#restoreDatabase}, for a name that may hold an earlier copy. A second call completes an interrupted one. */
    public static CompletableFuture<Report> updateDatabase(
            ObjectStore backupStore,
            @Nullable String database,
            DatabaseRestore.Destination destination,
            Target target,
            Environment environment,
            BackupProgress progress) {
        return DatabaseRestore.runRestore(
                backupStore,
                database,
                destination,
                environment,
                progress,
                restore -> restore.openSource()
                        .thenCompose(source -> source.readFirstPage()
                                .thenCompose(firstPage -> new CopyUpdater(restore, source, target, progress)
                                        .runPlan(firstPage)
                                        .thenApply(ignored -> new Report(
                                                restore.createReport(),
                                                firstPage.getSourcePolicy().getIsFinal())))));
    }

    private CompletableFuture<Void> runPlan(BackupPage firstPage) {
        String name = restore.getDestinationName();
        return target.planRestore(name, restore.encodePage(firstPage, List.of()).build())
                .thenComposeAsync(
                        plan -> switch (plan.getAction()) {
                            case COPY -> restore.sendPages(/* isUpdate= */ true);
                            case UPDATE -> sendChanges(firstPage, plan.getVersion());
                            case REPLACE ->
                                target.dropStagingCopy(name, plan)
                                        .thenRun(progress::recordEffect)
                                        .thenComposeAsync(
                                                ignored -> restore.sendPages(/* isUpdate= */ true), eventLoop);
                            default -> throw new IllegalStateException("Unknown action " + plan.getActionValue());
                        },
                        eventLoop);
    }

    private CompletableFuture<Void> sendChanges(BackupPage firstPage, long baseVersion) {
        step.setBaseVersion(baseVersion);
        Predicate<PageSummary> isNewer = page -> page.getMaxVersion() > baseVersion;
        return source.visitPages(
                        page -> page.getKind() == PageSummary.Kind.TAGS
                                || (page.getKind() == PageSummary.Kind.MANIFESTS
                                        && page.getMaxVersion() >= baseVersion),
                        PARALLEL_PAGE_COUNT,
                        this::collectRequirements)
                .thenCompose(ignored -> {
                    step.addAllRequiredVersions(requiredVersions);
                    return sendStep(UpdateStep.Kind.BEGIN, firstPage, List.of());
                })
                .thenCompose(updateId -> {
                    progress.recordEffect();
                    step.setUpdateId(updateId).clearRequiredVersions();
                    return CompletableFuture.allOf(
                            source.visitPages(
                                    isNewer.and(page -> page.getKind() == PageSummary.Kind.BLOCKS),
                                    PARALLEL_BLOCK_PAGE_COUNT,
                                    page -> sendBlocks(page, selectNewEntries(page))),
                            source.visitPages(
                                    isNewer.and(page -> page.getKind() != PageSummary.Kind.BLOCKS),
                                    PARALLEL_PAGE_COUNT,
                                    this::addToBatch));
                })
                .thenCompose(ignored -> flushBatch())
                .thenCompose(ignored -> sendStep(UpdateStep.Kind.FINISH, lastPage.build(), List.of()))
                .thenAccept(version -> {});
    }

    /** Finds the versions up to the base that the copy must still have, because a tag or a later restore names them. */
    private CompletableFuture<Void> collectRequirements(BackupPage page) {
        long baseVersion = step.getBaseVersion();
        if (DatabaseExport.summarizePage(page).getKind() == PageSummary.Kind.TAGS) {
            lastPage.addAllEntries(page.getEntriesList());
        }
        LongStream.Builder versions = LongStream.builder();
        DatabaseExport.decodeTaggedVersions(page).forEach(versions::add);
        for (Manifest manifest : DatabaseExport.decodeManifests(page)) {
            if (manifest.getVersion() == baseVersion) {
                step.setBaseCommitTimeMs(manifest.getCommitTimeMs());
            } else if (manifest.getVersion() > baseVersion && manifest.hasRestoredVersion()) {
                versions.add(manifest.getRestoredVersion());
            }
        }
        versions.build().filter(version -> version < baseVersion).forEach(requiredVersions::add);
        return completedFuture(null);
    }

    private List<BackupPage.Entry> selectNewEntries(BackupPage page) {
        return page.getEntriesList().stream()
                .filter(entry -> DatabaseExport.getChangedVersion(entry) > step.getBaseVersion())
                .toList();
    }

    /** Halves {@code entries} while an earlier attempt has added only some of their blocks. */
    private CompletableFuture<Void> sendBlocks(BackupPage page, List<BackupPage.Entry> entries) {
        List<BackupPage.Entry> added = entries.stream()
                .filter(entry -> DatabaseExport.addsBlockAfter(entry, step.getBaseVersion()))
                .toList();
        return source.readBlocks(page, added)
                .thenCompose(blocks -> sendStep(
                        UpdateStep.Kind.ADD,
                        BackupPage.newBuilder().addAllEntries(entries).build(),
                        DatabaseRestore.encodeBlocks(added, blocks)))
                .thenCompose(result -> result != 0
                        ? completedFuture(null)
                        : sendBlocks(page, entries.subList(0, entries.size() / 2))
                                .thenCompose(ignored ->
                                        sendBlocks(page, entries.subList(entries.size() / 2, entries.size()))));
    }

    private CompletableFuture<Void> addToBatch(BackupPage page) {
        if (page.hasUnlistedBareIssueTimeMs()) {
            lastPage.setUnlistedIssueTimeMs(page.getUnlistedIssueTimeMs())
                    .setUnlistedBareIssueTimeMs(page.getUnlistedBareIssueTimeMs());
        }
        batch.addAllEntries(selectNewEntries(page)).addAllFutureRequestIds(page.getFutureRequestIdsList());
        return batch.build().getSerializedSize() < MIN_BATCH_BYTES ? completedFuture(null) : flushBatch();
    }

    private CompletableFuture<Void> flushBatch() {
        BackupPage page = batch.build();
        batch.clear();
        return page.getSerializedSize() == 0
                ? completedFuture(null)
                : sendStep(UpdateStep.Kind.ADD, page, List.of()).thenAccept(result -> {});
    }

    private CompletableFuture<Long> sendStep(UpdateStep.Kind kind, BackupPage content, List<NewBlock> blocks) {
        RestorePage page = restore.encodePage(content, blocks)
                .setUpdate(step.setKind(kind))
                .build();
        return target.sendStep(restore.getDestinationName(), page)
                .thenApply(result -> {
                    progress.recordCopy(page.getSerializedSize());
                    return result;
                })
                .whenCompleteAsync((result, error) -> {}, eventLoop);
    }
}
