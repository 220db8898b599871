package io.varve.engine.ledger;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.varve.engine.format.BackupPage;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.RestoredDatabases;
import io.varve.engine.state.ShardCounter;
import io.varve.protocol.RequestId;
import org.jspecify.annotations.Nullable;

/**
 * Lists the newest request ids of one database for its backup, whose restore must not run them again (R8). The ledger mixes a
 * shard's databases and can hold 100 million entries, so the scan may end early. The last page then has the issue time up to
 * which ids are omitted. So it has if the ledger was trimmed, or the database itself was restored.
 */
public final class LedgerExport {
    private static final int MIN_SCANNED_ENTRY_COUNT = 250_000;

    private static final int STEP_ENTRY_COUNT = 1000;

    /** {@code nextKey} is null after the last step. */
    public record Step(BackupPage page, @Nullable ByteString nextKey, long scannedCount) {
        public static final Step INITIAL = new Step(BackupPage.getDefaultInstance(), ByteString.EMPTY, 0);
    }

    private LedgerExport() {}

    /** Returns the step after {@code previous}, whose page may be empty. Ids from {@code minIssueTimeMillis} on are always listed. */
    public static Step readStep(IndexView view, String database, long minIssueTimeMillis, Step previous) {
        Cursor cursor = RequestLedger.scanCoveredEntries(
                view, requireNonNull(previous.nextKey).toByteArray());
        BackupPage.Builder page = BackupPage.newBuilder();
        long unlistedTimeMillis =
                Math.max(ShardCounter.LEDGER_HORIZON.get(view), RestoredDatabases.getNamedIdHorizon(view, database))
                        - 1;
        long count = previous.scannedCount;
        for (; cursor.next(); count++) {
            RequestId id = RequestLedger.decodeId(cursor.getKey());
            if (count >= MIN_SCANNED_ENTRY_COUNT && id.getIssueTimeMillis() < minIssueTimeMillis) {
                unlistedTimeMillis = Math.max(unlistedTimeMillis, id.getIssueTimeMillis());
                break;
            }
            if (count == previous.scannedCount + STEP_ENTRY_COUNT) {
                return new Step(page.build(), ByteString.copyFrom(cursor.getKey()), count);
            }
            if (RequestLedger.decodeDatabase(cursor.getKey()).equals(database)) {
                page.addFutureRequestIds(id.toString());
            }
        }
        page.setUnlistedIssueTimeMs(Math.max(0, unlistedTimeMillis))
                .setUnlistedBareIssueTimeMs(
                        Math.max(page.getUnlistedIssueTimeMs(), RestoredDatabases.getHorizon(view, database) - 1));
        return new Step(page.build(), null, count);
    }
}
