package io.varve.engine.catalog;

import io.varve.engine.format.ChangedTables;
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
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds out whether the latest version still has the changes of an earlier mutation that made a version. */
public final class UndoneCommits {
    private UndoneCommits() {}

    /**
     * Returns whether the database was dropped or restored to before the version of {@code receipt}, a table that it
     * changed was dropped, or one to which it added blocks was truncated.
     * {@code request} is a re-send or a lookup of the mutation.
     *
     * @param recordedTables what {@link #findChangedTables} returned for the mutation, if that was recorded
     */
    public static boolean isUndone(
            IndexView view, Request request, CommitReceipt receipt, @Nullable ChangedTables recordedTables) {
        String name = request.getDatabase();
        ChangedTables tables =
                recordedTables != null && recordedTables.getHasAddedBlocksCount() == recordedTables.getNamesCount()
                        ? recordedTables
                        : inferChangedTables(view, request, receipt, recordedTables);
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
        List<byte[]> tableKeys = tables.getNamesList().stream()
                .map(table -> Tables.encodeTableKey(name, table))
                .toList();
        view.prefetchKeys(Family.TABLE_HEADS, tableKeys);
        for (int index = 0; index < tableKeys.size(); index++) {
            TableHead head = Tables.findHead(view, name, database, tableKeys.get(index));
            if (head == null
                    || head.getCreatedVersion() > receipt.getVersion()
                    || isCleared(head, receipt, tables, index)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the table at {@code index} has started again without the mutation's change. */
    private static boolean isCleared(TableHead head, CommitReceipt receipt, ChangedTables tables, int index) {
        // A later truncation or re-creation starts a table above every block id of the commit.
        long endBlockId = receipt.getFirstBlockId() + receipt.getAddedBlockCount();
        if (index >= tables.getHasAddedBlocksCount() || receipt.getAddedBlockCount() == 0) {
            // Any truncation counts if no added block can be present, or release 0.3.0 did not record their tables.
            return head.getDefinitionVersion() > receipt.getVersion()
                    && head.getFirstBlockId() >= Math.max(endBlockId, receipt.getFirstBlockId() + 1);
        }
        return tables.getHasAddedBlocks(index) && head.getFirstBlockId() >= endBlockId;
    }

    /** Returns the tables that {@code request} changed and kept, or empty if it made no version with {@code receipt}. */
    public static Optional<ChangedTables> findChangedTables(Request request, CommitReceipt receipt) {
        if (!(request.hasRestore() || request.hasCreateDatabase() || (request.hasCommit() && isCommit(receipt)))) {
            return Optional.empty();
        }
        ChangedTables.Builder tables = ChangedTables.newBuilder();
        for (TableChange change : request.getCommit().getChangesList()) {
            if (!change.getDrop()) {
                tables.addNames(change.getTable())
                        .addHasAddedBlocks(change.getStagedBlockCount() + change.getAddedBlocksCount() > 0);
            }
        }
        return Optional.of(tables.build());
    }

    /** Block ids start at 1, and only the receipt of a commit that made a version has one. */
    private static boolean isCommit(CommitReceipt receipt) {
        return receipt.getFirstBlockId() > 0;
    }

    /** Returns the known tables that the mutation changed and kept, or null if it is not known to have made a version. */
    private static @Nullable ChangedTables inferChangedTables(
            IndexView view, Request request, CommitReceipt receipt, @Nullable ChangedTables recordedTables) {
        Manifest manifest =
                Versions.MANIFESTS.get(view, Versions.encodeKey(request.getDatabase(), receipt.getVersion()));
        boolean hasManifest = manifest != null && manifest.getRequestId().equals(receipt.getRequestId());
        // The manifest of an expired version has no tables.
        if (manifest != null && hasManifest && manifest.getTablesCount() > 0) {
            ChangedTables.Builder tables = ChangedTables.newBuilder();
            for (TableDelta delta : manifest.getTablesList()) {
                if (!delta.getDropped()) {
                    tables.addNames(delta.getTable()).addHasAddedBlocks(delta.getAddedBlockCount() > 0);
                }
            }
            return tables.build();
        }
        return recordedTables != null
                ? recordedTables
                : findChangedTables(request, receipt)
                        .orElse(hasManifest || isCommit(receipt) ? ChangedTables.getDefaultInstance() : null);
    }
}
