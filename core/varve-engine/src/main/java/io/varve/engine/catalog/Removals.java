package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.PendingImport;
import io.varve.engine.format.VersionReuse;
import io.varve.engine.state.FailureException;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.PublishBranch;
import io.varve.protocol.v1.TagDescriptor;

/**
 * Compares the target of a drop, an expiry, a tag deletion or a publication with what its caller saw (R19).
 *
 * <p>A new or restored database continues above the versions of its predecessor. Only a move, which keeps the numbers, can repeat the
 * latest one, and the import id then tells the two apart. That id, tag ids and restore ids are log positions, which never repeat. So each check
 * is a compare-and-swap that reads no clock, and a request can stay pending for any time without harm.
 *
 * <p>For example, a caller sees version 7 and sends a drop, which the network delays. Another caller drops the database and
 * creates it again, at version 8. The delayed drop names version 7, which is below 8, and is refused.
 */
final class Removals {
    private Removals() {}

    /** Refuses a removal whose caller saw another database than {@code database}. */
    static void checkObservedVersion(String name, DatabaseEntry database, long observedVersion, long observedImportId) {
        long minVersion = Math.max(database.getFirstVersion(), getImportVersion(database));
        if (observedVersion < minVersion || observedVersion > database.getVersion()) {
            throw Databases.newConflict(
                    FailureCode.VERSION_CONFLICT,
                    name,
                    database,
                    "observed_version is %s; expected one from %d, when it was created or restored from a backup, to %d"
                            .formatted(Long.toUnsignedString(observedVersion), minVersion, database.getVersion()));
        }
        if (observedVersion == database.getImportVersion() && mayPrecedeImport(database, observedImportId)) {
            throw Databases.newConflict(
                    FailureCode.VERSION_CONFLICT,
                    name,
                    database,
                    ("its name had version %d before its last update from a backup too, and the caller may have seen it then. "
                                    + "Repeat the command without an observed version, or send the import_id of get_snapshot as observed_import_id")
                            .formatted(observedVersion));
        }
    }

    /** Returns whether a caller that names the import version may have seen it before the import. */
    private static boolean mayPrecedeImport(DatabaseEntry database, long observedImportId) {
        if (observedImportId != 0) {
            return observedImportId != database.getImportPosition();
        }
        return switch (database.getVersionReuse()) {
            case NO_REUSE -> false;
            // Up to its first commit, it is the copy that the caller saw.
            case REUSE_BY_SAME_COPY -> database.getVersion() > database.getImportVersion();
            case REUSE_BY_SUCCESSOR, UNRECOGNIZED -> true;
        };
    }

    /** Returns whether the import {@code pending}, which ends at {@code version}, repeats the latest version of a dropped database. */
    static VersionReuse classifyFullCopy(PendingImport pending, long version) {
        return pending.hasDroppedEntry()
                        && !DatabaseImport.isOwnRestore(pending)
                        && pending.getDroppedEntry().getVersion() == version
                ? VersionReuse.REUSE_BY_SUCCESSOR
                : VersionReuse.NO_REUSE;
    }

    /** Like {@link #classifyFullCopy}, for an update of {@code stored} that is about to begin. */
    static VersionReuse classifyUpdate(DatabaseEntry stored, long version) {
        if (stored.getVersion() != version) {
            return VersionReuse.NO_REUSE;
        }
        if (stored.hasPendingUpdate()) {
            return stored.getPendingUpdate().getSource().getVersionReuse();
        }
        boolean isCopy =
                stored.getAwaitsFinalVersion() || !stored.getSourceDatabase().isEmpty();
        boolean isSuccessor =
                stored.getVersionReuse() == VersionReuse.REUSE_BY_SUCCESSOR && stored.getImportVersion() == version;
        return isCopy && !isSuccessor ? VersionReuse.REUSE_BY_SAME_COPY : VersionReuse.REUSE_BY_SUCCESSOR;
    }

    /** Refuses a publication whose caller may have meant another branch of the name than {@code branch}. */
    static void checkPublishedBranch(String name, DatabaseEntry branch, PublishBranch publish) {
        if (publish.hasObservedVersion()) {
            long version = publish.getObservedVersion();
            if (version < branch.getFirstVersion() || version > branch.getVersion()) {
                throw new FailureException(
                        FailureCode.DATABASE_NOT_FOUND,
                        "Database '%s' has been created since this call read its name, and was not published"
                                .formatted(name));
            }
        } else if (!publish.hasBranchVersion()
                && (branch.getFork().getHasPredecessor()
                        || branch.getFirstVersion() > branch.getFork().getVersion())) {
            throw Databases.newConflict(
                    FailureCode.VERSION_CONFLICT,
                    name,
                    branch,
                    "a dropped branch has had this name, so publish_branch requires observed_version or branch_version");
        }
    }

    /** Refuses to abandon any restore but the unfinished one with {@code restoreId}. */
    static void checkRestoreId(String name, DatabaseEntry stored, long restoreId) {
        if (!stored.hasPendingImport() || stored.getPendingImport().getImportId() != restoreId) {
            throw new FailureException(
                    FailureCode.VERSION_CONFLICT,
                    "unfinished_restore_id is %s, but that restore of database '%s' has ended"
                            .formatted(Long.toUnsignedString(restoreId), name));
        }
    }

    /** Refuses the deletion of a {@code tag} whose caller saw another tag with that name. */
    static void checkTagId(String name, DatabaseEntry database, TagDescriptor tag, long tagId) {
        if (tag.getTagId() != tagId) {
            throw Databases.newConflict(
                    FailureCode.VERSION_CONFLICT,
                    name,
                    database,
                    "tag_id is %s, but tag '%s' has id %d"
                            .formatted(Long.toUnsignedString(tagId), tag.getName(), tag.getTagId()));
        }
    }

    /**
     * Returns the latest version at the end of the restore from a backup, or zero without one. Before format 3 that version was
     * not recorded. The version of the last restore of any kind then stands for it, and {@link Restorer} records it before it changes.
     */
    static long getImportVersion(DatabaseEntry database) {
        return database.hasImportVersion() || database.getImportPosition() == 0
                ? database.getImportVersion()
                : database.getRestoreVersion();
    }
}
