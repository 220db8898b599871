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
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
    @EnumSource(names = {"LEDGER_EXPIRED", "SUPERSEDED", "CONNECTION_LOST"})
    void findsUncertaintyWithoutCause(FailureCode code) {
        history.addCommit(newCommit("a"));
        history.addCall(newCommit("b", "job", null), newUncertainty(code));
        assertThat(history.findViolations()).containsExactly(UNJUSTIFIED_UNCERTAIN);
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

    private void addTimeout(ClientCall call, Thrown error) {
        long id = history.invokeCall(call);
        history.timeMillis += history.options.clientTimeoutMillis();
        history.completeCall(id, error);
    }
}
