package io.varve.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.EpochPositions;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.EpochPosition;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.ListDatabases;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import org.junit.jupiter.api.Test;

class WitnessedPositionsTest {
    private final WitnessedPositions witness = new WitnessedPositions();

    @Test
    void keepsTheHighestPositionOfEachShard() {
        recordPosition(newRequest(0), 1, 9);
        recordPosition(newRequest(0), 1, 4);
        recordPosition(newRequest(1), 7, 2);

        assertThat(newRequest(0).getWitnessedPositionsList()).containsExactly(newPosition(1, 9));
        assertThat(newRequest(1).getWitnessedPositionsList()).containsExactly(newPosition(7, 2));
    }

    @Test
    void dropsAPositionOnlyAfterALaterEpochHasConfirmedIt() {
        recordPosition(newRequest(0), 1, 3);
        Request delayed = newRequest(0);
        recordPosition(newRequest(0), 1, 9);

        recordPosition(delayed, 2, 12);
        assertThat(newRequest(0).getWitnessedPositionsList()).containsExactly(newPosition(1, 9), newPosition(2, 12));

        recordPosition(newRequest(0), 2, 12);
        assertThat(newRequest(0).getWitnessedPositionsList()).containsExactly(newPosition(2, 12));
    }

    @Test
    void sendsNoMorePositionsThanANodeAccepts() {
        Request delayed = newRequest(0);
        for (int epoch = 1; epoch <= 20; epoch++) {
            recordPosition(delayed, epoch, epoch);
        }

        assertThat(newRequest(0).getWitnessedPositionsList())
                .hasSize(EpochPositions.MAX_WITNESSED_COUNT)
                .endsWith(newPosition(20, 20));
    }

    @Test
    void lossIsPermanentForItsShardOnly() {
        recordPosition(newRequest(0), 1, 9);
        Request delayed = newRequest(0);
        witness.recordResponse(newRequest(0), Failures.newResponse(FailureCode.HISTORY_LOST, "lost"));
        recordPosition(delayed, 2, 12);

        assertThat(witness.findLoss(newRequest(0))).isNotNull();
        assertThat(witness.findLoss(newRequest(1))).isNull();
    }

    private Request newRequest(int shard) {
        Request request = Request.newBuilder()
                .setListDatabases(ListDatabases.newBuilder().setShard(shard))
                .build();
        return request.toBuilder()
                .addAllWitnessedPositions(witness.listPositions(request))
                .build();
    }

    private void recordPosition(Request request, long epoch, long position) {
        witness.recordResponse(
                request,
                Response.newBuilder()
                        .setEpochPosition(
                                newPosition(epoch, position).toBuilder().setShardCount(2))
                        .build());
    }

    private static EpochPosition newPosition(long epoch, long position) {
        return EpochPosition.newBuilder()
                .setEpoch(epoch)
                .setEpochSuffix(1000 + epoch)
                .setPosition(position)
                .build();
    }
}
