package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.NameChangeEntry;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Query;
import io.varve.protocol.v1.NameChange;
import java.util.List;

/** The last versions of a database after which a column's name may denote another column. No expiry removes them. */
final class NameChanges {
    /** Every commit writes the list of its database. */
    private static final int MAX_COUNT = 8;

    private NameChanges() {}

    /** Adds the version of {@code database}, which {@code decision} creates. */
    static void addChange(Decision decision, DatabaseEntry.Builder database) {
        database.addNameChanges(NameChangeEntry.newBuilder()
                .setVersion(database.getVersion())
                .setTimeMs(decision.getWallTime().millis())
                .setLogPosition(decision.getLogPosition())
                .setShardTimeUs(decision.getLeaderUptimeMicros()));
        if (database.getNameChangesCount() > MAX_COUNT) {
            // The oldest entry now stands for all changes up to its time.
            database.removeNameChanges(0).getNameChangesBuilder(0).clearVersion();
        }
    }

    static List<NameChange> listChanges(Query query, DatabaseEntry database) {
        return database.getNameChangesList().stream()
                .map(entry -> NameChange.newBuilder()
                        .setVersion(entry.getVersion())
                        .setTimeMs(query.computeDecisionTimeMillis(
                                entry.getLogPosition(), entry.getShardTimeUs(), entry.getTimeMs()))
                        .build())
                .toList();
    }
}
