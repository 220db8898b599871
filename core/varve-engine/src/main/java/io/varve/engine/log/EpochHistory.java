package io.varve.engine.log;

import io.varve.engine.format.HistoryEntry;
import io.varve.protocol.v1.EpochPosition;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which epoch wrote each position of a shard's log, so that a client can witness a rollback of the store (R44).
 *
 * <p>The swap of the root that begins an epoch adds its entry, and thereby ends the previous one. So leaders, standbys and readers
 * have the history of every position that they hold, without a further read.
 *
 * <p>Invariant: while the store keeps its confirmed writes, the log only grows, so a position that {@link #addPosition} has
 * returned is in every later history. After a rollback, the log is shorter, and the epochs that extend it have other suffixes.
 *
 * <p>For example, a client has seen position 9 of epoch 1. The store returns to position 6, where epoch 2 then starts. Epoch 1 now
 * ends at 6, so the client's position is missing, however far epoch 2 advances.
 *
 * @param entries oldest first
 */
public record EpochHistory(List<HistoryEntry> entries) {
    public static final EpochHistory EMPTY = new EpochHistory(List.of());
    public static final int MAX_EPOCH_COUNT = 64;

    /** Returns the history in which {@code epoch} follows {@code startPosition}. */
    EpochHistory withEpoch(EpochId epoch, long startPosition) {
        List<HistoryEntry> updated = new ArrayList<>(entries);
        // No reply names an epoch that wrote nothing.
        updated.removeIf(entry -> entry.getStartPosition() == startPosition);
        updated.add(HistoryEntry.newBuilder()
                .setEpoch(epoch.toMessage())
                .setStartPosition(startPosition)
                .build());
        return new EpochHistory(
                List.copyOf(updated.subList(Math.max(0, updated.size() - MAX_EPOCH_COUNT), updated.size())));
    }

    /** Adds {@code durablePosition} and its epoch to {@code response}, unless it precedes every entry. */
    public Response.Builder addPosition(Response.Builder response, long durablePosition) {
        for (int index = entries.size() - 1; index >= 0; index--) {
            HistoryEntry entry = entries.get(index);
            if (entry.getStartPosition() < durablePosition) {
                return response.setEpochPosition(EpochPosition.newBuilder()
                        .setEpoch(entry.getEpoch().getNumber())
                        .setEpochSuffix(entry.getEpoch().getSuffix())
                        .setPosition(durablePosition)
                        .build());
            }
        }
        return response;
    }

    /** Returns a position that the caller of {@code request} has seen, and that the log up to {@code endPosition} lacks. */
    public @Nullable EpochPosition findMissingPosition(Request request, long endPosition) {
        for (EpochPosition witnessed : request.getWitnessedPositionsList()) {
            if (!mayContain(witnessed, endPosition)) {
                return witnessed;
            }
        }
        return null;
    }

    private boolean mayContain(EpochPosition witnessed, long endPosition) {
        long epochEnd = endPosition;
        for (int index = entries.size() - 1; index >= 0; index--) {
            if (entries.get(index).getEpoch().getSuffix() == witnessed.getEpochSuffix()) {
                return isAtMost(witnessed, epochEnd);
            }
            epochEnd = Math.min(epochEnd, entries.get(index).getStartPosition());
        }
        // A full history may have dropped the epoch.
        return entries.size() == MAX_EPOCH_COUNT && isAtMost(witnessed, epochEnd);
    }

    private static boolean isAtMost(EpochPosition witnessed, long position) {
        return Long.compareUnsigned(witnessed.getPosition(), position) <= 0;
    }
}
