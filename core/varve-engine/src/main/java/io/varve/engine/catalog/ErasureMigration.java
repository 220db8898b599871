package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.ShardCounter;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import java.util.Optional;

/** Extends erasure to a shard that release 0.1.0 wrote, which left removed values in its log and its index files. */
public final class ErasureMigration {
    static final String REDACTED_MESSAGE = "Delete rows";
    /** The {@code delete} command of release 0.1.0 generated this message, followed by its predicate. */
    private static final String GENERATED_MESSAGE_PREFIX = "Delete where ";

    private static final int MAX_STEP_DATABASES = 256;

    private ErasureMigration() {}

    /**
     * Queues a release of each database from {@code minName} on that has lost versions. Returns the {@code minName} of the
     * next step, if one is needed.
     */
    public static Optional<String> runStep(Decision decision, String minName) {
        IndexView view = decision.getView();
        if (isComplete(view)) {
            return Optional.empty();
        }
        Cursor cursor = view.scan(Family.DATABASES, Keys.encode(minName), Keys.getNamesEnd());
        for (int count = 0; cursor.next(); count++) {
            String name = Keys.decodeName(cursor.getKey(), 0);
            if (count == MAX_STEP_DATABASES) {
                return Optional.of(name);
            }
            DatabaseEntry database = Databases.DATABASES.parseValue(cursor.getValue());
            // The last page of an import queues its own release.
            if (!database.hasPendingImport() && (database.getDropped() || Retention.getHorizon(database) > 0)) {
                ReleaseQueue.addDatabase(decision, name, 0);
            }
        }
        ShardCounter.ERASURE_START_POSITION.set(decision.getBatch(), decision.getLogPosition());
        return Optional.empty();
    }

    /**
     * Returns the message to store for the commit {@code request}. A typed delete of release 0.1.0 has no job context, unlike
     * those of all later releases, and its generated message loses the predicate.
     */
    static String redactMessage(Request request) {
        Commit commit = request.getCommit();
        return commit.getMessage().startsWith(GENERATED_MESSAGE_PREFIX)
                        && !request.hasJob()
                        && commit.getChangesList().stream()
                                .anyMatch(change -> change.getRemovedBlockIdsCount() > 0
                                        && !change.getExpectedMetadata().isEmpty())
                ? REDACTED_MESSAGE
                : commit.getMessage();
    }

    static boolean isComplete(IndexView view) {
        return ShardCounter.ERASURE_START_POSITION.get(view) > 0;
    }

    static boolean quotesPredicate(IndexView view, Manifest manifest) {
        return manifest.getMessage().startsWith(GENERATED_MESSAGE_PREFIX)
                && manifest.getTablesList().stream().anyMatch(table -> table.getRemovedBlockIdsCount() > 0)
                && (!isComplete(view) || manifest.getLogPosition() < ShardCounter.ERASURE_START_POSITION.get(view));
    }
}
