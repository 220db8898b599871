package io.varve.engine.shard;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The block bytes that a node carries, and the other nodes that could upload blocks for it.
 *
 * @param inlineBudget the inline bytes a second that the node should accept
 * @param spareAddresses the nodes that lead no shard
 * @param leaderAddresses the other nodes, from the least loaded
 */
public record UploadCapacity(long inlineBudget, List<String> spareAddresses, List<String> leaderAddresses) {
    public static final UploadCapacity UNLIMITED = new UploadCapacity(Long.MAX_VALUE, List.of(), List.of());

    /** Bounds the connections of a client, and the size of each response. */
    private static final int MAX_UPLOADER_COUNT = 32;

    /**
     * Returns one node for each budget in {@code bytesPerSecond}, and one more. An uploaded block crosses a link half as often as an
     * inline one, so they have room for twice the rate that was decided. A database keeps its spares while other nodes come and go.
     */
    List<String> selectUploaders(String database, long bytesPerSecond) {
        int count = (int) Math.min(MAX_UPLOADER_COUNT, 1 + bytesPerSecond / Math.max(1, inlineBudget));
        Comparator<String> rendezvousOrder = Comparator.comparingLong(
                address -> Hashing.xxh3_64().hashLongLongToLong(database.hashCode(), address.hashCode()));
        return Stream.concat(
                        spareAddresses.stream().collect(Comparators.least(count, rendezvousOrder)).stream(),
                        leaderAddresses.stream())
                .limit(count)
                .toList();
    }
}
