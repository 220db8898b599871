package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.RestoreEntry;
import io.varve.engine.state.Decision;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.Restore;

/** Decides a restore. Its records have a constant size; see {@link Lineage}. */
public final class Restorer {
    private Restorer() {}

    public static Response decideRestore(Decision decision, Request request) {
        String name = request.getDatabase();
        Restore restore = request.getRestore();
        DatabaseEntry database = Databases.getDatabase(decision.getView(), name);
        if (restore.hasExpectedVersion()) {
            Databases.checkVersion(name, database, restore.getExpectedVersion());
        }
        new Retention(decision.getView(), name, database).checkRetained(restore.getVersion());
        PreparedCommits.undoIfPresent(decision, name, database);
        DatabaseEntry.Builder restored = database.toBuilder().setImportVersion(Removals.getImportVersion(database));
        return Response.newBuilder()
                .setReceipt(publishRestore(decision, request, restored, restore.getVersion(), restore.getMessage()))
                .build();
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
