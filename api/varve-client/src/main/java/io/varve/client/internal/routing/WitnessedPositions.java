package io.varve.client.internal.routing;

import io.varve.protocol.EpochPositions;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.EpochPosition;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * R44: the latest log position that a client has seen of each shard. Each request carries it, so that a shard whose store was
 * rolled back answers {@code HISTORY_LOST}. That answer then stands for every later request to the shard. Thread-safe.
 *
 * <p>Invariant: a position is dropped only for one that is known to follow it. That holds within an epoch, and across epochs if the
 * request had carried the earlier position, which the shard then found in its log.
 *
 * <p>For example, two requests carry position 3 of epoch 1. The first gets position 9 of epoch 1. The store returns to position 5,
 * and the second gets position 12 of epoch 2. The client keeps both, and its next request reveals the loss.
 */
final class WitnessedPositions {
    private final Map<Integer, List<EpochPosition>> positionsByShard = new ConcurrentHashMap<>();
    private final Map<Integer, Response> lossesByShard = new ConcurrentHashMap<>();
    /** Zero until the first position. */
    private volatile int shardCount;

    /** Returns the positions that {@code request} must carry. */
    List<EpochPosition> listPositions(Request request) {
        return positionsByShard.getOrDefault(findShard(request), List.of());
    }

    /** Returns the {@code HISTORY_LOST} that the shard of {@code request} has answered, if any. */
    @Nullable
    Response findLoss(Request request) {
        return lossesByShard.isEmpty() ? null : lossesByShard.get(findShard(request));
    }

    /** Records the {@code response} of the client's cluster to {@code sentRequest}, which has its positions. */
    void recordResponse(Request sentRequest, Response response) {
        if (response.getEpochPosition().getShardCount() > 0) {
            if (shardCount == 0) {
                shardCount = response.getEpochPosition().getShardCount();
            }
            EpochPosition received =
                    response.getEpochPosition().toBuilder().clearShardCount().build();
            positionsByShard.compute(
                    findShard(sentRequest),
                    (shard, known) -> known == null
                            ? List.of(received)
                            : mergePosition(known, sentRequest.getWitnessedPositionsList(), received));
        } else if (Failures.hasCode(response, FailureCode.HISTORY_LOST)
                && sentRequest.getWitnessedPositionsCount() > 0) {
            lossesByShard.putIfAbsent(findShard(sentRequest), Failures.newResponse(response.getFailure()));
        }
    }

    private static List<EpochPosition> mergePosition(
            List<EpochPosition> known, List<EpochPosition> verified, EpochPosition received) {
        if (isCovered(received, known)) {
            return known.size() == 1 ? known : dropVerified(known, verified, received);
        }
        List<EpochPosition> merged = new ArrayList<>(dropVerified(known, verified, received));
        merged.removeIf(position -> position.getEpochSuffix() == received.getEpochSuffix());
        merged.add(received);
        merged.sort(Comparator.comparingLong(EpochPosition::getPosition));
        return merged.subList(Math.max(0, merged.size() - EpochPositions.MAX_WITNESSED_COUNT), merged.size());
    }

    /** Drops the positions of earlier epochs that the log of {@code received} was found to have. */
    private static List<EpochPosition> dropVerified(
            List<EpochPosition> known, List<EpochPosition> verified, EpochPosition received) {
        List<EpochPosition> retained = new ArrayList<>(known);
        retained.removeIf(position -> position.getEpochSuffix() != received.getEpochSuffix()
                && position.getPosition() <= received.getPosition()
                && isCovered(position, verified));
        return retained;
    }

    private static boolean isCovered(EpochPosition position, List<EpochPosition> others) {
        for (EpochPosition other : others) {
            if (other.getEpochSuffix() == position.getEpochSuffix() && other.getPosition() >= position.getPosition()) {
                return true;
            }
        }
        return false;
    }

    private int findShard(Request request) {
        return ShardMap.findShard(request, shardCount);
    }
}
