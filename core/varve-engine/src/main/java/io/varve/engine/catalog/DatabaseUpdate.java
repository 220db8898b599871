package io.varve.engine.catalog;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.format.BackupPage;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.PendingUpdate;
import io.varve.engine.format.PolicyEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.RestoredDatabases;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RestorePage;
import io.varve.protocol.v1.RestorePlan;
import io.varve.protocol.v1.UpdateStep;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Adds to a database the entries that a backup has above its latest version, the <b>base</b> (R88).
 *
 * <p>{@code BEGIN} records the backup's entry as pending. Each {@code ADD} writes entries of later versions, in any order and any number
 * of times. {@code FINISH} replaces the tags and publishes the backup's version. A later {@code BEGIN} ends the earlier attempt.
 *
 * <p>Invariant: until {@code FINISH}, the database reads as before, because no reader selects a version above the base. Keys and table
 * heads have no such protection, so {@link CopyState} admits nothing that reads them. No version expires and no entry is released meanwhile.
 *
 * <p>Nothing is deleted. The backup retains all versions from the base on, so it still has each removal that the copy lacks.
 */
public final class DatabaseUpdate {
    private DatabaseUpdate() {}

    /** See {@link UpdateStep} for the version in the receipt. */
    public static Response decideStep(Decision decision, Request request, DatabaseImport.Ledger ledger) {
        RestorePage page = request.getRestorePage();
        long result =
                RestorePages.readPage(page, content -> switch (page.getUpdate().getKind()) {
                    case BEGIN -> beginUpdate(decision, request, content);
                    case ADD -> addEntries(decision, request, content, ledger) ? 1L : 0L;
                    case FINISH -> finishUpdate(decision, request, content);
                    default ->
                        throw new IllegalArgumentException(
                                "update.kind is " + page.getUpdate().getKind());
                });
        return Response.newBuilder()
                .setReceipt(Databases.newReceipt(
                        request, result, decision.getWallTime().millis()))
                .build();
    }

    /** Returns the entry that a drop during the update of {@code stored} leaves. It covers the entries that were added. */
    static DatabaseEntry abandonUpdate(DatabaseEntry stored) {
        return DatabaseImport.coverEntries(stored, stored.getPendingUpdate().getSource())
                .clearPendingUpdate()
                .build();
    }

    private static long beginUpdate(Decision decision, Request request, BackupPage content) {
        String name = request.getDatabase();
        RestorePage page = request.getRestorePage();
        UpdateStep step = page.getUpdate();
        RestorePlan plan = RestorePlans.createPlan(decision.getView(), request, page);
        if (plan.getAction() != RestorePlan.Action.UPDATE || plan.getVersion() != step.getBaseVersion()) {
            throw RestorePlans.newRefusal(
                    "Database '" + name + "' changed while its update was prepared; run the update again");
        }
        DatabaseEntry stored = Databases.getDatabase(decision.getView(), name);
        if (stored.getCommitTimeMs() != step.getBaseCommitTimeMs()) {
            throw RestorePlans.newRefusal(
                    "Version %d of the backup was committed in another copy of its cluster's store; restore under a new name"
                            .formatted(stored.getVersion()));
        }
        Retention retention = new Retention(decision.getView(), name, stored);
        for (long version : step.getRequiredVersionsList()) {
            if (!retention.isRetained(version)) {
                throw RestorePlans.newFullCopyRefusal(
                        "The backup has a tag or a restore of version %d, which has expired in database '%s'"
                                .formatted(version, name));
            }
        }
        DatabaseEntry source = RestorePages.parseDatabase(page);
        if (page.getSourceDatabase().isEmpty()) {
            checkHorizon(
                    decision, name, stored, source, content.getSourcePolicy().getPolicy());
        }
        PreparedCommits.undoIfPresent(decision, name, stored);
        Databases.putDatabase(
                decision,
                name,
                stored.toBuilder()
                        .setAwaitsFinalVersion(page.getSourceDatabase().isEmpty())
                        .setPendingUpdate(PendingUpdate.newBuilder()
                                .setUpdateId(decision.getLogPosition())
                                .setSource(source.toBuilder()
                                        .setVersionReuse(Removals.classifyUpdate(stored, source.getVersion())))
                                .setSourcePolicy(content.getSourcePolicy())));
        return decision.getLogPosition();
    }

    /** Refuses a copy that has expired a version which its source keeps. The source's {@code policy} may be a pass behind the copy's. */
    private static void checkHorizon(
            Decision decision, String name, DatabaseEntry stored, DatabaseEntry source, PolicyEntry policy) {
        long horizon = Retention.getHorizon(stored);
        if (horizon <= Retention.getHorizon(source)) {
            return;
        }
        long ageMillis = decision.getWallTime().getMinMillis()
                - Versions.readHeader(decision.getView(), name, horizon).getCommitTimeMs();
        if (!policy.hasRetentionMs() || ageMillis < policy.getRetentionMs()) {
            throw RestorePlans.newFullCopyRefusal(
                    "The backup retains the versions %d to %d, which have expired in database '%s'"
                            .formatted(Retention.getHorizon(source), horizon - 1, name));
        }
    }

    /** Returns false, without an effect, if an earlier attempt has added only some of the page's blocks. */
    private static boolean addEntries(
            Decision decision, Request request, BackupPage content, DatabaseImport.Ledger ledger) {
        IndexView view = decision.getView();
        String name = request.getDatabase();
        RestorePage page = request.getRestorePage();
        DatabaseEntry stored = getUpdatedDatabase(view, request);
        List<BackupPage.Entry> blocks = content.getEntriesList().stream()
                .filter(DatabaseExport::isBlock)
                .toList();
        view.prefetch(blocks.stream()
                .<Runnable>map(entry -> () -> findBlock(view, name, entry))
                .toList());
        Set<Boolean> presences = blocks.stream()
                .filter(entry -> DatabaseExport.addsBlockAfter(entry, stored.getVersion()))
                .map(entry -> findBlock(view, name, entry) != null)
                .collect(Collectors.toSet());
        // The uploads of a request are registered all or none.
        if (presences.size() > 1) {
            return false;
        }
        Iterator<BlockLocation> uploads = presences.contains(false)
                ? BlockRegistry.registerBlocks(decision, request)
                : Collections.emptyIterator();
        KeyEntries.importFences(decision, name, content);
        long addedBytes = 0;
        for (BackupPage.Entry entry :
                Iterables.filter(content.getEntriesList(), other -> !KeyEntries.isExportedFence(other))) {
            Family family = DatabaseExport.getFamily(entry).family;
            RestorePages.checkPage(
                    page,
                    DatabaseExport.getChangedVersion(entry) > stored.getVersion(),
                    "has a " + family + " entry that is not newer than the base version");
            LocatedBlock present = DatabaseExport.isBlock(entry) ? findBlock(view, name, entry) : null;
            if (DatabaseExport.isBlock(entry) && present == null) {
                RestorePages.checkPage(
                        page,
                        DatabaseExport.addsBlockAfter(entry, stored.getVersion()),
                        "removes a block that the copy does not have");
                addedBytes += DatabaseExport.decodeBlock(entry).getLocation().getSize();
            }
            byte[] key = DatabaseExport.encodeKey(name, entry);
            if (family == Family.REMOVED_BLOCKS) {
                decision.getBatch().delete(Family.BLOCKS, key);
            }
            RestorePages.putEntry(
                    decision.getBatch(),
                    family,
                    key,
                    RestorePages.importValue(
                            decision,
                            page,
                            entry,
                            present == null ? uploads : Iterators.singletonIterator(present.getLocation())),
                    stored.getPendingUpdate().getSource().getVersion());
        }
        RestorePages.checkPage(page, !uploads.hasNext(), "has more blocks than block entries");
        ledger.recordUnknownOutcomes(RestorePages.parseRequestIds(content));
        Usage.addCopiedBytes(decision, name, stored, addedBytes);
        return true;
    }

    private static @Nullable LocatedBlock findBlock(IndexView view, String name, BackupPage.Entry entry) {
        return Blocks.findBlock(view, DatabaseExport.encodeKey(name, entry));
    }

    private static long finishUpdate(Decision decision, Request request, BackupPage content) {
        IndexView view = decision.getView();
        String name = request.getDatabase();
        RestorePage page = request.getRestorePage();
        DatabaseEntry stored = getUpdatedDatabase(view, request);
        DatabaseEntry source = stored.getPendingUpdate().getSource();
        boolean hasDeletedTags = replaceTags(decision, request, content);
        long horizon = Math.max(
                Retention.getHorizon(stored),
                Math.min(
                        Retention.getHorizon(source),
                        Holds.findMaxHorizon(view, name, stored, decision.getLeaseTimeMillis())));
        if (hasDeletedTags || horizon > Retention.getHorizon(stored)) {
            ReleaseQueue.addDatabase(decision, name);
        }
        RestoredDatabases.recordRestore(
                view,
                decision.getBatch(),
                name,
                content.getUnlistedBareIssueTimeMs(),
                content.getUnlistedIssueTimeMs());
        DatabaseEntry.Builder database = source.toBuilder()
                .setExpiryHorizon(horizon)
                .setSourceDatabase(page.getSourceDatabase())
                .setUsage(Usage.inheritCommits(stored, source.getVersion() - stored.getVersion()));
        DatabaseImport.recordImport(decision, database);
        CopyState.adoptPolicy(
                decision, request, database, stored.getPendingUpdate().getSourcePolicy());
        Databases.putDatabase(decision, name, database);
        return source.getVersion();
    }

    /** Returns whether a version has lost its last tag. A tag that is unchanged keeps its id (R19). */
    private static boolean replaceTags(Decision decision, Request request, BackupPage content) {
        String name = request.getDatabase();
        byte[] databaseKey = Keys.encode(name);
        boolean hasDeletedTags = false;
        for (DatabaseFamily descriptor : DatabaseFamily.WITH_TAGS) {
            Map<ByteString, ByteString> valuesByKey = new LinkedHashMap<>();
            content.getEntriesList().stream()
                    .filter(entry -> DatabaseExport.getFamily(entry) == descriptor)
                    .forEach(entry -> valuesByKey.put(
                            ByteString.copyFrom(DatabaseExport.encodeKey(name, entry)),
                            descriptor.importValue(decision, entry.getValue())));
            Cursor cursor = decision.getView().scan(descriptor.family, databaseKey, Keys.getPrefixEnd(databaseKey));
            while (cursor.next()) {
                ByteString key = ByteString.copyFrom(cursor.getKey());
                if (!valuesByKey.containsKey(key)) {
                    decision.getBatch().delete(descriptor.family, cursor.getKey());
                    hasDeletedTags |= descriptor == DatabaseFamily.TAGGED_VERSIONS;
                } else {
                    valuesByKey.remove(key, descriptor.importValue(decision, cursor.getValue()));
                }
            }
            valuesByKey.forEach(
                    (key, value) -> decision.getBatch().put(descriptor.family, key.toByteArray(), value.toByteArray()));
        }
        return hasDeletedTags;
    }

    private static DatabaseEntry getUpdatedDatabase(IndexView view, Request request) {
        DatabaseEntry stored = Databases.getDatabase(view, request.getDatabase());
        if (!stored.hasPendingUpdate()
                || stored.getPendingUpdate().getUpdateId()
                        != request.getRestorePage().getUpdate().getUpdateId()) {
            throw RestorePlans.newRefusal(
                    "Another update of database '" + request.getDatabase() + "' has superseded this one");
        }
        return stored;
    }
}
