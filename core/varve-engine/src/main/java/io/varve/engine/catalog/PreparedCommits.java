package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.PreparedCommit;
import io.varve.engine.format.PreparedTable;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.IncompleteCommitException;
import io.varve.engine.state.Keys;
import java.util.OptionalLong;

/** Recognizes and undoes the steps of a commit that {@link SteppedCommitter} has not finished. */
public final class PreparedCommits {
    /** A commit without a step for this long was refused, or has lost its client. If it has not, it starts again. */
    private static final long MAX_IDLE_MILLIS = 5000;

    private PreparedCommits() {}

    /** Returns the lowest block id that no version of {@code database} has. Entries from it on are not references. */
    static long getFirstUncommittedId(DatabaseEntry database) {
        if (database.hasPendingUpdate()) {
            // The blocks of an update are registered as they arrive.
            return database.getPendingUpdate().getSource().getNextBlockId();
        }
        return database.hasPreparedCommit()
                ? database.getPreparedCommit().getFirstBlockId()
                : database.getNextBlockId();
    }

    /** Returns whether the entry {@code key} of {@link Family#BLOCKS} belongs to an unfinished commit. */
    public static boolean isUncommitted(IndexView view, byte[] key) {
        DatabaseEntry database = requireNonNull(Databases.findEntry(view, Keys.decodeName(key, 0)));
        return Blocks.decodeBlockId(key) >= getFirstUncommittedId(database);
    }

    /**
     * Returns only if {@code database} has no unfinished commit, whose changes would appear in the next version. Otherwise
     * it undoes one step's worth of them and throws {@link IncompleteCommitException}.
     */
    static void undoIfPresent(Decision decision, String name, DatabaseEntry database) {
        if (database.hasPreparedCommit()) {
            undoStep(decision, name, database);
            throw new IncompleteCommitException();
        }
    }

    /** Undoes one step's worth of an idle commit that has written block entries, and returns whether there is one. */
    static boolean undoIfIdle(Decision decision, String name, DatabaseEntry database) {
        boolean isIdle = findStartPosition(database).isPresent()
                && decision.getLeaseTimeMillis() - database.getPreparedCommit().getStepTimeMs() >= MAX_IDLE_MILLIS;
        if (isIdle) {
            undoStep(decision, name, database);
        }
        return isIdle;
    }

    /** Returns the log position of the first step of an unfinished commit with block entries, which a release does not delete. */
    static OptionalLong findStartPosition(DatabaseEntry database) {
        PreparedCommit prepared = database.getPreparedCommit();
        return !database.getDropped() && prepared.getTablesList().stream().anyMatch(table -> table.getBlockCount() > 0)
                ? OptionalLong.of(prepared.getStartPosition())
                : OptionalLong.empty();
    }

    private static void undoStep(Decision decision, String name, DatabaseEntry database) {
        DatabaseEntry.Builder updated = database.toBuilder();
        // Without its fingerprint, the commit cannot continue from a partly undone state.
        PreparedCommit.Builder prepared = updated.getPreparedCommitBuilder().clearFingerprint();
        boolean isDone = true;
        for (PreparedTable.Builder table : prepared.getTablesBuilderList()) {
            byte[] tableKey = Tables.encodeTableKey(name, table.getTable());
            undoAdditions(decision, tableKey, table);
            // The release of a dropped database scans each family once, and would miss an entry that moved back.
            if (table.getRemovedBlockCount() > 0 && !database.getDropped()) {
                // The inherited blocks have the lower ids.
                isDone = isDone
                        && (!database.hasFork()
                                || InheritedBlocks.undoRemovals(decision, tableKey, table, database.getVersion()));
                if (isDone) {
                    undoRemovals(decision, tableKey, table, database.getVersion());
                }
            }
        }
        Databases.putDatabase(
                decision, name, decision.isStepFull() || !isDone ? updated : updated.clearPreparedCommit());
    }

    private static void undoAdditions(Decision decision, byte[] tableKey, PreparedTable.Builder table) {
        while (table.getBlockCount() > 0 && !decision.isStepFull()) {
            table.setBlockCount(table.getBlockCount() - 1);
            decision.getBatch()
                    .delete(Family.BLOCKS, Keys.append(tableKey, table.getFirstBlockId() + table.getBlockCount()));
        }
    }

    private static void undoRemovals(
            Decision decision, byte[] tableKey, PreparedTable.Builder table, long headVersion) {
        Cursor cursor = decision.getView()
                .scanAbove(
                        Family.REMOVED_BLOCKS,
                        Keys.append(tableKey, table.getNextUndoBlockId()),
                        Keys.getPrefixEnd(tableKey),
                        headVersion);
        while (!decision.isStepFull() && cursor.next()) {
            Blocks.undoLastRemoval(decision.getBatch(), cursor.getKey(), cursor.getValue());
            table.setNextUndoBlockId(Blocks.decodeBlockId(cursor.getKey()) + 1);
        }
    }
}
