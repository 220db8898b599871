package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Query;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RestorePage;
import io.varve.protocol.v1.RestorePlan;

/** Decides how {@code backup restore --update} may bring a name to the version of a backup (R88). */
public final class RestorePlans {
    private RestorePlans() {}

    /** The answer is only advice to the caller, because the first page of each action is checked again. */
    public static Response getPlan(Query query, Request request) {
        query.requireWholeLog();
        return Response.newBuilder()
                .setRestorePlan(createPlan(
                        query.getView(), request, request.getPlanRestore().getFirstPage()))
                .build();
    }

    /** Fails if no action is safe. */
    static RestorePlan createPlan(IndexView view, Request request, RestorePage firstPage) {
        String name = request.getDatabase();
        DatabaseEntry source = RestorePages.parseDatabase(firstPage);
        RestorePages.checkPage(
                firstPage,
                Timelines.isLatestVersionListed(source),
                "does not identify its version, because an earlier release wrote it; run 'varve backup create' again");
        DatabaseEntry stored = Databases.findEntry(view, name);
        RestorePlan.Builder plan = RestorePlan.newBuilder().setAction(RestorePlan.Action.COPY);
        if (stored == null || stored.hasPendingImport() || (stored.getDropped() && isStagingCopy(stored, firstPage))) {
            return plan.build();
        }
        Branches.checkNoBranches(view, name, stored);
        if (!stored.getDropped() && firstPage.getIsOwnBackup()) {
            throw newRefusal(
                    "The backup was made of database '%s' in this cluster; send the update to the cluster that has its copy"
                            .formatted(name));
        }
        // An interrupted update has left entries of its own backup.
        DatabaseEntry target =
                stored.hasPendingUpdate() ? stored.getPendingUpdate().getSource() : stored;
        boolean isInHistory =
                Timelines.containsLatestVersion(source, request.getReceiver().getClusterId(), name, target);
        plan.setVersion(stored.getVersion());
        if (isInHistory && stored.getDropped()) {
            return plan.build();
        }
        if (!firstPage.getSourceDatabase().isEmpty() && !isStagingCopy(stored, firstPage)) {
            throw newRefusal(
                    "The name '%s' belongs to a database that is no staging copy of '%s'; check the order of the two names, or pass a new one to --as"
                            .formatted(name, firstPage.getSourceDatabase()));
        }
        if (isInHistory && firstPage.getSourceDatabase().isEmpty() && isInUse(view, name, stored)) {
            throw newRefusal(
                    "Database '%s' is writable in this cluster, and an update would replace its tags and its policy. If it is to become a copy, make it read-only first"
                            .formatted(name));
        }
        if (isInHistory && Retention.getHorizon(source) <= stored.getVersion()) {
            return plan.setAction(RestorePlan.Action.UPDATE).build();
        }
        if (isStagingCopy(stored, firstPage)) {
            return plan.setAction(RestorePlan.Action.REPLACE)
                    .setHasOwnCommits(stored.getVersion() != stored.getImportVersion())
                    .build();
        }
        throw isInHistory
                ? newFullCopyRefusal(
                        "Version %d of database '%s' has expired in the backup".formatted(stored.getVersion(), name))
                : newRefusal(
                        "Version %d of database '%s' is not in the history of the backup, which ends at version %d. Either the backup is older, or that version was committed here and not in the source; use a newer backup, or restore under a new name"
                                .formatted(target.getVersion(), name, source.getVersion()));
    }

    /** Returns whether {@code stored} is writable, and more than an unchanged plain restore, which is writable by default. */
    private static boolean isInUse(IndexView view, String name, DatabaseEntry stored) {
        return !ReadOnly.refusesCommits(Policies.resolvePolicy(view, name), stored)
                && (!Timelines.isLatestVersionListed(stored)
                        || stored.hasUpdateTimeUs()
                        || Tags.listAllTags(view, name, stored).stream()
                                .anyMatch(tag -> tag.getTagId() > stored.getImportPosition()));
    }

    /** Returns whether {@code stored} was restored under another name from a database with the name that {@code page} has. */
    static boolean isStagingCopy(DatabaseEntry stored, RestorePage page) {
        return !page.getSourceDatabase().isEmpty() && stored.getSourceDatabase().equals(page.getSourceDatabase());
    }

    /** For a copy that has nothing which the backup's history lacks, and so loses nothing by a drop. */
    static FailureException newFullCopyRefusal(String reason) {
        return newRefusal(
                reason
                        + ", so only a full copy can update it. It has no commit that the source lacks: drop it with 'varve db drop --force', and run the update again");
    }

    static FailureException newRefusal(String message) {
        return new FailureException(FailureCode.UPDATE_REFUSED, message);
    }
}
