package io.varve.server.health;

import io.varve.protocol.v1.NodeLatencies;
import java.util.List;
import java.util.Optional;

/** The latencies by which nodes are compared. */
enum LatencyKind {
    STORE_WRITE("store write latency", 50),
    LOG_STALL("age of the oldest unconfirmed log write", 400),
    SCHEDULING_DELAY("scheduling delay", 10),
    ROUND_TRIP("round trip to other nodes", 75);

    private static final long OUTLIER_FACTOR = 2;

    private final String description;

    /** A smaller difference is noise, or costs less than a handover. */
    private final int marginMillis;

    LatencyKind(String description, int marginMillis) {
        this.description = description;
        this.marginMillis = marginMillis;
    }

    /** Describes a latency of {@code node} that is far above the median of {@code peers}, if there is one. */
    static Optional<String> describeOutlier(NodeLatencies node, List<NodeLatencies> peers) {
        for (LatencyKind kind : values()) {
            int medianMillis = RecentSamples.findMedian(peers.stream().mapToInt(kind::getMillis));
            if (kind.getMillis(node) > OUTLIER_FACTOR * medianMillis + kind.marginMillis) {
                return Optional.of("its " + kind.description + " is " + kind.getMillis(node)
                        + " ms, and its peers' median is " + medianMillis + " ms");
            }
        }
        return Optional.empty();
    }

    private int getMillis(NodeLatencies latencies) {
        return switch (this) {
            case STORE_WRITE -> latencies.getStoreWriteMs();
            case LOG_STALL -> latencies.getLogStallMs();
            case SCHEDULING_DELAY -> latencies.getSchedulingDelayMs();
            case ROUND_TRIP -> latencies.getRoundTripMs();
        };
    }
}
