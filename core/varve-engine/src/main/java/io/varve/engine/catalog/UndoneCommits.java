package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Iterators;
import io.varve.engine.format.ChangedTables;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.RestoreEntry;
import io.varve.engine.format.TableDefinition;
import io.varve.engine.format.TableHead;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import io.varve.protocol.BranchNames;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.OffsetChange;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.TableDelta;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out whether the latest version still has the changes of an earlier mutation that made a version. */
public final class UndoneCommits {
    /** Bounds the time that a lookup takes on the shard's event loop. */
    private static final int MAX_SCANNED_DEFINITION_COUNT = 1000;

    private UndoneCommits() {}

    /**
     * Returns whether the database was dropped, a table that the mutation changed was dropped or restored to before the version of
     * {@code receipt}, or one whose blocks it changed was truncated. Its other tables may still have its changes.
     * {@code request} is a re-send or a lookup of the mutation.
     *
     * @param recordedTables what {@link #findChangedTables} returned for the mutation, if that was recorded
     * @param isInherited whether the request addresses a branch, and its parent has committed the mutation
     */
    public static boolean isUndone(
            IndexView view,
            Request request,
            CommitReceipt receipt,
            @Nullable ChangedTables recordedTables,
            boolean isInherited) {
        String name = request.getDatabase();
        String committerName = isInherited ? BranchNames.getDatabase(name) : name;
        ChangedTables tables =
                recordedTables != null && recordedTables.getHasAddedBlocksCount() == recordedTables.getNamesCount()
                        ? recordedTables
                        : inferChangedTables(view, committerName, request, receipt, recordedTables);
        if (tables == null) {
            return false;
        }
        if (tables.getWasUndoneOnBranch()) {
            return true;
        }
        if (Databases.isDroppedSince(view, committerName, receipt.getVersion())) {
            return true;
        }
        DatabaseEntry database = Databases.getDatabase(view, name);
        Lineage latest = new Lineage(view, name, database, database.getVersion());
        Lineage lineage = isInherited ? requireNonNull(latest.getInheritance()).databaseLineage() : latest;
        if (Lineage.getLastRestoreVersion(lineage.getDatabase()) > receipt.getVersion()
                && isHiddenByRestore(view, committerName, lineage, tables, receipt)) {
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
                    || isCleared(head, receipt, tables, index)
                    || hasUnrecordedCreation(
                            view,
                            Tables.encodeTableKey(committerName, tables.getNames(index)),
                            lineage,
                            head,
                            receipt)) {
                return true;
            }
        }
        return false;
    }

    /** A restore of a table can also bring back what a restore of the database has hidden. */
    private static boolean isHiddenByRestore(
            IndexView view, String name, Lineage lineage, ChangedTables tables, CommitReceipt receipt) {
        long version = receipt.getVersion();
        if (tables.getNamesCount() + tables.getReplacedNamesCount() == 0) {
            return !lineage.containsVersion(version) || isHiddenByTableRestore(view, name, lineage, tables, receipt);
        }
        return Stream.concat(tables.getNamesList().stream(), tables.getReplacedNamesList().stream())
                .anyMatch(table ->
                        !lineage.forTable(Tables.encodeTableKey(name, table)).containsVersion(version));
    }

    /** For a mutation that names no table. A restore of the database has changed them all, and a commit at most some offsets. */
    private static boolean isHiddenByTableRestore(
            IndexView view, String name, Lineage lineage, ChangedTables tables, CommitReceipt receipt) {
        long version = receipt.getVersion();
        if (lineage.getDatabase().getTableRestoreVersion() <= version) {
            return false;
        }
        Set<Integer> offsetHashes = Set.copyOf(tables.getOffsetHashesList());
        byte[] databaseKey = Keys.encode(name);
        Cursor cursor = view.scan(Family.TABLE_RESTORES, databaseKey, Keys.getPrefixEnd(databaseKey));
        while (cursor.next()) {
            RestoreEntry restore = Lineage.TABLE_RESTORES.parseValue(cursor.getValue());
            byte[] tableKey = Tables.encodeTableKey(name, Keys.decodeName(cursor.getKey(), databaseKey.length));
            if (restore.getVersion() <= version) {
                // The table's remaining entries are older.
                cursor = view.scan(Family.TABLE_RESTORES, Keys.getPrefixEnd(tableKey), Keys.getPrefixEnd(databaseKey));
            } else if ((!isCommit(receipt)
                            || restore.getOffsetHashesList().stream().anyMatch(offsetHashes::contains))
                    && lineage.forTable(tableKey).containsVersion(restore.getVersion())
                    && !lineage.forTable(tableKey).containsVersion(version)) {
                return true;
            }
        }
        return false;
    }

    /** The ledger outlives an erasure, so it stores no name of an offset. */
    static List<Integer> hashOffsetNames(List<OffsetChange> changes) {
        return changes.stream()
                .map(change -> Hashing.xxh3_64().hashCharsToInt(change.getName()))
                .toList();
    }

    /** Release 0.3.0 stores no created_version, so only a retained drop shows that it created the table again. */
    private static boolean hasUnrecordedCreation(
            IndexView view, byte[] tableKey, Lineage databaseLineage, TableHead head, CommitReceipt receipt) {
        if (head.getCreatedVersion() != 0
                || head.getDefinitionVersion() <= receipt.getVersion()
                || head.getFirstBlockId() < receipt.getFirstBlockId() + receipt.getAddedBlockCount()) {
            return false;
        }
        Lineage lineage = databaseLineage.forTable(tableKey);
        Iterator<TableDefinition> definitions = Tables.DEFINITIONS.scanValues(
                view,
                VersionedEntries.encodeKey(tableKey, head.getDefinitionVersion()),
                VersionedEntries.encodeKey(tableKey, receipt.getVersion()));
        return Iterators.any(
                Iterators.limit(definitions, MAX_SCANNED_DEFINITION_COUNT),
                definition -> definition.getDropped() && lineage.containsVersion(definition.getVersion()));
    }

    /** Returns whether the table at {@code index} has started again without the mutation's change. */
    private static boolean isCleared(TableHead head, CommitReceipt receipt, ChangedTables tables, int index) {
        // A later truncation or re-creation starts a table above every block id of the commit.
        long endBlockId = receipt.getFirstBlockId() + receipt.getAddedBlockCount();
        boolean hasRemovedBlocks = index < tables.getHasRemovedBlocksCount() && tables.getHasRemovedBlocks(index);
        boolean hasAddedBlocks = index >= tables.getHasAddedBlocksCount() || tables.getHasAddedBlocks(index);
        if (head.getClearedVersion() >= receipt.getVersion()
                && (hasAddedBlocks || hasRemovedBlocks || receipt.getAddedBlockCount() == 0)) {
            return true;
        }
        if ((hasRemovedBlocks || receipt.getAddedBlockCount() == 0)
                && (head.getTruncatedVersion() > receipt.getVersion() || head.getFirstBlockId() > endBlockId)) {
            return true;
        }
        if (index >= tables.getHasAddedBlocksCount() || receipt.getAddedBlockCount() == 0) {
            // Any truncation counts if no added block can be present, or release 0.3.0 did not record their tables.
            return head.getDefinitionVersion() > receipt.getVersion()
                    && head.getFirstBlockId() >= Math.max(endBlockId, receipt.getFirstBlockId() + 1);
        }
        return tables.getHasAddedBlocks(index) && head.getFirstBlockId() >= endBlockId;
    }

    /** Returns the tables that {@code request} changed, or empty if it made no version with {@code receipt}. */
    public static Optional<ChangedTables> findChangedTables(Request request, CommitReceipt receipt) {
        if (!(request.hasRestore()
                || request.hasCreateDatabase()
                || request.hasCreateBranch()
                || (request.hasCommit() && isCommit(receipt)))) {
            return Optional.empty();
        }
        ChangedTables.Builder tables = ChangedTables.newBuilder()
                .addAllReplacedNames(request.getRestore().getTables().getNamesList());
        for (TableChange change : request.getCommit().getChangesList()) {
            if (change.getDrop()) {
                tables.addReplacedNames(change.getTable());
            } else {
                tables.addNames(change.getTable())
                        .addHasAddedBlocks(change.getStagedBlockCount() + change.getAddedBlocksCount() > 0)
                        .addHasRemovedBlocks(change.getTruncate()
                                || change.getRemovedBlockIdsCount() > 0
                                || change.getMarksCount() > 0);
            }
        }
        if (request.getCommit().getChangesCount() == 0) {
            tables.addAllOffsetHashes(hashOffsetNames(request.getCommit().getOffsetsList()));
        }
        return Optional.of(tables.build());
    }

    /** Block ids start at 1, and only the receipt of a commit that made a version has one. */
    private static boolean isCommit(CommitReceipt receipt) {
        return receipt.getFirstBlockId() > 0;
    }

    /** Returns the known tables that the mutation changed, or null if it is not known to have made a version. */
    private static @Nullable ChangedTables inferChangedTables(
            IndexView view,
            String name,
            Request request,
            CommitReceipt receipt,
            @Nullable ChangedTables recordedTables) {
        Manifest manifest = Versions.MANIFESTS.get(view, Versions.encodeKey(name, receipt.getVersion()));
        boolean hasManifest = manifest != null && manifest.getRequestId().equals(receipt.getRequestId());
        // The manifest of an expired version has no tables.
        if (manifest != null && hasManifest && manifest.getTablesCount() > 0) {
            ChangedTables.Builder tables = ChangedTables.newBuilder();
            for (TableDelta delta : manifest.getTablesList()) {
                if (delta.getDropped()) {
                    tables.addReplacedNames(delta.getTable());
                } else {
                    tables.addNames(delta.getTable())
                            .addHasAddedBlocks(delta.getAddedBlockCount() > 0)
                            .addHasRemovedBlocks(delta.getTruncated()
                                    || delta.getRemovedBlockIdsCount() > 0
                                    || delta.getMarkedRowCount() > 0);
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
