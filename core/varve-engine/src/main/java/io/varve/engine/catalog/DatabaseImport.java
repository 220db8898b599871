package io.varve.engine.catalog;

import static io.varve.engine.catalog.RestorePages.checkPage;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.format.BackupPage;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.PendingImport;
import io.varve.engine.format.PendingImportOrBuilder;
import io.varve.engine.format.SourcePolicy;
import io.varve.engine.format.VersionRange;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.RestoredDatabases;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RestorePage;
import io.varve.protocol.v1.RestorePlan;
import io.varve.protocol.v1.UpdateStep;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a database from the pages of a {@link DatabaseExport}. Until the last page, its entry is that of a dropped one. */
public final class DatabaseImport {
    /** The receipt's page index for a restore that has already ended. */
    public static final int COMPLETE_PAGE_INDEX = Integer.MAX_VALUE;

    /** The outcomes that this cluster has under the name of the import. */
    public interface Ledger {
        /** Records that the source of the backup decided {@code ids}, except those that took effect in this cluster. */
        void recordUnknownOutcomes(List<RequestId> ids);

        /** Returns whether the commit of {@code manifest} provably never ran in this cluster. */
        boolean deniesCommit(Manifest manifest);
    }

    private DatabaseImport() {}

    /** Returns whether {@code pending} restores a dropped database from its own backup, whose outcomes this cluster's ledger has. */
    static boolean isOwnRestore(PendingImportOrBuilder pending) {
        return pending.hasDroppedEntry() && !pending.hasSourcePolicy();
    }

    public static Response restorePage(Decision decision, Request request, Ledger ledger) {
        String name = request.getDatabase();
        RestorePage page = request.getRestorePage();
        if (page.hasUpdate() && page.getUpdate().getKind() != UpdateStep.Kind.COPY) {
            return DatabaseUpdate.decideStep(decision, request, ledger);
        }
        DatabaseEntry stored = Databases.findEntry(decision.getView(), name);
        if (stored != null
                && !stored.getDropped()
                && stored.hasRestoredBackupId()
                && stored.getRestoredBackupId() == page.getBackupId()) {
            return newResponse(decision, request, COMPLETE_PAGE_INDEX);
        }
        PendingImport.Builder pending = continueImport(decision, request, stored);
        int index = pending.getNextPageIndex();
        checkPage(page, Integer.compareUnsigned(page.getIndex(), index) <= 0, "is ahead of page " + index);
        // The entries of the dropped database have the same keys, and refer to other objects. A tombstone is not
        // enough:
        // IndexView.scanAbove would prefer an old removal to an imported one with a lower version.
        boolean isReleasing =
                index == 0 && !pending.getIsRenumbered() && ErasureQueue.awaitsPurge(decision.getView(), name);
        if (page.getIndex() == index && !isReleasing) {
            if (pending.getImportId() == 0) {
                pending.setImportId(decision.getLogPosition());
            }
            DatabaseEntry.Builder database = RestorePages.readPage(
                            page,
                            content -> writeEntries(
                                    decision,
                                    request,
                                    renumberPage(content, pending),
                                    index == 0 ? null : stored,
                                    pending,
                                    ledger))
                    .toBuilder()
                    .setDropped(true)
                    .setPendingImport(pending.setNextPageIndex(index + 1));
            if (page.getIsLast()) {
                finishImport(decision, request, database);
            } else {
                Databases.putDatabase(decision, name, database);
            }
        }
        return newResponse(decision, request, pending.getNextPageIndex());
    }

    private static Response newResponse(Decision decision, Request request, int nextPageIndex) {
        return Response.newBuilder()
                .setReceipt(Databases.newReceipt(
                        request, nextPageIndex, decision.getWallTime().millis()))
                .build();
    }

    /** Returns the entry that a drop of the unfinished import {@code stored} leaves. */
    static DatabaseEntry abandonImport(Decision decision, String name, DatabaseEntry stored) {
        PendingImport pending = stored.getPendingImport();
        if (isOwnRestore(pending)) {
            return pending.getDroppedEntry().toBuilder().clearTagCount().build();
        }
        RestoredDatabases.recordRestore(decision.getView(), decision.getBatch(), name, 0, 0);
        return (pending.hasDroppedEntry() ? coverEntries(pending.getDroppedEntry(), stored) : stored.toBuilder())
                .clearPendingImport()
                .clearTagCount()
                .build();
    }

    /** Returns {@code local} with the numbers of {@code source}, some of whose entries the name has. Their release needs that, and so does R88. */
    static DatabaseEntry.Builder coverEntries(DatabaseEntry local, DatabaseEntry source) {
        return local.toBuilder()
                .setVersion(source.getVersion())
                .setCommitTimeMs(source.getCommitTimeMs())
                .setNextBlockId(source.getNextBlockId())
                .clearPreparedCommit()
                .clearOrigins()
                .addAllOrigins(source.getOriginsList());
    }

    private static PendingImport.Builder continueImport(
            Decision decision, Request request, @Nullable DatabaseEntry stored) {
        String name = request.getDatabase();
        RestorePage page = request.getRestorePage();
        PendingImport.Builder pending = PendingImport.newBuilder().setBackupId(page.getBackupId());
        if (stored != null && stored.hasPendingImport()) {
            if (stored.getPendingImport().getBackupId() == page.getBackupId()) {
                return stored.getPendingImport().toBuilder();
            }
            if (page.hasUpdate()) {
                throw RestorePlans.newRefusal(
                        "The name '" + name
                                + "' has an unfinished restore of another backup; remove it with 'varve db drop', and run the update again");
            }
        }
        if (page.hasUpdate()) {
            return page.getIndex() == 0 ? beginFullUpdate(decision, request, stored, pending) : pending;
        }
        if (stored == null) {
            return pending;
        }
        if (stored.hasPendingImport() && !page.getIsOwnBackup()) {
            throw new FailureException(
                    FailureCode.DATABASE_EXISTS,
                    "The name '" + name
                            + "' has an unfinished restore of another backup, or one that another release began; finish it with the same backup and command line, or restore under a new name");
        }
        if (!page.getIsOwnBackup()) {
            // The versions and block ids of a name never get other content, even after a drop.
            throw new FailureException(
                    FailureCode.DATABASE_EXISTS,
                    "The name '" + name
                            + "' has been used by another database or by a restore of another backup; restore under a new name, or pass --update if it has an earlier copy of this one");
        }
        if (!stored.getDropped() || stored.hasPendingImport()) {
            throw new FailureException(
                    FailureCode.DATABASE_EXISTS,
                    "Database '" + name
                            + "' exists, or has an unfinished restore of another backup; drop it first, or restore under a new name");
        }
        return pending.setDroppedEntry(stored);
    }

    private static PendingImport.Builder beginFullUpdate(
            Decision decision, Request request, @Nullable DatabaseEntry stored, PendingImport.Builder pending) {
        RestorePage page = request.getRestorePage();
        if (RestorePlans.createPlan(decision.getView(), request, page).getAction() != RestorePlan.Action.COPY) {
            throw RestorePlans.newRefusal("Database '" + request.getDatabase()
                    + "' appeared while its update was prepared; run the update again");
        }
        pending.setSourcePolicy(RestorePages.<SourcePolicy>readPage(page, BackupPage::getSourcePolicy));
        if (stored != null) {
            pending.setDroppedEntry(stored).setIsRenumbered(RestorePlans.isStagingCopy(stored, page));
            if (pending.getIsRenumbered()) {
                // The blocks of an unfinished commit have the ids that the import assigns.
                PreparedCommits.undoIfPresent(decision, request.getDatabase(), stored);
            }
        }
        return pending;
    }

    /** Marks {@code database} as restored by {@code decision}. */
    static void recordImport(Decision decision, DatabaseEntry.Builder database) {
        database.setImportPosition(decision.getLogPosition())
                .setImportVersion(database.getVersion())
                .clearRestoredBackupId()
                .setCreationTimeUs(decision.getLeaderUptimeMicros());
    }

    private static void finishImport(Decision decision, Request request, DatabaseEntry.Builder database) {
        String name = request.getDatabase();
        PendingImport pending = database.getPendingImport();
        long unlistedBareTimeMillis = getUnlistedBareTimeMillis(database.build());
        recordImport(decision, database.setDropped(false).clearPendingImport());
        database.setVersionReuse(Removals.classifyFullCopy(pending, database.getVersion()));
        database.setUsage(Usage.importUsage(database.build(), pending));
        if (pending.hasDroppedEntry()) {
            KeyEntries.completeImport(decision, name, pending.getImportId());
        }
        if (pending.hasSourcePolicy()) {
            CopyState.adoptPolicy(decision, request, database, pending.getSourcePolicy());
        } else {
            database.setRestoredBackupId(pending.getBackupId());
            CopiedPolicies.keepRetention(decision, name, pending.getSourceRetentionMs());
        }
        if (isOwnRestore(pending)) {
            publishAfterDrop(decision, request, database, pending.getDroppedEntry());
        } else {
            RestoredDatabases.recordRestore(
                    decision.getView(),
                    decision.getBatch(),
                    name,
                    unlistedBareTimeMillis,
                    pending.getUnlistedIssueTimeMs());
            Databases.putDatabase(decision, name, database);
        }
        if (Retention.getHorizon(database.build()) > 0) {
            // The source may not have released its expired versions yet.
            ReleaseQueue.addDatabase(decision, name);
        }
    }

    /** R8: returns the latest issue time of a bare UUID that the backup of {@code source} may hold without listing it. */
    private static long getUnlistedBareTimeMillis(DatabaseEntry source) {
        PendingImport pending = source.getPendingImport();
        if (pending.hasUnlistedBareIssueTimeMs()) {
            return pending.getUnlistedBareIssueTimeMs();
        }
        // The list of an earlier release is complete from its oldest id on, unless the source itself was restored.
        // Nothing else in such a backup bounds the omitted ids without a clock.
        boolean hasList = pending.hasOldestListedTimeMs() || pending.getUnlistedIssueTimeMs() > 0;
        return hasList && source.getImportPosition() == 0
                ? Math.max(pending.getUnlistedIssueTimeMs(), pending.getOldestListedTimeMs())
                : RestoredDatabases.UNBOUNDED_TIME_MILLIS;
    }

    /** Publishes a restore of the backup's latest version, above every version that the name has had (P2). */
    private static void publishAfterDrop(
            Decision decision, Request request, DatabaseEntry.Builder database, DatabaseEntry dropped) {
        String name = request.getDatabase();
        long backupVersion = database.getVersion();
        long lastVersion = Math.max(dropped.getVersion(), backupVersion);
        if (lastVersion > backupVersion) {
            // The versions in between are lost, and only tagged ones can precede an expired one.
            database.setExpiryHorizon(lastVersion + 1)
                    .addLostVersionsBuilder()
                    .setFirstVersion(backupVersion + 1)
                    .setLastVersion(lastVersion);
            Versions.putManifest(
                    decision.getBatch(),
                    name,
                    Manifest.newBuilder()
                            .setVersion(backupVersion + 1)
                            .setCommitTimeMs(Math.max(
                                    database.getCommitTimeMs() + 1,
                                    Math.min(
                                            request.getRestorePage().getBackupTimeMs() + 1, dropped.getCommitTimeMs())))
                            .setLogPosition(decision.getLogPosition())
                            .build());
        }
        database.setVersion(lastVersion)
                .setImportVersion(lastVersion + 1)
                .setNextBlockId(Math.max(database.getNextBlockId(), dropped.getNextBlockId()));
        Restorer.publishRestore(decision, request, database, backupVersion, "Restore from a backup");
    }

    /** Returns the database's entry: {@code stored}, or the one that begins the first page. */
    private static DatabaseEntry writeEntries(
            Decision decision,
            Request request,
            BackupPage content,
            @Nullable DatabaseEntry stored,
            PendingImport.Builder pending,
            Ledger ledger)
            throws InvalidProtocolBufferException {
        RestorePage page = request.getRestorePage();
        Iterator<BlockLocation> locations = BlockRegistry.registerBlocks(decision, request);
        recordRequestIds(content, pending, ledger);
        if (pending.hasDroppedEntry()) {
            prefetchKeyEntries(decision.getView(), request.getDatabase(), content);
        }
        KeyEntries.importFences(decision, request.getDatabase(), content);
        DatabaseEntry database = stored;
        for (BackupPage.Entry entry :
                Iterables.filter(content.getEntriesList(), other -> !KeyEntries.isExportedFence(other))) {
            Family family = DatabaseExport.getFamily(entry).family;
            checkPage(page, (family == Family.DATABASES) == (database == null), "has a misplaced " + family + " entry");
            if (family == Family.DATABASES) {
                pending.setSourceRetentionMs(CopiedPolicies.getRetentionMillis(
                        content.getSourcePolicy().getPolicy()));
                database = importDatabase(DatabaseEntry.parseFrom(entry.getValue()), page, pending);
                continue;
            }
            if (family == Family.MANIFESTS && isOwnRestore(pending)) {
                checkLatestCommit(Versions.MANIFESTS.parseValue(entry.getValue()), requireNonNull(database), ledger);
            }
            byte[] key = DatabaseExport.encodeKey(request.getDatabase(), entry);
            ByteString value = RestorePages.importValue(decision, page, entry, locations);
            if (family == Family.IDEMPOTENCY_KEYS && pending.hasDroppedEntry()) {
                KeyEntries.importEntry(decision, request.getDatabase(), pending.getImportId(), key, value);
            } else {
                RestorePages.putEntry(
                        decision.getBatch(),
                        family,
                        key,
                        value,
                        requireNonNull(database).getVersion());
            }
        }
        checkPage(page, !locations.hasNext(), "has more blocks than block entries");
        checkPage(page, database != null, "has no database entry");
        return requireNonNull(database);
    }

    private static BackupPage renumberPage(BackupPage content, PendingImport.Builder pending)
            throws InvalidProtocolBufferException {
        return pending.getIsRenumbered()
                ? Renumbering.startAbove(pending.getDroppedEntry()).shiftPage(content)
                : content;
    }

    private static DatabaseEntry importDatabase(DatabaseEntry source, RestorePage page, PendingImport.Builder pending) {
        if (isOwnRestore(pending) && !DatabaseLineage.mayContinue(source, pending.getDroppedEntry())) {
            throw newDivergenceRefusal(source);
        }
        DatabaseEntry.Builder database =
                source.toBuilder().clearPreparedCommit().setSourceDatabase(page.getSourceDatabase());
        if (pending.getIsRenumbered()) {
            // The rows of the replaced copy's own jobs are gone, so their keys can apply again.
            database.clearOrigins()
                    .addLostVersions(
                            0,
                            VersionRange.newBuilder()
                                    .setLastVersion(pending.getDroppedEntry().getVersion()));
        }
        return database.build();
    }

    private static void recordRequestIds(BackupPage content, PendingImport.Builder pending, Ledger ledger) {
        pending.setUnlistedIssueTimeMs(Math.max(pending.getUnlistedIssueTimeMs(), content.getUnlistedIssueTimeMs()));
        if (content.hasUnlistedBareIssueTimeMs()) {
            pending.setUnlistedBareIssueTimeMs(content.getUnlistedBareIssueTimeMs());
        }
        List<RequestId> ids = RestorePages.parseRequestIds(content);
        // The ledger of this cluster has the true outcomes of its own backup.
        if (!isOwnRestore(pending) && !ids.isEmpty()) {
            ledger.recordUnknownOutcomes(ids);
            // The list is ordered newest first.
            pending.setOldestListedTimeMs(ids.get(ids.size() - 1).getIssueTimeMillis());
        }
    }

    private static void prefetchKeyEntries(IndexView view, String name, BackupPage content) {
        view.prefetchKeys(
                Family.IDEMPOTENCY_KEYS,
                content.getEntriesList().stream()
                        .filter(entry -> DatabaseExport.getFamily(entry) == DatabaseFamily.IDEMPOTENCY_KEYS)
                        .map(entry -> DatabaseExport.encodeKey(name, entry))
                        .toList());
    }

    private static void checkLatestCommit(Manifest manifest, DatabaseEntry database, Ledger ledger) {
        if (manifest.getVersion() == database.getVersion() && ledger.deniesCommit(manifest)) {
            throw newDivergenceRefusal(database);
        }
    }

    private static FailureException newDivergenceRefusal(DatabaseEntry database) {
        return new FailureException(
                FailureCode.DATABASE_EXISTS,
                "Version " + database.getVersion()
                        + " of the backup was committed in another copy of this cluster's store; restore under a new name");
    }
}
