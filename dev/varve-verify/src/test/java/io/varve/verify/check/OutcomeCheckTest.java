package io.varve.verify.check;

import static io.varve.verify.check.HistoryBuilder.getId;
import static io.varve.verify.check.HistoryBuilder.newCommit;
import static io.varve.verify.check.HistoryBuilder.newConflict;
import static io.varve.verify.check.HistoryBuilder.newEdits;
import static io.varve.verify.check.HistoryBuilder.newReceipt;
import static io.varve.verify.check.HistoryBuilder.newRejection;
import static io.varve.verify.check.Violation.Kind.CHANGED_RESULT;
import static io.varve.verify.check.Violation.Kind.CROSS_TENANT;
import static io.varve.verify.check.Violation.Kind.DOUBLE_APPLY;
import static io.varve.verify.check.Violation.Kind.LOST_COMMIT;
import static io.varve.verify.check.Violation.Kind.REJECTED_BUT_APPLIED;
import static io.varve.verify.check.Violation.Kind.STALE_PRECONDITION;
import static io.varve.verify.check.Violation.Kind.UNEXPLAINED_VERSION;
import static io.varve.verify.check.Violation.Kind.UNJUSTIFIED_REFUSAL;
import static io.varve.verify.check.Violation.Kind.VERSION_ORDER;
import static io.varve.verify.check.Violation.Kind.WRONG_IDENTITY;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Outcome;
import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResult.LedgerState;
import io.varve.verify.history.CallResult.Receipt;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.CommitEdits;
import io.varve.verify.history.ClientCall.Drop;
import io.varve.verify.history.ClientCall.LookUp;
import io.varve.verify.history.ClientCall.OffsetEdit;
import io.varve.verify.history.ClientCall.Precondition;
import io.varve.verify.history.ClientCall.TableEdit;
import io.varve.verify.history.Marker;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeCheckTest {
    private static final Precondition AT_VERSION_0 = new Precondition(0, List.of());

    private final HistoryBuilder history = new HistoryBuilder();

    @BeforeEach
    void commitVersion1() {
        history.addCommit(newCommit("a"));
    }

    @Test
    void detectsCommitOfCallThatBeganBeforeResolve() {
        CommitEdits commit = newCommit("b", "job", null);
        long call = history.invokeCall(commit);
        history.addCall(new LookUp(true, "", "job"), new LedgerState(Outcome.State.CANCELLED, null));
        history.completeCall(call, newReceipt(history.applyWrite(commit), "b", false));
        assertThat(history.findViolations()).containsExactly(Violation.Kind.REJECTED_BUT_APPLIED);
    }

    @Test
    void detectsUndoneFlagWithoutCause() {
        history.addCall(newCommit("a"), new Receipt(1, 0, getId("a"), true, 1, 1, true));
        assertThat(history.findViolations()).containsExactly(Violation.Kind.CHANGED_RESULT);
    }

    @Test
    void findsConflictOfDropWithoutCreation() {
        long call = history.invokeCall(new Drop(getId("late"), 1L));
        history.addCall(new Drop(getId("drop")), new Receipt(1, 0, getId("drop"), false, 0, 0));
        history.completeCall(call, newConflict(1));
        history.addCreate(2);
        assertThat(history.findViolations()).containsExactly(Violation.Kind.UNJUSTIFIED_REFUSAL);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, false", ", false"})
    void acceptsConflictOnlyForVersionOfDroppedDatabase(Long observedVersion, boolean isAccepted) {
        long drop = history.invokeCall(new Drop(getId("late"), observedVersion));
        long expiry = history.invokeCall(new ClientCall.Expire(1, observedVersion));
        history.addCall(new Drop(getId("drop")), new Receipt(1, 0, getId("drop"), false, 0, 0));
        history.addCreate(2);
        history.completeCall(drop, newConflict(2));
        history.completeCall(expiry, newConflict(2));
        assertThat(history.finishAndCheck().violations())
                .hasSize(isAccepted ? 0 : 2)
                .allMatch(violation -> violation.kind() == Violation.Kind.UNJUSTIFIED_REFUSAL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsRemovalOfDatabaseThatItsCallerHadNotSeen(boolean isDrop) {
        history.addCall(new Drop(getId("drop")), new Receipt(1, 0, getId("drop"), false, 0, 0));
        history.addCreate(2);
        if (isDrop) {
            history.addCall(new Drop(getId("late"), 1L), new Receipt(2, 0, getId("late"), false, 0, 0));
            history.addCreate(3);
        } else {
            history.addCall(new ClientCall.Expire(1, 1L), new CallResult.Horizon(2));
        }
        assertThat(history.findViolations()).containsExactly(Violation.Kind.STALE_PRECONDITION);
    }

    @Test
    void findsTagThatTheIdOfItsPredecessorDeleted() {
        history.addCall(new ClientCall.TagCall(ClientCall.TagStep.CREATE, "tag", 1), new CallResult.Done());
        history.addCall(new ClientCall.TagCall(ClientCall.TagStep.DELETE_PREDECESSOR, "tag", 1), new CallResult.Done());
        assertThat(history.findViolations()).containsExactly(Violation.Kind.STALE_PRECONDITION);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsSupersededRunThatTookEffect(boolean isApplied) {
        history.invokeCall(new ClientCall.LookUp(true, "", "job"));
        history.addCall(
                newCommit("b", "job", null),
                new CallResult.Thrown(CallResult.ErrorClass.SUPERSEDED, FailureCode.SUPERSEDED, "", null, null));
        if (isApplied) {
            history.applyWrite(newCommit("b", "job", null));
        } else {
            history.addCommit(newCommit("c", "job", null));
        }
        assertThat(history.findViolations())
                .isEqualTo(isApplied ? List.of(Violation.Kind.REJECTED_BUT_APPLIED) : List.of());
    }

    @Test
    void detectsAbandonedDropOfLaterDatabase() {
        history.addCall(new Drop(getId("abandoned")), HistoryBuilder.newUncertainty(FailureCode.TIMEOUT));
        history.addCall(new Drop(getId("drop")), new Receipt(1, 0, getId("drop"), false, 0, 0));
        history.addCreate(2);
        history.addCreate(3);
        assertThat(history.findViolations()).contains(Violation.Kind.LOST_COMMIT);
    }

    @Test
    void acceptsAndCountsReplaysConflictsAndOpenCalls() {
        history.addCall(newCommit("a"), newReceipt(1, "a", true));
        history.addCall(newCommit("b", "", AT_VERSION_0), newConflict(1));
        history.invokeCall(newCommit("applied"));
        history.applyWrite(newCommit("applied"));
        history.invokeCall(newCommit("never applied"));

        CheckReport report = history.finishAndCheck();

        assertThat(report.violations()).isEmpty();
        assertThat(List.of(
                        report.acknowledgedCount(), report.replayedCount(), report.rejectedCount(), report.openCount()))
                .containsExactly(3L, 1L, 1L, 2L);
    }

    @Test
    void findsResendThatAppliedAgainWithoutReply() {
        history.applyWrite(newCommit("a"));
        assertThat(history.findViolations()).containsExactly(DOUBLE_APPLY);
    }

    @Test
    void findsJobCommittedByTwoWorkers() {
        history.addCommit(newCommit("b", "job", null));
        history.addCommit(newCommit("c", "job", null));
        assertThat(history.findViolations()).containsExactly(DOUBLE_APPLY);
    }

    @Test
    void findsSecondApplyWhoseManifestWasDropped() {
        history.addCall(new Drop(getId("drop")), new Receipt(2, 0, getId("drop"), false, 0, 0));
        history.addCreate(3);
        assertThat(history.findViolations()).containsExactly(UNEXPLAINED_VERSION);
    }

    @Test
    void findsResentDropThatRemovedRecreatedDatabase() {
        for (long version = 1; version <= 2; version++) {
            history.addCall(new Drop(getId("drop")), new Receipt(version, 0, getId("drop"), false, 0, 0));
            history.addCreate(version + 1);
        }
        assertThat(history.findViolations()).containsExactly(LOST_COMMIT, DOUBLE_APPLY);
    }

    @Test
    void findsRejectedRequestThatAppliedLater() {
        history.addCall(newCommit("b"), newRejection(FailureCode.UNREACHABLE));
        history.addCommit(newCommit("c"));
        history.applyWrite(newCommit("b"));
        assertThat(history.findViolations()).containsExactly(REJECTED_BUT_APPLIED);
    }

    @Test
    void findsCancelledRequestThatApplied() {
        history.addCall(new LookUp(true, getId("b"), ""), new LedgerState(Outcome.State.CANCELLED, null));
        history.addCommit(newCommit("b"));
        assertThat(history.findViolations()).containsExactly(REJECTED_BUT_APPLIED);
    }

    @Test
    void findsDeadWorkersCommitAfterItsJobWasRefused() {
        history.invokeCall(newCommit("dead", "job", null));
        history.addMarker(Marker.Kind.PROCESS_KILLED, history.process);
        history.process = "successor";
        history.addCall(newCommit("b", "job", AT_VERSION_0), newConflict(1));
        history.applyWrite(newCommit("dead", "job", null));
        assertThat(history.findViolations()).containsExactly(REJECTED_BUT_APPLIED);
    }

    @Test
    void acceptsRefusedAttemptThatLaterReportsItsJobsCommit() {
        CommitEdits attempt = new CommitEdits("b", getId("b"), "job", newEdits("c"), AT_VERSION_0, "", "");
        history.addCall(attempt, newConflict(1));
        history.addCommit(newCommit("c", "job", null));
        history.addCall(attempt, newReceipt(2, "c", true));
        assertThat(history.findViolations()).isEmpty();
    }

    @Test
    void findsChangedReceipt() {
        history.addCall(newCommit("a"), new Receipt(1, 99, getId("a"), true, 1, 1));
        assertThat(history.findViolations()).containsExactly(CHANGED_RESULT);
    }

    @Test
    void findsRefusalThatWasDecidedAgain() {
        history.addCall(newCommit("b", "", AT_VERSION_0), newConflict(1));
        history.addCommit(newCommit("c"));
        history.addCall(newCommit("b", "", AT_VERSION_0), newConflict(2));
        assertThat(history.findViolations()).containsExactly(CHANGED_RESULT);
    }

    @Test
    void findsReplayThatOmitsOffsetChange() {
        history.addCommit(newCommit("b", "job", null));
        history.addCall(
                new CommitEdits(
                        "with offset",
                        "",
                        "job",
                        newEdits("b"),
                        null,
                        "",
                        "",
                        "",
                        List.of(new OffsetEdit("offset", 0, 3)),
                        /* isCancelled= */ false),
                newReceipt(2, "b", true));
        assertThat(history.findViolations()).containsExactly(WRONG_IDENTITY);
    }

    @Test
    void findsSilentSuccessOfReusedKey() {
        history.addCommit(newCommit("b", "job", null));
        history.addCall(newCommit("other content", "job", null), newReceipt(2, "b", true));
        assertThat(history.findViolations()).containsExactly(WRONG_IDENTITY);
    }

    @Test
    void acceptsOtherExpectedMetadataOnlyInReplayOfKey() {
        history.addCommit(newCommit("b", "job", null));
        history.addCall(addExpectedMetadata(newCommit("b", "job", null)), newReceipt(2, "b", true));
        history.addCommit(newCommit("c"));
        assertThat(history.findViolations()).isEmpty();

        history.addCall(addExpectedMetadata(newCommit("c")), newReceipt(3, "c", true));
        assertThat(history.findViolations()).contains(LOST_COMMIT);
    }

    private static CommitEdits addExpectedMetadata(CommitEdits commit) {
        TableEdit edit = new TableEdit("t", commit.edits().get(0).addedHashes(), List.of(), false, false, "", null);
        return new CommitEdits(commit.label() + "2", commit.requestId(), commit.key(), List.of(edit), null, "", "");
    }

    @Test
    void findsLostLastCommit() {
        history.addCall(newCommit("b"), newReceipt(2, "b", false));
        assertThat(history.findViolations()).containsExactly(LOST_COMMIT);
    }

    @Test
    void findsOverwrittenCommit() {
        history.addCall(newCommit("b"), newReceipt(2, "b", false));
        history.addCommit(newCommit("c"));
        assertThat(history.findViolations()).contains(LOST_COMMIT);
    }

    @Test
    void findsVersionsAgainstRealTimeOrder() {
        history.addCall(newCommit("b"), newReceipt(3, "b", false));
        history.addCommit(newCommit("c"));
        history.applyWrite(newCommit("b"));
        assertThat(history.findViolations()).containsExactly(VERSION_ORDER);
    }

    @Test
    void findsAcceptedStaleVersion() {
        history.addCommit(newCommit("b", "", AT_VERSION_0));
        assertThat(history.findViolations()).containsExactly(STALE_PRECONDITION);
    }

    @Test
    void findsAcceptedChangedTable() {
        history.addCommit(newCommit("b", "", new Precondition(0, List.of("t"))));
        assertThat(history.findViolations()).containsExactly(STALE_PRECONDITION);
    }

    @Test
    void findsAcceptedRemovalOfAbsentBlock() {
        history.addCommit(new CommitEdits("b", "", "", newEdits("b", 7L), null, "", ""));
        assertThat(history.findViolations()).containsExactly(STALE_PRECONDITION);
    }

    @Test
    void findsAcceptedStaleMetadata() {
        history.addCommit(newMetadataCommit("b", "other"));
        assertThat(history.findViolations()).containsExactly(STALE_PRECONDITION);
    }

    @Test
    void findsOnlyTheUnjustifiedMetadataConflict() {
        history.addCall(newMetadataCommit("stale", "other"), newRejection(FailureCode.METADATA_CONFLICT));
        history.addCall(newMetadataCommit("current", ""), newRejection(FailureCode.METADATA_CONFLICT));
        assertThat(history.finishAndCheck().violations())
                .extracting(Violation::kind)
                .containsExactly(UNJUSTIFIED_REFUSAL);
    }

    @Test
    void findsAcceptedStaleOffset() {
        history.addCommit(newOffsetCommit("b", 5));
        assertThat(history.findViolations()).containsExactly(STALE_PRECONDITION);
    }

    @Test
    void findsOnlyTheUnjustifiedOffsetConflict() {
        history.addCall(newOffsetCommit("stale", 5), newRejection(FailureCode.OFFSET_CONFLICT));
        history.addCall(newOffsetCommit("current", 0), newRejection(FailureCode.OFFSET_CONFLICT));
        assertThat(history.finishAndCheck().violations())
                .extracting(Violation::kind)
                .containsExactly(UNJUSTIFIED_REFUSAL);
    }

    private static CommitEdits newOffsetCommit(String label, long expectedValue) {
        return new CommitEdits(
                label,
                "",
                "",
                newEdits(label),
                null,
                "",
                "",
                "",
                List.of(new OffsetEdit("offset", expectedValue, 0)),
                /* isCancelled= */ false);
    }

    private static CommitEdits newMetadataCommit(String label, String expectedMetadata) {
        TableEdit edit =
                new TableEdit("t", List.of((long) label.hashCode()), List.of(), false, false, expectedMetadata, null);
        return new CommitEdits(label, "", "", List.of(edit), null, "", "");
    }

    @Test
    void findsEachUnjustifiedRefusal() {
        history.addCall(newCommit("current version", "", new Precondition(1, List.of())), newConflict(1));
        history.addCall(newCommit("future version", "", new Precondition(1, List.of())), newConflict(2));
        history.addCall(newCommit("unchanged table", "", new Precondition(0, List.of("other"))), newConflict(1));
        history.addCall(
                new CommitEdits("live block", "", "", newEdits("b", 1L), null, "", ""),
                newRejection(FailureCode.BLOCK_NOT_FOUND));
        history.addCall(newCommit("existing database"), newRejection(FailureCode.DATABASE_NOT_FOUND));
        history.addCall(newCommit("never resolved"), newRejection(FailureCode.REQUEST_CANCELLED));
        history.addCommit(newCommit("b"));
        assertThat(history.finishAndCheck().violations())
                .hasSize(6)
                .extracting(Violation::kind)
                .containsOnly(UNJUSTIFIED_REFUSAL);
    }

    @Test
    void findsCommitInAnotherTenantsDatabase() {
        history.database = "other";
        history.invokeCall(newCommit("b"));
        history.database = "db";
        history.applyWrite(newCommit("b"));
        assertThat(history.findViolations()).contains(CROSS_TENANT);
    }

    @Test
    void findsOneViolationAmongManyCalls() {
        for (int index = 0; index < 100_000; index++) {
            history.addCommit(newCommit(Integer.toString(index)));
        }
        history.addCall(newCommit("50000"), newRejection(FailureCode.OVERLOADED));
        assertThat(history.finishAndCheck().violationCount()).isEqualTo(1);
    }
}
