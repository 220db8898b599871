package io.varve.engine.ledger;

import io.varve.engine.catalog.DatabaseImport;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.RestoredDatabases;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Manifest;
import java.util.List;

/** The ledger entries of one database, as an import of its backup uses them. */
public record ImportLedger(Decision decision, String database) implements DatabaseImport.Ledger {
    @Override
    public void recordUnknownOutcomes(List<RequestId> ids) {
        RequestLedger.importUnknownOutcomes(decision, database, ids);
    }

    @Override
    public boolean deniesCommit(Manifest manifest) {
        return deniesRequest(decision.getView(), database, manifest.getRequestId());
    }

    /** Returns whether {@code requestId}, which may be empty, provably never ran in this store. */
    public static boolean deniesRequest(IndexView view, String database, String requestId) {
        if (requestId.isEmpty()) {
            return false;
        }
        RequestId id = RequestId.parse(requestId);
        return RequestLedger.isCovered(view, id)
                && !RestoredDatabases.precedesRestore(view, database, id)
                && RequestLedger.findEntry(view, database, id) == null;
    }
}
