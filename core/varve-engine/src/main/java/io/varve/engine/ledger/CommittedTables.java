package io.varve.engine.ledger;

import io.varve.engine.catalog.UndoneCommits;
import io.varve.engine.format.ChangedTables;
import io.varve.engine.format.KeyEntry;
import io.varve.engine.format.LedgerEntry;
import io.varve.engine.index.IndexView;
import io.varve.protocol.BranchNames;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Request;
import org.jspecify.annotations.Nullable;

/** Reads the tables that are recorded with the outcome of a mutation, which outlives the manifest of its version. */
public final class CommittedTables {
    private CommittedTables() {}

    /** See {@link UndoneCommits#isUndone}. {@code tables} are those of the entry that holds {@code receipt}, if it has them. */
    public static boolean isUndone(IndexView view, Request request, CommitReceipt receipt, ChangedTables tables) {
        boolean isInherited = BranchNames.isBranch(request.getDatabase())
                && IdempotencyKeys.getEntry(view, request.getDatabase(), request.getIdempotencyKey())
                        .getIsInherited();
        return UndoneCommits.isUndone(
                view,
                request,
                receipt,
                tables.getNamesCount() > 0 ? tables : findTables(view, request, receipt),
                isInherited);
    }

    private static @Nullable ChangedTables findTables(IndexView view, Request request, CommitReceipt receipt) {
        KeyEntry keyEntry = IdempotencyKeys.getEntry(view, request.getDatabase(), request.getIdempotencyKey());
        if (keyEntry.hasChangedTables()) {
            return keyEntry.getChangedTables();
        }
        LedgerEntry entry = receipt.getRequestId().isEmpty()
                ? null
                : RequestLedger.findEntry(view, request.getDatabase(), RequestId.parse(receipt.getRequestId()));
        return entry != null && entry.hasChangedTables() ? entry.getChangedTables() : null;
    }
}
