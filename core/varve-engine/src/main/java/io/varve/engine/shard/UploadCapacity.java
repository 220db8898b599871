package io.varve.engine.shard;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a node's link carries, and the other nodes that could upload blocks for it.
 *
 * @param linkBudget the inline bytes a second that the node should accept
 * @param spareAddresses the nodes that lead no shard
 * @param leaderAddresses the other nodes, from the least loaded
 */
public record UploadCapacity(long linkBudget, List<String> spareAddresses, List<String> leaderAddresses) {
    public static final UploadCapacity UNLIMITED = new UploadCapacity(Long.MAX_VALUE, List.of(), List.of());

    /** An uploaded block crosses a link about half as often as an inline one. */
    private static final int BUDGETS_PER_UPLOADER = 2;

    /** Returns as few nodes as carry {@code bytesPerSecond}, so that their batches are large. Databases start at different spares. */
    List<String> selectUploaders(String database, long bytesPerSecond) {
        int spareCount = spareAddresses.size();
        return Stream.concat(
                        IntStream.range(0, spareCount)
                                .mapToObj(offset -> spareAddresses.get(
                                        Math.floorMod((long) database.hashCode() + offset, spareCount))),
                        leaderAddresses.stream())
                .limit(1 + bytesPerSecond / Math.max(1, linkBudget) / BUDGETS_PER_UPLOADER)
                .toList();
    }
}
