package io.varve.engine.ledger;

import io.varve.engine.catalog.Branches;
import io.varve.engine.catalog.DatabaseLineage;
import io.varve.engine.format.LedgerEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.RestoredDatabases;
import io.varve.engine.state.ResultRecords;
import io.varve.engine.state.ShardCounter;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.BranchNames;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The outcomes of request ids. Keys sort newest first, so trimming discards a suffix of the family. */
public final class RequestLedger {
    private static final StateFamily<LedgerEntry> LEDGER = new StateFamily<>(Family.LEDGER, LedgerEntry.parser());

    private static final int ID_BYTES = Long.BYTES + Short.BYTES + Long.BYTES;
    private static final LedgerEntry UNKNOWN_OUTCOME = LedgerEntry.newBuilder()
            .setResponse(ResultRecords.toRecord(Failures.newResponse(FailureCode.LEDGER_EXPIRED, "")))
            .build();

    private RequestLedger() {}

    /**
     * Drops the entries that were issued more than {@code retention} ago, by raising the horizon to just above the
     * newest of them (R8). Returns the first key that no lookup can reach once the decision is durable.
     */
    public static byte[] trimEntries(Decision decision, Duration retention) {
        long horizon = ShardCounter.LEDGER_HORIZON.get(decision.getView());
        long cutoff = decision.getWallTime().getMinMillis() - retention.toMillis();
        if (cutoff > horizon) {
            Cursor expired =
                    decision.getView().scan(Family.LEDGER, getFirstKeyBefore(cutoff), getFirstKeyBefore(horizon));
            if (expired.next()) {
                horizon = Keys.invertOrder(ByteBuffer.wrap(expired.getKey()).getLong()) + 1;
                ShardCounter.LEDGER_HORIZON.set(decision.getBatch(), horizon);
            }
        }
        return getFirstKeyBefore(horizon);
    }

    /** Returns whether the ledger still holds every outcome with the issue time of {@code id}. */
    public static boolean isCovered(IndexView view, RequestId id) {
        return id.getIssueTimeMillis() >= ShardCounter.LEDGER_HORIZON.get(view);
    }

    /**
     * Fails with {@code LEDGER_EXPIRED} unless the absence of the transaction {@code id} proves that it never began (R8). Its
     * begin request may have run in the source of a backup, which omits transactions.
     */
    public static void requireKnownTransaction(IndexView view, Request request, RequestId id) {
        String database = request.getDatabase();
        requireRunnable(view, request, id);
        if (mayHaveRunInSource(view, database, id) || Objects.equals(findEntry(view, database, id), UNKNOWN_OUTCOME)) {
            throw newRestoredException(database, id);
        }
    }

    /** Returns whether {@code id} may run if it has no record: neither another cluster nor a backup can hold its commit. */
    static boolean isRunnable(IndexView view, Request request, RequestId id) {
        return !namesOtherCluster(request, id) && !RestoredDatabases.precedesRestore(view, request.getDatabase(), id);
    }

    /** Returns whether the source of a backup may have committed the runnable {@code id} after that backup. */
    static boolean mayHaveRunInSource(IndexView view, String database, RequestId id) {
        return id.clusterId().isEmpty() && RestoredDatabases.isRestored(view, database);
    }

    private static void requireRunnable(IndexView view, Request request, RequestId id) {
        if (!isRunnable(view, request, id)) {
            throw namesOtherCluster(request, id)
                    ? new FailureException(
                            FailureCode.LEDGER_EXPIRED,
                            "Request " + id + " belongs to another cluster, where it may have run. This cluster, "
                                    + request.getReceiver().getClusterId()
                                    + ", has no record of it and never runs it")
                    : newRestoredException(request.getDatabase(), id);
        }
    }

    /** The node that accepted {@code request} has made its own cluster the receiver. */
    private static boolean namesOtherCluster(Request request, RequestId id) {
        return !id.clusterId().isEmpty()
                && !id.clusterId().equals(request.getReceiver().getClusterId());
    }

    /** Records that the source of a restored database may have decided {@code id}, which then never runs (R8). */
    public static void recordUnknownOutcome(WriteBatch batch, String database, RequestId id) {
        putEntry(batch, database, id, UNKNOWN_OUTCOME);
    }

    /** Like {@link #recordUnknownOutcome}, but keeps a result. A refusal is replaced, because the source may have committed its id. */
    static void importUnknownOutcomes(Decision decision, String database, List<RequestId> ids) {
        List<byte[]> keys = ids.stream().map(id -> encodeKey(database, id)).toList();
        decision.getView().prefetchKeys(Family.LEDGER, keys);
        for (byte[] key : keys) {
            LedgerEntry entry = LEDGER.get(decision.getView(), key);
            if (entry == null || (entry.getResponse().hasFailure() && !entry.equals(UNKNOWN_OUTCOME))) {
                LEDGER.put(decision.getBatch(), key, UNKNOWN_OUTCOME);
            }
        }
    }

    /** Scans newest first. */
    static Cursor scanCoveredEntries(IndexView view, byte[] startKey) {
        return view.scan(Family.LEDGER, startKey, getFirstKeyBefore(ShardCounter.LEDGER_HORIZON.get(view)));
    }

    static String decodeDatabase(byte[] key) {
        return Keys.decodeName(key, ID_BYTES);
    }

    static RequestId decodeId(byte[] key) {
        ByteBuffer fields = ByteBuffer.wrap(key);
        long highBits = Keys.invertOrder(fields.getLong()) << Short.SIZE | Short.toUnsignedLong(fields.getShort());
        return new RequestId(new UUID(highBits, fields.getLong()));
    }

    /** Fails with {@code LEDGER_EXPIRED} if {@code entry} is the lost commit of a keyed job, which must not seem done (R8). */
    static void requireRestoredJob(IndexView view, Request request, @Nullable LedgerEntry entry) {
        String database = request.getDatabase();
        if (entry != null
                && entry.getResponse().hasReceipt()
                && !request.getIdempotencyKey().isEmpty()
                && !IdempotencyKeys.getEntry(view, database, request.getIdempotencyKey())
                        .hasReceipt()
                && DatabaseLineage.findLossPosition(
                                view, database, entry.getResponse().getReceipt().getVersion())
                        .isPresent()) {
            throw new FailureException(
                    FailureCode.LEDGER_EXPIRED,
                    "Request " + request.getRequestId() + " was committed after the backup from which database '"
                            + database
                            + "' was restored. To apply the job once, run it with its idempotency key and a new request id");
        }
    }

    static FailureException newRestoredException(String database, RequestId id) {
        return new FailureException(
                FailureCode.LEDGER_EXPIRED,
                "Database '" + database + "' was restored from a backup, and request " + id
                        + " may have run in the source of that backup. It will not run here"
                        + (id.clusterId().isEmpty() ? ". Give new requests an id of the form UUID@CLUSTER_ID" : ""));
    }

    /** Fails with {@code LEDGER_EXPIRED} if {@code id} is below the horizon (R8). */
    static void requireCovered(IndexView view, RequestId id) {
        if (!isCovered(view, id)) {
            throw new FailureException(
                    FailureCode.LEDGER_EXPIRED,
                    "Request " + id + " was issued at " + Instant.ofEpochMilli(id.getIssueTimeMillis())
                            + ", before the ledger horizon "
                            + Instant.ofEpochMilli(ShardCounter.LEDGER_HORIZON.get(view)));
        }
    }

    /** Returns the entry of {@code id}, or null if it provably has no effect on the request's database. Fails without such proof. */
    static @Nullable LedgerEntry getEntry(IndexView view, Request request, RequestId id) {
        String database = request.getDatabase();
        requireCovered(view, id);
        LedgerEntry entry = findEntry(view, database, id);
        if (entry == null) {
            requireRunnable(view, request, id);
        } else if (entry.equals(UNKNOWN_OUTCOME) || isRefusalBeforeImport(view, database, id, entry)) {
            throw newRestoredException(database, id);
        }
        return entry;
    }

    /** Returns whether this cluster may have refused {@code id} before it received a backup whose source committed it. */
    private static boolean isRefusalBeforeImport(IndexView view, String database, RequestId id, LedgerEntry entry) {
        if (!entry.getResponse().hasFailure() || !RestoredDatabases.isImported(view, database)) {
            return false;
        }
        // The name had no database until then.
        FailureCode code =
                ResultRecords.toMessage(entry.getResponse()).getFailure().getCode();
        return RestoredDatabases.precedesImport(view, database, id)
                || (id.clusterId().isEmpty()
                        && (code == FailureCode.DATABASE_NOT_FOUND || code == FailureCode.REQUEST_CANCELLED));
    }

    /** Unlike with {@link #getEntry}, null proves nothing. */
    static @Nullable LedgerEntry findEntry(IndexView view, String database, RequestId id) {
        return LEDGER.get(view, encodeKey(database, id));
    }

    /** An entry of another member of a database's family, which consists of a parent and its branches. */
    record RelatedEntry(String database, LedgerEntry entry) {}

    /** Returns the success of {@code id} in the parent of {@code database} or in one of their branches, or null without one. */
    static @Nullable RelatedEntry findRelatedSuccess(IndexView view, String database, RequestId id) {
        String parent = BranchNames.getDatabase(database);
        if (!Branches.hasEverBranched(view, parent)) {
            return null;
        }
        // No name has a control character, so this range has only the parent and its branches.
        Cursor cursor = view.scan(Family.LEDGER, encodeKey(parent, id), encodeKey(BranchNames.getNamesEnd(parent), id));
        while (cursor.next()) {
            LedgerEntry entry = LEDGER.parseValue(cursor.getValue());
            if (!entry.getResponse().hasFailure()) {
                return new RelatedEntry(decodeDatabase(cursor.getKey()), entry);
            }
        }
        return null;
    }

    static void putEntry(WriteBatch batch, String database, RequestId id, LedgerEntry entry) {
        LEDGER.put(batch, encodeKey(database, id), entry);
    }

    static @Nullable RequestId parseId(Request request) {
        return request.getRequestId().isEmpty() ? null : RequestId.parse(request.getRequestId());
    }

    private static byte[] encodeKey(String database, RequestId id) {
        ByteBuffer key = ByteBuffer.allocate(ID_BYTES)
                .putLong(Keys.invertOrder(id.getIssueTimeMillis()))
                .putShort((short) id.uuid().getMostSignificantBits())
                .putLong(id.uuid().getLeastSignificantBits());
        return Keys.append(key.array(), database);
    }

    private static byte[] getFirstKeyBefore(long issueTimeMillis) {
        return Keys.encode(Keys.invertOrder(issueTimeMillis - 1));
    }
}
