package io.varve.server.membership;

import com.google.common.primitives.Ints;
import io.varve.protocol.v1.NodeLatencies;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;

/** The latest answers to this node's probes, one for each peer. Confined to the control loop. */
public final class PeerLatencies {
    private static final int MAX_PEER_COUNT = 32;

    /** Exceeds the longest interval between two probes of a neighbor. */
    private static final long MAX_AGE_MILLIS = 2000;

    private static final int ROUND_TRIP_PEER_COUNT = 3;

    private record Answer(String nodeId, long timeMillis, int roundTripMillis, NodeLatencies latencies) {}

    private final ControlLoop loop;

    /** The newest is first. */
    private final Deque<Answer> answers = new ArrayDeque<>();

    PeerLatencies(ControlLoop loop) {
        this.loop = loop;
    }

    /** {@code dueMillis} is the time at which the answer would have arrived without any delay. */
    void recordAnswer(String nodeId, long dueMillis, NodeLatencies latencies) {
        long nowMillis = loop.getUptimeMillis();
        answers.removeIf(answer -> answer.nodeId().equals(nodeId));
        answers.addFirst(
                new Answer(nodeId, nowMillis, Ints.saturatedCast(Math.max(0, nowMillis - dueMillis)), latencies));
        if (answers.size() > MAX_PEER_COUNT) {
            answers.removeLast();
        }
    }

    public List<NodeLatencies> getRecentLatencies() {
        return streamRecentAnswers().map(Answer::latencies).toList();
    }

    /** Returns the part of the round trip that several peers have in common, which is due to this node. */
    public int getRoundTripMillis() {
        IntSummaryStatistics roundTrips = streamRecentAnswers()
                .limit(ROUND_TRIP_PEER_COUNT)
                .mapToInt(Answer::roundTripMillis)
                .summaryStatistics();
        return roundTrips.getCount() < 2 ? 0 : roundTrips.getMin();
    }

    private Stream<Answer> streamRecentAnswers() {
        return answers.stream().takeWhile(answer -> loop.getUptimeMillis() - answer.timeMillis() <= MAX_AGE_MILLIS);
    }
}
