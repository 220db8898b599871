package io.varve.verify.check;

import static io.varve.verify.check.HistoryBuilder.getId;
import static io.varve.verify.check.HistoryBuilder.newCommit;
import static io.varve.verify.check.HistoryBuilder.newReceipt;
import static io.varve.verify.check.HistoryBuilder.newRejection;
import static io.varve.verify.check.Violation.Kind.BACKWARD_READ;
import static io.varve.verify.check.Violation.Kind.CROSS_TENANT;
import static io.varve.verify.check.Violation.Kind.INCOMPLETE_HISTORY;
import static io.varve.verify.check.Violation.Kind.MISSING_BLOCK;
import static io.varve.verify.check.Violation.Kind.STALE_READ;
import static io.varve.verify.check.Violation.Kind.TORN_READ;
import static io.varve.verify.check.Violation.Kind.VERSION_ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Outcome;
import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult.BlockHash;
import io.varve.verify.history.CallResult.LedgerState;
import io.varve.verify.history.CallResult.OpenedVersion;
import io.varve.verify.history.CheckOptions;
import io.varve.verify.history.ClientCall.FetchBlock;
import io.varve.verify.history.ClientCall.ListContent;
import io.varve.verify.history.ClientCall.ListVersions;
import io.varve.verify.history.ClientCall.LookUp;
import io.varve.verify.history.ClientCall.OpenSnapshot;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadCheckTest {
    private static final OpenSnapshot OPEN_LATEST = new OpenSnapshot(null);

    private final HistoryBuilder history = new HistoryBuilder();

    @BeforeEach
    void commitVersions1And2() {
        history.addCommit(newCommit("a"));
        history.addCommit(newCommit("b"));
    }

    @Test
    void acceptsEitherVersionDuringCommit() {
        long commit = history.invokeCall(newCommit("c"));
        history.addCall(OPEN_LATEST, new OpenedVersion(2));
        history.addCall(OPEN_LATEST, new OpenedVersion(history.applyWrite(newCommit("c"))));
        history.completeCall(commit, newReceipt(3, "c", false));
        history.addCall(new ListContent(1), history.getContent(1));
        history.addCall(new FetchBlock(1, "t", 2), newRejection(FailureCode.BLOCK_NOT_FOUND));
        assertThat(history.findViolations()).isEmpty();
    }

    @Test
    void findsStaleRead() {
        history.addCall(OPEN_LATEST, new OpenedVersion(1));
        assertThat(history.findViolations()).containsExactly(STALE_READ);
    }

    @Test
    void treatsCallsWithinClockToleranceAsConcurrent() {
        history.options = CheckOptions.DEFAULT.withClockTolerance(Duration.ofMillis(5));
        history.addCall(OPEN_LATEST, new OpenedVersion(1));
        history.timeMillis += 5;
        history.addCall(OPEN_LATEST, new OpenedVersion(1));
        assertThat(history.finishAndCheck().violationCount()).isEqualTo(1);
    }

    @Test
    void findsEachStaleNegativeAnswer() {
        history.addCall(OPEN_LATEST, newRejection(FailureCode.DATABASE_NOT_FOUND));
        history.addCall(new OpenSnapshot(2L), newRejection(FailureCode.VERSION_NOT_FOUND));
        history.addCall(new LookUp(false, getId("b"), ""), new LedgerState(Outcome.State.NOT_FOUND, null));
        history.addCall(new ListVersions(0, 10), history.getManifests(0, 1));
        assertThat(history.finishAndCheck().violations())
                .hasSize(4)
                .extracting(Violation::kind)
                .containsOnly(STALE_READ);
    }

    @Test
    void findsBackwardRead() {
        history.invokeCall(newCommit("c"));
        history.addCall(OPEN_LATEST, new OpenedVersion(history.applyWrite(newCommit("c"))));
        history.addCall(OPEN_LATEST, new OpenedVersion(2));
        assertThat(history.findViolations()).containsExactly(BACKWARD_READ);
    }

    @Test
    void findsTornListing() {
        history.addCall(new ListContent(2), history.getContent(1));
        assertThat(history.findViolations()).containsExactly(TORN_READ);
    }

    @Test
    void findsBlockOfLaterVersion() {
        history.addCall(new FetchBlock(1, "t", 2), new BlockHash("b".hashCode()));
        assertThat(history.findViolations()).containsExactly(TORN_READ);
    }

    @Test
    void findsGapAndRepeatInHistory() {
        history.addCall(new ListVersions(0, 2), history.getManifests(0, 2));
        history.addCall(new ListVersions(1, 2), history.getManifests(1, 1));
        assertThat(history.finishAndCheck().violations())
                .extracting(Violation::kind)
                .containsExactly(VERSION_ORDER, VERSION_ORDER);
    }

    @Test
    void findsMissingAndAlteredBlocks() {
        history.addCall(new FetchBlock(2, "t", 1), newRejection(FailureCode.BLOCK_NOT_FOUND));
        history.addCall(new FetchBlock(2, "t", 2), new BlockHash(12345));
        history.addAudit(List.of("shards/0/data/1/x is absent"), List.of());
        assertThat(history.finishAndCheck().violations())
                .hasSize(3)
                .extracting(Violation::kind)
                .containsOnly(MISSING_BLOCK);
    }

    @Test
    void findsAnotherTenantsBlock() {
        history.addCall(new FetchBlock(2, "t", 1), new BlockHash("secret".hashCode()));
        history.database = "other";
        history.invokeCall(newCommit("secret"));
        history.database = "db";
        assertThat(history.findViolations()).contains(CROSS_TENANT);
    }

    @Test
    void refusesHistoryWithoutFinalRead() {
        assertThat(history.checkHistory().violations())
                .extracting(Violation::kind)
                .containsExactly(INCOMPLETE_HISTORY);
    }
}
