package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.RestoreEntry;
import io.varve.engine.format.TableDefinition;
import io.varve.engine.format.TableHead;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.Restore;
import io.varve.protocol.v1.TableRestore;
import java.util.List;

/** Decides a restore. Its records have a constant size for the database, or for each named table; see {@link Lineage}. */
public final class Restorer {
    private Restorer() {}

    public static Response decideRestore(Decision decision, Request request) {
        String name = request.getDatabase();
        Restore restore = request.getRestore();
        DatabaseEntry database = Databases.getDatabase(decision.getView(), name);
        if (restore.hasExpectedVersion()) {
            Databases.checkVersion(name, database, restore.getExpectedVersion());
        }
        new Retention(decision.getView(), name, database)
                .checkRetained(restore.hasTables() ? restore.getTables().getVersion() : restore.getVersion());
        PreparedCommits.undoIfPresent(decision, name, database);
        if (database.hasFork()) {
            Usage.countBranchVersion(decision, name, usage -> {});
        }
        DatabaseEntry.Builder restored = database.toBuilder().setImportVersion(Removals.getImportVersion(database));
        return Response.newBuilder()
                .setReceipt(
                        restore.hasTables()
                                ? publishTableRestore(decision, request, restored.build())
                                : publishRestore(
                                        decision, request, restored, restore.getVersion(), restore.getMessage()))
                .build();
    }

    private static CommitReceipt.Builder publishTableRestore(
            Decision decision, Request request, DatabaseEntry database) {
        String name = request.getDatabase();
        TableRestore restore = request.getRestore().getTables();
        IndexView view = decision.getView();
        Lineage source = new Lineage(view, name, database, restore.getVersion());
        List<String> tables = restore.getNamesList().stream().distinct().toList();
        view.prefetch(tables.stream()
                .<Runnable>map(table -> () -> Tables.findDefinition(view, Tables.encodeTableKey(name, table), source))
                .toList());
        List<RestoreEntry.Builder> entries = tables.stream()
                .map(table -> restoreTable(decision, name, table, source))
                .toList();
        entries.get(0)
                .addAllOffsetHashes(UndoneCommits.hashOffsetNames(
                        OffsetRestorer.restoreOffsets(decision, name, database, restore)));
        long version = database.getVersion() + 1;
        for (int index = 0; index < tables.size(); index++) {
            byte[] key = VersionedEntries.encodeKey(Tables.encodeTableKey(name, tables.get(index)), version);
            Lineage.TABLE_RESTORES.put(
                    decision.getBatch(), key, entries.get(index).build());
        }
        return Databases.publishVersion(
                decision,
                request,
                database.toBuilder().setVersion(version).setTableRestoreVersion(version),
                Manifest.newBuilder()
                        .setMessage(request.getRestore().getMessage())
                        .setRestoredVersion(restore.getVersion())
                        .addAllRestoredTables(tables));
    }

    /** Writes the head of {@code table}, and returns its entry of {@link Lineage#TABLE_RESTORES}. */
    private static RestoreEntry.Builder restoreTable(Decision decision, String name, String table, Lineage source) {
        IndexView view = decision.getView();
        DatabaseEntry database = source.getDatabase();
        long version = database.getVersion() + 1;
        byte[] tableKey = Tables.encodeTableKey(name, table);
        TableDefinition definition = Tables.findDefinition(view, tableKey, source);
        if (definition == null && Tables.findHead(view, name, database, tableKey) == null) {
            throw new FailureException(
                    FailureCode.TABLE_NOT_FOUND,
                    "Database '%s' has no table '%s', neither at version %d nor now"
                            .formatted(name, table, source.getVersion()));
        }
        TableHead.Builder head =
                definition == null ? TableHead.newBuilder().setDropped(true) : Tables.newHead(definition);
        Tables.HEADS.put(
                decision.getBatch(), tableKey, head.setChangedVersion(version).build());
        return source.forTable(tableKey)
                .newTableRestore()
                .setVersion(version)
                .setFirstBlockId(database.getNextBlockId());
    }

    /** Advances {@code database} to its next version, which has the content of {@code sourceVersion}. */
    static CommitReceipt.Builder publishRestore(
            Decision decision, Request request, DatabaseEntry.Builder database, long sourceVersion, String message) {
        String name = request.getDatabase();
        long version = database.getVersion() + 1;
        RestoreEntry entry = new Lineage(decision.getView(), name, database.build(), sourceVersion)
                .newRestore()
                .setVersion(version)
                .setFirstBlockId(database.getNextBlockId())
                .build();
        Lineage.RESTORES.put(decision.getBatch(), Versions.encodeKey(name, version), entry);
        database.setVersion(version).setRestoreVersion(version);
        return Databases.publishVersion(
                decision,
                request,
                database,
                Manifest.newBuilder().setMessage(message).setRestoredVersion(sourceVersion));
    }
}
