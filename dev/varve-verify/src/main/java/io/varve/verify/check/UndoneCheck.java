package io.varve.verify.check;

import com.google.common.collect.TreeMultimap;
import io.varve.verify.history.CallResult.Receipt;
import io.varve.verify.history.ClientCall.CommitEdits;
import io.varve.verify.history.ClientCall.TableEdit;
import io.varve.verify.history.RecordedCall;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/** Checks that a replay or a lookup is undone exactly if a later drop or truncation removed its commit's changes. */
final class UndoneCheck {
    private final DatabaseHistory database;
    private final TreeMultimap<String, Long> dropVersions = TreeMultimap.create();
    private final TreeMultimap<String, Long> truncationVersions = TreeMultimap.create();

    /** Restores, creations and versions with an unknown writer, after which either answer can be right. */
    private final NavigableSet<Long> opaqueVersions = new TreeSet<>();

    private UndoneCheck(DatabaseHistory database) {
        this.database = database;
        for (long version = 0; version <= database.timeline().observed.getMaximum() + 1; version++) {
            SentWrite writer = database.log().findWriter(version);
            if (writer == null || !(writer.write instanceof CommitEdits commit)) {
                opaqueVersions.add(version);
                continue;
            }
            for (TableEdit edit : commit.edits()) {
                if (edit.drop() || edit.truncate()) {
                    (edit.drop() ? dropVersions : truncationVersions).put(edit.table(), version);
                }
            }
        }
    }

    static void checkUndoneFlags(DatabaseHistory database) {
        UndoneCheck check = new UndoneCheck(database);
        for (RecordedCall call : database.calls()) {
            if (call.getReportedResult() instanceof Receipt receipt
                    && receipt.replayed()
                    && receipt.firstBlockId() > 0) {
                check.checkReceipt(call, receipt);
            }
        }
    }

    private void checkReceipt(RecordedCall call, Receipt receipt) {
        Timeline timeline = database.timeline();
        long maxVersion = timeline.getMaxVersionAt(call.completeNanos());
        SentWrite writer = database.log().findWriter(receipt.version());
        if (writer == null
                || !(writer.write instanceof CommitEdits commit)
                || findNext(opaqueVersions, receipt) <= maxVersion
                || timeline.mayBeRemoved(receipt.version(), call.completeNanos())) {
            return;
        }
        long undoVersion = Long.MAX_VALUE;
        for (TableEdit edit : commit.edits()) {
            if (!edit.drop()) {
                undoVersion = Math.min(undoVersion, findNext(dropVersions.get(edit.table()), receipt));
            }
            boolean changesBlocks = edit.truncate()
                    || !edit.addedHashes().isEmpty()
                    || !edit.removedBlockIds().isEmpty();
            if (!edit.drop() && (changesBlocks || receipt.addedBlockCount() == 0)) {
                undoVersion = Math.min(undoVersion, findNext(truncationVersions.get(edit.table()), receipt));
            }
        }
        if (receipt.undone() ? undoVersion > maxVersion : undoVersion <= timeline.getMinVersionAt(call.invokeNanos())) {
            database.context()
                    .reportViolation(
                            Violation.Kind.CHANGED_RESULT, "The flag undone contradicts the later versions", call);
        }
    }

    private static long findNext(NavigableSet<Long> versions, Receipt receipt) {
        return Objects.requireNonNullElse(versions.higher(receipt.version()), Long.MAX_VALUE);
    }
}
