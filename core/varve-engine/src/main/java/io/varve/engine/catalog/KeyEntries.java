package io.varve.engine.catalog;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.engine.format.BackupPage;
import io.varve.engine.format.KeyEntry;
import io.varve.engine.format.ReceiptRecord;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the entries of idempotency keys, so that a restore under a database's own name changes all of them at once or none.
 *
 * <p>Keys outlive a drop, so such a restore meets entries that clients still rely on. It spans many decisions, and can be abandoned.
 * Therefore it stores each key of the backup in {@code KeyEntry.imported}, beside the live fields, and its last decision writes one
 * completion record. An imported entry is pending until that record exists, and replaces the live fields from then on.
 *
 * <p>Invariant: an unfinished or abandoned restore changes no answer, and nothing that happens during it changes what it publishes.
 *
 * <p>Example: a key is committed as version 203, and a backup has it as version 1. During the restore, lookups report version 203.
 * They report version 1 once it completes, and version 203 forever if it is abandoned.
 */
public final class KeyEntries {
    private static final StateFamily<KeyEntry> ENTRIES = new StateFamily<>(Family.IDEMPOTENCY_KEYS, KeyEntry.parser());

    /** A caller's key has no control character. */
    private static final String COMPLETION_KEY_PREFIX = "\n";

    private static final ByteString EXPORTED_FENCE =
            KeyEntry.newBuilder().setFencePosition(1).build().toByteString();

    private KeyEntries() {}

    /** Returns the entry of {@code key}. That of an unused key has neither a receipt nor a fence. */
    public static KeyEntry getEntry(IndexView view, String database, String key) {
        return resolveEntry(view, database, ENTRIES.get(view, encodeKey(database, key)));
    }

    public static void putCommit(Decision decision, String database, String key, KeyEntry commit) {
        ENTRIES.put(decision.getBatch(), encodeKey(database, key), commit);
    }

    public static void putFence(Decision decision, String database, String key, KeyEntry.Builder fence) {
        byte[] indexKey = encodeKey(database, key);
        KeyEntry stored = ENTRIES.get(decision.getView(), indexKey);
        if (stored != null && stored.hasImported() && !isImportComplete(decision.getView(), database, stored)) {
            fence.setImported(stored.getImported()).setImportId(stored.getImportId());
        }
        ENTRIES.put(decision.getBatch(), indexKey, fence.build());
    }

    /** Returns what a backup of {@code database} holds for the stored {@code value}, if anything. Positions mean nothing in another log. */
    static @Nullable ByteString exportValue(IndexView view, String database, ByteString value) {
        KeyEntry entry = resolveValue(view, database, value);
        if (entry.hasReceipt()) {
            return entry.toBuilder().clearLogPosition().build().toByteString();
        }
        // A backup has no key of a dropped database as text.
        boolean isOwnFence = entry.getFencePosition() > 0
                && entry.getFenceTimeUs() >= DatabaseLineage.getCreationTimeMicros(view, database);
        return isOwnFence ? EXPORTED_FENCE : null;
    }

    static boolean isExportedFence(BackupPage.Entry entry) {
        return DatabaseExport.getFamily(entry) == DatabaseFamily.IDEMPOTENCY_KEYS
                && entry.getValue().equals(EXPORTED_FENCE);
    }

    /** Fences the keys that were fenced in the source of {@code page}, so that no run which it has denied can commit here (R89). */
    static void importFences(Decision decision, String database, BackupPage page) {
        List<String> keys = page.getEntriesList().stream()
                .filter(KeyEntries::isExportedFence)
                .map(entry -> Keys.decodeName(entry.getKeySuffix().toByteArray(), 0))
                .toList();
        decision.getView()
                .prefetchKeys(Family.IDEMPOTENCY_KEYS, Lists.transform(keys, key -> encodeKey(database, key)));
        for (String key : keys) {
            if (!getEntry(decision.getView(), database, key).hasReceipt()) {
                putFence(decision, database, key, newFence(decision));
            }
        }
    }

    /** Returns a fence that stops the runs which began before {@code decision}. */
    public static KeyEntry.Builder newFence(Decision decision) {
        return KeyEntry.newBuilder()
                .setFencePosition(decision.getLogPosition())
                .setFenceTimeUs(decision.getLeaderUptimeMicros());
    }

    /** Stores {@code value} of a backup so that it takes effect with {@link #completeImport}. */
    static void importEntry(Decision decision, String database, long importId, byte[] indexKey, ByteString value) {
        KeyEntry imported = ENTRIES.parseValue(value);
        KeyEntry live = resolveEntry(decision.getView(), database, ENTRIES.get(decision.getView(), indexKey));
        // A live receipt is never replaced by a fence, so an equal one needs no second copy.
        if (!live.equals(imported)) {
            ENTRIES.put(
                    decision.getBatch(),
                    indexKey,
                    live.toBuilder().setImported(imported).setImportId(importId).build());
        }
    }

    static void completeImport(Decision decision, String database, long importId) {
        // Like any entry without a receipt or a fence, it is omitted from backups of the database.
        ENTRIES.put(
                decision.getBatch(),
                encodeCompletionKey(database, importId),
                KeyEntry.newBuilder().setImportId(importId).build());
    }

    /** Like {@link #completeImport}, for the keys that the publication of a branch carries. */
    static void completePublication(Decision decision, String database, long importId, ReceiptRecord receipt) {
        ENTRIES.put(
                decision.getBatch(),
                encodeCompletionKey(database, importId),
                KeyEntry.newBuilder()
                        .setImportId(importId)
                        .setPublicationReceipt(receipt)
                        .build());
    }

    /** Returns the entry in effect for the stored {@code value}. */
    static KeyEntry resolveValue(IndexView view, String database, ByteString value) {
        return resolveEntry(view, database, ENTRIES.parseValue(value));
    }

    private static KeyEntry resolveEntry(IndexView view, String database, @Nullable KeyEntry stored) {
        if (stored == null) {
            return KeyEntry.getDefaultInstance();
        }
        KeyEntry entry = stored;
        if (stored.hasImported()) {
            KeyEntry completion = ENTRIES.get(view, encodeCompletionKey(database, stored.getImportId()));
            entry = completion == null
                    ? stored.toBuilder().clearImported().clearImportId().build()
                    : applyCompletion(stored.getImported(), completion);
        }
        // R8: a job that a restored backup lacks can run again, but not by a run from before the restore.
        OptionalLong lossPosition = entry.hasReceipt()
                ? DatabaseLineage.findLossPosition(
                        view, database, entry.getReceipt().getVersion())
                : OptionalLong.empty();
        return lossPosition.isEmpty()
                ? entry
                : KeyEntry.newBuilder()
                        .setFencePosition(lossPosition.getAsLong())
                        .setFenceTimeUs(DatabaseLineage.getCreationTimeMicros(view, database))
                        .build();
    }

    /** A published job keeps its id and its result, and has the version of the publication. If it made a version, it also has its block ids. */
    private static KeyEntry applyCompletion(KeyEntry imported, KeyEntry completion) {
        if (!completion.hasPublicationReceipt()) {
            return imported;
        }
        ReceiptRecord.Builder receipt = completion.getPublicationReceipt().toBuilder()
                .setRequestId(imported.getReceipt().getRequestId());
        if (!imported.hasChangedTables()) {
            receipt.clearFirstBlockId().clearAddedBlockCount();
        }
        if (imported.getReceipt().hasJob()) {
            receipt.setJob(imported.getReceipt().getJob());
        }
        return imported.toBuilder().setReceipt(receipt).build();
    }

    private static boolean isImportComplete(IndexView view, String database, KeyEntry stored) {
        return ENTRIES.get(view, encodeCompletionKey(database, stored.getImportId())) != null;
    }

    private static byte[] encodeCompletionKey(String database, long importId) {
        return encodeKey(database, COMPLETION_KEY_PREFIX + importId);
    }

    private static byte[] encodeKey(String database, String key) {
        return Keys.append(Keys.encode(database), key);
    }
}
