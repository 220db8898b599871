package io.varve.verify.check;

import static io.varve.verify.check.HistoryBuilder.getId;
import static io.varve.verify.check.HistoryBuilder.newCommit;
import static io.varve.verify.check.HistoryBuilder.newRejection;
import static io.varve.verify.check.Violation.Kind.LOST_COMMIT;
import static io.varve.verify.check.Violation.Kind.STALE_READ;
import static io.varve.verify.check.Violation.Kind.TORN_READ;
import static io.varve.verify.check.Violation.Kind.VERSION_ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult.Done;
import io.varve.verify.history.CallResult.Horizon;
import io.varve.verify.history.CallResult.Receipt;
import io.varve.verify.history.ClientCall.Expire;
import io.varve.verify.history.ClientCall.ListContent;
import io.varve.verify.history.ClientCall.OpenSnapshot;
import io.varve.verify.history.ClientCall.PollFeed;
import io.varve.verify.history.ClientCall.RestoreVersion;
import io.varve.verify.history.ClientCall.TagCall;
import io.varve.verify.history.ClientCall.TagStep;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetentionCheckTest {
    private final HistoryBuilder history = new HistoryBuilder();

    @BeforeEach
    void commitVersions1To3() {
        Stream.of("a", "b", "c").forEach(label -> history.addCommit(newCommit(label)));
    }

    @Test
    void acceptsExpiredVersionOnlyBelowHorizon() {
        history.invokeCall(new Expire(2));
        history.addCall(new OpenSnapshot(1L), newRejection(FailureCode.VERSION_EXPIRED));
        history.addCall(new OpenSnapshot(2L), newRejection(FailureCode.VERSION_EXPIRED));
        assertThat(history.finishAndCheck().violations())
                .singleElement()
                .asString()
                .contains("STALE_READ", "missed version 2");
    }

    @Test
    void findsExpiryOfTaggedVersion() {
        history.addCall(new TagCall(TagStep.CREATE, "tag", 1), new Done());
        history.invokeCall(new Expire(3));
        history.addCall(new OpenSnapshot(1L), newRejection(FailureCode.VERSION_EXPIRED));
        assertThat(history.findViolations()).containsExactly(STALE_READ);
    }

    @Test
    void findsLostTag() {
        history.addCall(new TagCall(TagStep.CREATE, "tag", 1), new Done());
        history.addCall(new TagCall(TagStep.OPEN, "tag", 1), newRejection(FailureCode.TAG_NOT_FOUND));
        assertThat(history.findViolations()).containsExactly(LOST_COMMIT);
    }

    @Test
    void findsLostExpiry() {
        history.addCall(new Expire(2), new Horizon(2));
        assertThat(history.findViolations()).containsExactly(LOST_COMMIT);
    }

    @Test
    void findsGapAndRepeatInFeed() {
        history.addCall(new PollFeed(0), history.getManifests(1));
        history.addCall(new PollFeed(1), history.getManifests(3));
        history.addCall(new PollFeed(2), history.getManifests(2, 3));
        assertThat(history.finishAndCheck().violations())
                .extracting(Violation::kind)
                .containsExactly(VERSION_ORDER, VERSION_ORDER);
    }

    @Test
    void findsRestoreWithOtherContentThanItsSource() {
        history.addCall(
                new RestoreVersion("restore", getId("restore"), 1), new Receipt(4, 0, getId("restore"), false, 0, 0));
        history.addCall(new ListContent(4), history.getContent(1));
        history.addCall(new ListContent(4), history.getContent(2));
        assertThat(history.checkHistory().violations())
                .extracting(Violation::kind)
                .containsOnlyOnce(TORN_READ);
    }
}
