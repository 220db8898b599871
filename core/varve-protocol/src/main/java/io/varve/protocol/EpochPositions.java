package io.varve.protocol;

import io.varve.protocol.v1.Response;

/** Carries the position of a shard's answer to the client that witnesses it (R44). */
public final class EpochPositions {
    /** A client sends more than one only while replies of several epochs are in transit. */
    public static final int MAX_WITNESSED_COUNT = 8;

    private EpochPositions() {}

    /** Returns {@code response} with the position of {@code source}, from which it was computed. */
    public static Response copyPosition(Response source, Response response) {
        return source.hasEpochPosition()
                ? response.toBuilder()
                        .setEpochPosition(source.getEpochPosition())
                        .build()
                : response;
    }

    /** Returns {@code response} with the {@code shardCount} by which a client finds the shard of its position. */
    public static Response addShardCount(Response response, int shardCount) {
        return response.hasEpochPosition()
                ? response.toBuilder()
                        .setEpochPosition(
                                response.getEpochPosition().toBuilder().setShardCount(shardCount))
                        .build()
                : response;
    }
}
