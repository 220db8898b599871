package io.varve.verify.check;

import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResult.ErrorClass;
import io.varve.verify.history.CheckOptions;
import io.varve.verify.history.History;
import io.varve.verify.history.Marker;
import io.varve.verify.history.RecordedCall;
import io.varve.verify.history.StoreAudit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Judges a history against the promises P1 to P5. It sees only what clients sent and received. */
public final class Checker {
    private Checker() {}

    /** Takes O(n log n) time for n calls, because receipts and manifests state the order of all commits. */
    public static CheckReport checkHistory(History history, CheckOptions options) {
        RunContext context = new RunContext(history, options);
        Map<String, List<RecordedCall>> callsByDatabase = context.calls.stream()
                .collect(Collectors.groupingBy(RecordedCall::database, TreeMap::new, Collectors.toList()));
        Set<RecordedCall> stalePositionCalls = new HashSet<>();
        for (List<RecordedCall> calls : callsByDatabase.values()) {
            DatabaseHistory database = DatabaseHistory.reconstructFrom(context, calls);
            OutcomeCheck.checkOutcomes(database);
            UndoneCheck.checkUndoneFlags(database);
            RefusalCheck.checkRefusals(database);
            stalePositionCalls.addAll(UncertaintyCheck.checkUncertainOutcomes(database));
            TransactionCheck.checkTransactions(database);
            TagCheck.checkTags(database);
            RemovalCheck.checkRemovals(database);
            ReadCheck.checkReads(database);
            FinalReadCheck.checkFinalRead(database);
        }
        for (StoreAudit audit : history.getAudits()) {
            audit.damagedObjects()
                    .forEach(object -> context.reportViolation(
                            Violation.Kind.MISSING_BLOCK, "A referenced object is damaged", object));
            audit.leakedObjects()
                    .forEach(object -> context.reportViolation(
                            Violation.Kind.LEAKED_OBJECT, "An object was not reclaimed", object));
        }
        List<RecordedCall> mutations =
                context.calls.stream().filter(call -> call.call().isMutation()).toList();
        List<CallResult.Receipt> receipts = selectResults(mutations, CallResult.Receipt.class);
        List<CallResult.Thrown> errors = selectResults(mutations, CallResult.Thrown.class);
        List<RecordedCall> uncertain = mutations.stream()
                // Neither tells whether the job took effect.
                .filter(call -> call.hasError(ErrorClass.UNCERTAIN) || call.hasError(ErrorClass.SUPERSEDED))
                .toList();
        AvailabilityCheck.checkAvailability(context, mutations.size(), uncertain.size());
        return new CheckReport(
                List.copyOf(context.violations),
                context.getViolationCount(),
                context.calls.size(),
                receipts.size(),
                receipts.stream().filter(CallResult.Receipt::replayed).count(),
                errors.stream()
                        .filter(error -> error.errorClass() == ErrorClass.REJECTED)
                        .count(),
                uncertain.stream()
                        .collect(Collectors.groupingBy(
                                call -> stalePositionCalls.contains(call) ? "STALE_LOG_POSITION" : getFailureName(call),
                                TreeMap::new,
                                Collectors.counting())),
                context.calls.stream().filter(call -> call.result() == null).count(),
                history.getMarkers(Marker.Kind.FAULT).size());
    }

    private static String getFailureName(RecordedCall call) {
        return ((CallResult.Thrown) Objects.requireNonNull(call.result()))
                .code()
                .name();
    }

    private static <T> List<T> selectResults(List<RecordedCall> calls, Class<T> type) {
        return calls.stream()
                .map(RecordedCall::result)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
