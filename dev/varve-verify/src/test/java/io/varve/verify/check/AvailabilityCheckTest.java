package io.varve.verify.check;

import static io.varve.verify.check.HistoryBuilder.newCommit;
import static io.varve.verify.check.HistoryBuilder.newRejection;
import static io.varve.verify.check.HistoryBuilder.newUncertainty;
import static io.varve.verify.check.Violation.Kind.NO_PROGRESS;
import static io.varve.verify.check.Violation.Kind.UNAVAILABLE_READ;
import static io.varve.verify.check.Violation.Kind.UNEXPECTED_ERROR;
import static io.varve.verify.check.Violation.Kind.UNJUSTIFIED_UNCERTAIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Outcome;
import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResult.ErrorClass;
import io.varve.verify.history.CallResult.LedgerState;
import io.varve.verify.history.CallResult.OpenedVersion;
import io.varve.verify.history.CallResult.Thrown;
import io.varve.verify.history.CheckOptions;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.LookUp;
import io.varve.verify.history.ClientCall.OpenSnapshot;
import io.varve.verify.history.Marker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AvailabilityCheckTest {
    private final HistoryBuilder history = new HistoryBuilder();

    @Test
    void acceptsAndCountsJustifiedUncertainty() {
        history.options = CheckOptions.DEFAULT.withLedgerRetention(Duration.ofSeconds(30));
        history.addCommit(newCommit("a"));
        addTimeout(newCommit("b"), newUncertainty(FailureCode.TIMEOUT));
        history.addCall(newCommit("a"), newUncertainty(FailureCode.LEDGER_EXPIRED));
        long job = history.invokeCall(newCommit("c", "job", null));
        history.addCall(new LookUp(true, "", "job"), new LedgerState(Outcome.State.CANCELLED, null));
        history.completeCall(job, newUncertainty(FailureCode.SUPERSEDED));

        CheckReport report = history.finishAndCheck();

        assertThat(report.violations()).isEmpty();
        assertThat(report.uncertainCounts()).isEqualTo(Map.of("TIMEOUT", 1L, "LEDGER_EXPIRED", 1L, "SUPERSEDED", 1L));
    }

    @ParameterizedTest
    @EnumSource(names = {"LEDGER_EXPIRED", "SUPERSEDED", "CONNECTION_LOST", "ABORTED"})
    void findsUncertaintyWithoutCause(FailureCode code) {
        history.addCommit(newCommit("a"));
        history.addCall(newCommit("b", "job", null), newUncertainty(code));
        assertThat(history.findViolations()).containsExactly(UNJUSTIFIED_UNCERTAIN);
    }

    @ParameterizedTest
    @CsvSource({"BEGIN,0", "STAGE,1"})
    void acceptsOwnResolveAsCauseOnlyAtTheStartOfRun(ClientCall.TransactionStep step, int violationCount) {
        history.addCommit(newCommit("a"));
        long call = history.invokeCall(new ClientCall.TransactionCall(step, "", "", "job"));
        history.addCall(new LookUp(true, "", "job"), new LedgerState(Outcome.State.CANCELLED, null));
        history.completeCall(call, newUncertainty(FailureCode.SUPERSEDED));

        assertThat(history.findViolations())
                .filteredOn(UNJUSTIFIED_UNCERTAIN::equals)
                .hasSize(violationCount);
    }

    @Test
    void findsSystemThatIsAlwaysUncertain() {
        addTimeout(newCommit("a"), newUncertainty(FailureCode.TIMEOUT));
        assertThat(history.findViolations()).containsExactly(NO_PROGRESS);
    }

    @Test
    void findsNoCommitAfterHealing() {
        history.addCommit(newCommit("a"));
        history.addMarker(Marker.Kind.HEALED, "");
        assertThat(history.findViolations()).containsExactly(NO_PROGRESS);
    }

    @Test
    void findsTimeoutAfterHealing() {
        history.addMarker(Marker.Kind.HEALED, "");
        history.addCommit(newCommit("a"));
        addTimeout(newCommit("b"), newUncertainty(FailureCode.TIMEOUT));
        assertThat(history.findViolations()).containsExactly(NO_PROGRESS);
    }

    @Test
    void findsTimeoutsDuringOrdinaryFailover() {
        history.options = CheckOptions.DEFAULT.withOrdinaryFailover(true);
        history.addCommit(newCommit("a"));
        addTimeout(newCommit("b"), newUncertainty(FailureCode.TIMEOUT));
        addTimeout(new OpenSnapshot(1L), newRejection(FailureCode.TIMEOUT));
        assertThat(history.findViolations()).containsExactly(UNAVAILABLE_READ, UNJUSTIFIED_UNCERTAIN);
    }

    @Test
    void findsReadThatWaitedForTakeover() {
        history.addCommit(newCommit("a"));
        history.addMarker(Marker.Kind.WRITES_BLOCKED, "db");
        long read = history.invokeCall(new OpenSnapshot(null));
        history.addMarker(Marker.Kind.WRITES_UNBLOCKED, "db");
        history.completeCall(read, new OpenedVersion(1));
        assertThat(history.findViolations()).containsExactly(UNAVAILABLE_READ);
    }

    @Test
    void findsUndeclaredException() {
        history.addCommit(newCommit("a"));
        history.addCall(
                newCommit("b"),
                new Thrown(ErrorClass.UNEXPECTED, FailureCode.INTERNAL, "NullPointerException", null, null));
        assertThat(history.findViolations()).containsExactly(UNEXPECTED_ERROR);
    }

    @ParameterizedTest
    @CsvSource({"FAULT, 1", "READS_DAMAGED, 0"})
    void acceptsCorruptionOnlyAfterDamagedReads(Marker.Kind kind, long expectedViolationCount) {
        history.addCommit(newCommit("a"));
        history.addMarker(kind, "");
        history.addCall(newCommit("b"), newUncertainty(FailureCode.CORRUPT_DATA));
        assertThat(history.finishAndCheck().violationCount()).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsUncertainSavepointOnlyAfterTimeoutOfBatch(boolean hasTimeoutElapsed) {
        String id = HistoryBuilder.getId("transaction");
        history.addCommit(newCommit("a"));
        history.addCall(
                new ClientCall.TransactionCall(ClientCall.TransactionStep.STAGE, id, id, ""), new CallResult.Done());
        history.timeMillis += hasTimeoutElapsed ? history.options.clientTimeoutMillis() : 0;
        history.addCall(
                new ClientCall.TransactionCall(ClientCall.TransactionStep.SAVEPOINT, id, id, ""),
                newUncertainty(FailureCode.TIMEOUT));
        assertThat(history.findViolations()).isEqualTo(hasTimeoutElapsed ? List.of() : List.of(UNJUSTIFIED_UNCERTAIN));
    }

    @Test
    void acceptsAndCountsStaleLogPosition() {
        addKeyedEvents("FAULT REFUSED SUPERSEDED");

        CheckReport report = history.finishAndCheck();

        assertThat(report.violations()).isEmpty();
        assertThat(report.uncertainCounts()).isEqualTo(Map.of("STALE_LOG_POSITION", 1L));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "REFUSED SUPERSEDED",
                "FAULT SUPERSEDED",
                "REFUSED FAULT SUPERSEDED",
                "FAULT SUPERSEDED REFUSED",
                "FAULT REFUSED HEALED SUPERSEDED",
                "FAULT REFUSED SUPERSEDED SUPERSEDED"
            })
    void findsSupersededCallThatNoDeposedLeaderExplains(String events) {
        addKeyedEvents(events);
        assertThat(history.findViolations()).containsExactly(UNJUSTIFIED_UNCERTAIN);
    }

    /** Each word of {@code events} is a marker kind or the outcome of a commit. All commits have the same key. */
    private void addKeyedEvents(String events) {
        history.addCommit(newCommit("first"));
        for (String event : events.split(" ", -1)) {
            ClientCall commit =
                    newCommit("job " + history.timeMillis, "job", new ClientCall.Precondition(0, List.of()));
            switch (event) {
                case "REFUSED" -> history.addCall(commit, HistoryBuilder.newConflict(1));
                case "SUPERSEDED" -> history.addCall(commit, newUncertainty(FailureCode.SUPERSEDED));
                default -> history.addMarker(Marker.Kind.valueOf(event), "");
            }
        }
        history.addCommit(newCommit("last"));
    }

    private void addTimeout(ClientCall call, Thrown error) {
        long id = history.invokeCall(call);
        history.timeMillis += history.options.clientTimeoutMillis();
        history.completeCall(id, error);
    }
}
