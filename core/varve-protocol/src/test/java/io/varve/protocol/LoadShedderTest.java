package io.varve.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.AbortTransaction;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.InternalContext;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.RenewTransaction;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.UploadedObject;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
    private static final int QUEUE_SIZE = 100;

    private final LoadShedder shedder = new LoadShedder();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowMillis;

    @Test
    void shedsNothingAfterLongPauseOrBriefDelay() {
        // Every entry was queued during a pause of 5 s, and draining them takes 2 s.
        for (nowMillis = 5000; nowMillis < 7000; nowMillis++) {
            shedder.recordDelay((nowMillis - 5000) * 1_000_000, QUEUE_SIZE, nowMillis * 1_000_000);
        }
        assertThat(countShedPerThousand(QUEUE_SIZE)).isZero();

        recordDelays(1, 10);
        recordDelays(300, 900);
        assertThat(countShedPerThousand(QUEUE_SIZE)).isZero();
    }

    @Test
    void shedsInProportionToCurrentQueueUntilOverloadEnds() {
        recordDelays(150, 1100);
        assertThat(countShedPerThousand(QUEUE_SIZE / 3)).isZero();
        assertThat(countShedPerThousand(QUEUE_SIZE)).isBetween(450L, 550L);
        assertThat(countShedPerThousand(2 * QUEUE_SIZE)).isEqualTo(1000);

        recordDelays(10, 1000);
        assertThat(countShedPerThousand(30 * QUEUE_SIZE)).isEqualTo(1000);
        recordDelays(10, 5000);
        assertThat(countShedPerThousand(30 * QUEUE_SIZE)).isZero();
    }

    @Test
    void neverShedsReservedRequestsProbesOrCompletedUploads() {
        assertThat(List.of(
                        Request.newBuilder().setRenewTransaction(RenewTransaction.getDefaultInstance()),
                        Request.newBuilder().setAbortTransaction(AbortTransaction.getDefaultInstance()),
                        Request.newBuilder().setResolve(Resolve.getDefaultInstance()),
                        Request.newBuilder().setPeer(PeerRequest.getDefaultInstance()),
                        Request.newBuilder()
                                .setCommit(Commit.getDefaultInstance())
                                .setInternal(
                                        InternalContext.newBuilder().addUploads(UploadedObject.getDefaultInstance()))))
                .noneMatch(request -> Requests.isSheddable(request.build()));
    }

    private void recordDelays(long delayMillis, long durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            shedder.recordDelay((nowMillis - delayMillis) * 1_000_000, QUEUE_SIZE, nowMillis * 1_000_000);
        }
    }

    private long countShedPerThousand(int queueSize) {
        return IntStream.range(0, 1000)
                .filter(ignored -> shedder.shouldShed(queueSize, () -> random))
                .count();
    }
}
