package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.format.BackupPage;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.PendingImport;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.RestoredDatabases;
import io.varve.engine.store.ObjectFormat;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RestorePage;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Builds a database from the pages of a {@link DatabaseExport}. Until the last page, its entry is that of a dropped one. */
public final class DatabaseImport {
    /** The outcomes that this cluster has under the name of the import. */
    public interface Ledger {
        /** Records that the source of the backup decided {@code id}. */
        void recordUnknownOutcome(RequestId id);

        /** Returns whether the commit of {@code manifest} provably never ran in this cluster. */
        boolean deniesCommit(Manifest manifest);
    }

    private DatabaseImport() {}

    /** Throws while the outcomes under the request's name are only partly imported. A final answer could contradict the backup (R8). */
    public static void checkAdmission(IndexView view, Request request) {
        if (request.hasRestorePage() || request.hasDropDatabase() || request.hasSetPolicy()) {
            return;
        }
        if (isImportingOutcomes(view, request.getDatabase())) {
            throw new FailureException(
                    FailureCode.UNFINISHED_RESTORE,
                    "Database '" + request.getDatabase()
                            + "' has an unfinished restore from a backup; finish it or drop the database");
        }
    }

    /** Returns whether {@code name} has an unfinished import whose commits this cluster has no record of. */
    public static boolean isImportingOutcomes(IndexView view, String name) {
        DatabaseEntry stored = Databases.findEntry(view, name);
        return stored != null
                && stored.hasPendingImport()
                && !stored.getPendingImport().hasDroppedEntry();
    }

    public static Response restorePage(Decision decision, Request request, Ledger ledger) {
        String name = request.getDatabase();
        RestorePage page = request.getRestorePage();
        DatabaseEntry stored = Databases.findEntry(decision.getView(), name);
        PendingImport.Builder pending = continueImport(name, page, stored);
        int index = pending.getNextPageIndex();
        checkPage(page, Integer.compareUnsigned(page.getIndex(), index) <= 0, "is ahead of page " + index);
        // The entries of the dropped database have the same keys, and refer to other objects. A tombstone is not
        // enough:
        // IndexView.scanAbove would prefer an old removal to an imported one with a lower version.
        boolean isReleasing = index == 0 && ErasureQueue.awaitsPurge(decision.getView(), name);
        if (page.getIndex() == index && !isReleasing) {
            if (pending.getImportId() == 0) {
                pending.setImportId(decision.getLogPosition());
            }
            DatabaseEntry.Builder database =
                    writeEntries(decision, request, index == 0 ? null : stored, pending, ledger).toBuilder()
                            .setDropped(true)
                            .setPendingImport(pending.setNextPageIndex(index + 1));
            if (page.getIsLast()) {
                finishImport(decision, request, database);
            } else {
                Databases.putDatabase(decision, name, database);
            }
        }
        return Response.newBuilder()
                .setReceipt(Databases.newReceipt(
                        request,
                        pending.getNextPageIndex(),
                        decision.getWallTime().millis()))
                .build();
    }

    /** Returns the entry that a drop of the unfinished import {@code stored} leaves. */
    static DatabaseEntry abandonImport(Decision decision, String name, DatabaseEntry stored) {
        if (stored.getPendingImport().hasDroppedEntry()) {
            return stored.getPendingImport().getDroppedEntry().toBuilder()
                    .clearTagCount()
                    .build();
        }
        RestoredDatabases.recordRestore(decision.getView(), decision.getBatch(), name, 0, 0);
        return stored.toBuilder().clearPendingImport().clearTagCount().build();
    }

    private static PendingImport.Builder continueImport(String name, RestorePage page, @Nullable DatabaseEntry stored) {
        PendingImport.Builder pending = PendingImport.newBuilder().setBackupId(page.getBackupId());
        if (stored == null) {
            return pending;
        }
        if (stored.hasPendingImport() && stored.getPendingImport().getBackupId() == page.getBackupId()) {
            return stored.getPendingImport().toBuilder();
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
                            + "' has been used by another database or by a restore of another backup; restore under a new name");
        }
        if (!stored.getDropped() || stored.hasPendingImport()) {
            throw new FailureException(
                    FailureCode.DATABASE_EXISTS,
                    "Database '" + name
                            + "' exists, or has an unfinished restore of another backup; drop it first, or restore under a new name");
        }
        return pending.setDroppedEntry(stored);
    }

    private static void finishImport(Decision decision, Request request, DatabaseEntry.Builder database) {
        String name = request.getDatabase();
        PendingImport pending = database.getPendingImport();
        long unlistedBareTimeMillis = getUnlistedBareTimeMillis(database.build());
        database.setDropped(false)
                .clearPendingImport()
                .setImportPosition(decision.getLogPosition())
                .setImportVersion(database.getVersion())
                .setCreationTimeUs(decision.getLeaderUptimeMicros());
        database.setUsage(Usage.importUsage(database.build(), pending));
        if (pending.hasDroppedEntry()) {
            KeyEntries.completeImport(decision, name, pending.getImportId());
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
            @Nullable DatabaseEntry stored,
            PendingImport.Builder pending,
            Ledger ledger) {
        RestorePage page = request.getRestorePage();
        checkPage(
                page,
                ObjectFormat.computeChecksum(page.getEntries()) == page.getEntriesChecksum(),
                "has a checksum mismatch");
        Iterator<BlockLocation> locations = BlockRegistry.registerBlocks(decision, request);
        DatabaseEntry database = stored;
        try {
            BackupPage content = BackupPage.parseFrom(page.getEntries());
            pending.setUnlistedIssueTimeMs(
                    Math.max(pending.getUnlistedIssueTimeMs(), content.getUnlistedIssueTimeMs()));
            if (content.hasUnlistedBareIssueTimeMs()) {
                pending.setUnlistedBareIssueTimeMs(content.getUnlistedBareIssueTimeMs());
            }
            // The ledger of this cluster has the true outcomes of its own backup.
            if (!pending.hasDroppedEntry()) {
                for (String text : content.getFutureRequestIdsList()) {
                    RequestId id = RequestId.parse(text);
                    ledger.recordUnknownOutcome(id);
                    // The list is ordered newest first.
                    pending.setOldestListedTimeMs(id.getIssueTimeMillis());
                }
            }
            if (pending.hasDroppedEntry()) {
                prefetchKeyEntries(decision.getView(), request.getDatabase(), content);
            }
            for (BackupPage.Entry entry : content.getEntriesList()) {
                DatabaseFamily descriptor = DatabaseExport.getFamily(entry);
                Family family = descriptor.family;
                checkPage(
                        page,
                        (family == Family.DATABASES) == (database == null),
                        "has a misplaced " + family + " entry");
                if (family == Family.DATABASES) {
                    database = DatabaseEntry.parseFrom(entry.getValue()).toBuilder()
                            .clearPreparedCommit()
                            .build();
                    if (pending.hasDroppedEntry()
                            && !DatabaseLineage.mayContinue(database, pending.getDroppedEntry())) {
                        throw newDivergenceRefusal(database);
                    }
                    continue;
                }
                if (family == Family.MANIFESTS && pending.hasDroppedEntry()) {
                    checkLatestCommit(
                            Versions.MANIFESTS.parseValue(entry.getValue()), requireNonNull(database), ledger);
                }
                byte[] key = DatabaseExport.encodeKey(request.getDatabase(), entry);
                ByteString value = importValue(decision, page, descriptor, entry.getValue(), locations);
                // The export omits the additions of an unfinished commit, but not its removals.
                if (family == Family.REMOVED_BLOCKS
                        && Blocks.decodeLastRemoval(value)
                                > requireNonNull(database).getVersion()) {
                    Blocks.undoLastRemoval(decision.getBatch(), key, value);
                } else if (family == Family.IDEMPOTENCY_KEYS && pending.hasDroppedEntry()) {
                    KeyEntries.importEntry(decision, request.getDatabase(), pending.getImportId(), key, value);
                } else {
                    decision.getBatch().put(family, key, value.toByteArray());
                }
            }
        } catch (InvalidProtocolBufferException
                | IndexOutOfBoundsException
                | IllegalArgumentException
                | IllegalStateException e) {
            throw newRefusal(page, "is malformed, or is from a later release: " + e.getMessage());
        }
        checkPage(page, !locations.hasNext(), "has more blocks than block entries");
        checkPage(page, database != null, "has no database entry");
        return requireNonNull(database);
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

    private static ByteString importValue(
            Decision decision,
            RestorePage page,
            DatabaseFamily descriptor,
            ByteString value,
            Iterator<BlockLocation> locations) {
        LocatedBlock block = descriptor.decodeBlock(value);
        if (block == null) {
            return descriptor.importValue(decision, value);
        }
        checkPage(page, locations.hasNext(), "has fewer blocks than block entries");
        BlockLocation expected = block.getLocation();
        BlockLocation location = locations.next();
        checkPage(
                page,
                location.getSize() == expected.getSize() && location.getChecksum() == expected.getChecksum(),
                "has a block whose checksum differs from its entry's");
        return Blocks.replaceLocation(descriptor.family, value, location);
    }

    private static void checkPage(RestorePage page, boolean isValid, String detail) {
        if (!isValid) {
            throw newRefusal(page, detail);
        }
    }

    private static FailureException newRefusal(RestorePage page, String detail) {
        return new FailureException(FailureCode.INVALID_BACKUP, "Page " + page.getIndex() + " of the backup " + detail);
    }
}
