package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.TableHead;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.TableDelta;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds out whether the latest version still has the changes of an earlier mutation that made a version. */
public final class UndoneCommits {
    private UndoneCommits() {}

    /**
     * Returns whether the database was dropped or restored to before the version of {@code receipt}, or a table that it
     * changed was dropped or truncated. {@code request} is a re-send or a lookup of the mutation.
     */
    public static boolean isUndone(IndexView view, Request request, CommitReceipt receipt) {
        String name = request.getDatabase();
        List<String> tables = findChangedTables(view, request, receipt);
        if (tables == null) {
            return false;
        }
        if (Databases.isDroppedSince(view, name, receipt.getVersion())) {
            return true;
        }
        DatabaseEntry database = Databases.getDatabase(view, name);
        if (database.getRestoreVersion() > receipt.getVersion()
                && !Lineage.load(view, name, database.getVersion()).containsVersion(receipt.getVersion())) {
            return true;
        }
        List<byte[]> tableKeys =
                tables.stream().map(table -> Tables.encodeTableKey(name, table)).toList();
        view.prefetchKeys(Family.TABLE_HEADS, tableKeys);
        // A later truncation or re-creation starts a table above every block id of the commit.
        long laterBlockId = receipt.getFirstBlockId() + Math.max(1, receipt.getAddedBlockCount());
        for (byte[] tableKey : tableKeys) {
            TableHead head = Tables.findHead(view, name, database, tableKey);
            if (head == null
                    || (head.getDefinitionVersion() > receipt.getVersion() && head.getFirstBlockId() >= laterBlockId)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the known tables that the mutation changed and kept, or null if it is not known to have made a version. */
    private static @Nullable List<String> findChangedTables(IndexView view, Request request, CommitReceipt receipt) {
        // Block ids start at 1, and only the receipt of a commit that made a version has one.
        boolean isCommit = receipt.getFirstBlockId() > 0;
        if (request.hasRestore() || request.hasCreateDatabase() || (request.hasCommit() && isCommit)) {
            return request.getCommit().getChangesList().stream()
                    .filter(change -> !change.getDrop())
                    .map(TableChange::getTable)
                    .toList();
        }
        Manifest manifest =
                Versions.MANIFESTS.get(view, Versions.encodeKey(request.getDatabase(), receipt.getVersion()));
        if (manifest == null || !manifest.getRequestId().equals(receipt.getRequestId())) {
            return isCommit ? List.of() : null;
        }
        return manifest.getTablesList().stream()
                .filter(delta -> !delta.getDropped())
                .map(TableDelta::getTable)
                .toList();
    }
}
