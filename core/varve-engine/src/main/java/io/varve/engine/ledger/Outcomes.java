package io.varve.engine.ledger;

import io.varve.engine.format.KeyEntry;
import io.varve.engine.format.LedgerEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Query;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import org.jspecify.annotations.Nullable;

/** Looks up and settles the outcome of a request id or an idempotency key. */
public final class Outcomes {
    private Outcomes() {}

    public static Response getOutcome(Query query, Request request) {
        query.requireWholeLog();
        return Response.newBuilder()
                .setOutcome(findRecords(query.getView(), request).toReport())
                .build();
    }

    /** Reports the commit if there is one. Otherwise ensures that no attempt sent so far can take effect. */
    public static Response resolveOutcome(Decision decision, Request request) {
        Records records = findRecords(decision.getView(), request);
        OutcomeReport.Builder report = records.toReport();
        if (report.getState() == OutcomeReport.State.COMMITTED) {
            return Response.newBuilder().setOutcome(report).build();
        }
        if (!records.key().isEmpty()) {
            report.setLogPosition(IdempotencyKeys.recordFence(decision, request.getDatabase(), records.key()));
        }
        if (report.getState() == OutcomeReport.State.NOT_FOUND) {
            report.setState(OutcomeReport.State.CANCELLED);
            RequestId id = RequestLedger.parseId(request);
            if (id != null && RequestLedger.isCovered(decision.getView(), id)) {
                Response refusal = Failures.newResponse(
                        FailureCode.REQUEST_CANCELLED, "Request " + id + " was cancelled by a resolve call");
                RequestLedger.putEntry(
                        decision.getBatch(),
                        request.getDatabase(),
                        id,
                        LedgerEntry.newBuilder().setResponse(refusal).build());
            }
        }
        return Response.newBuilder().setOutcome(report).build();
    }

    private static Records findRecords(IndexView view, Request request) {
        String key = request.getIdempotencyKey();
        RequestId id = RequestLedger.parseId(request);
        // A key is kept forever, so it settles a request whose id is below the horizon.
        LedgerEntry ledgerEntry = id != null && (key.isEmpty() || RequestLedger.isCovered(view, id))
                ? RequestLedger.getEntry(view, request.getDatabase(), id)
                : null;
        if (key.isEmpty() && ledgerEntry != null) {
            key = ledgerEntry.getIdempotencyKey();
        }
        return new Records(key, IdempotencyKeys.getEntry(view, request.getDatabase(), key), ledgerEntry);
    }

    private record Records(
            String key, KeyEntry keyEntry, @Nullable LedgerEntry ledgerEntry) {
        OutcomeReport.Builder toReport() {
            OutcomeReport.Builder report = OutcomeReport.newBuilder().setLogPosition(keyEntry.getFencePosition());
            if (keyEntry.hasReceipt()) {
                return report.setState(OutcomeReport.State.COMMITTED)
                        .setResponse(Response.newBuilder().setReceipt(keyEntry.getReceipt()));
            }
            if (ledgerEntry == null) {
                return report.setState(OutcomeReport.State.NOT_FOUND);
            }
            Response response = ledgerEntry.getResponse();
            if (Failures.hasCode(response, FailureCode.REQUEST_CANCELLED)
                    || Failures.hasCode(response, FailureCode.SUPERSEDED)) {
                return report.setState(OutcomeReport.State.CANCELLED);
            }
            return report.setState(response.hasFailure() ? OutcomeReport.State.REFUSED : OutcomeReport.State.COMMITTED)
                    .setResponse(response);
        }
    }
}
