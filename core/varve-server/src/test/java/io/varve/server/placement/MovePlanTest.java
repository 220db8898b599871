package io.varve.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.NodeCapacity;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.ShardLeader;
import io.varve.server.placement.MovePlan.Condition;
import io.varve.server.placement.MovePlan.NodeStatus;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commits of 64 KiB in 256 shards, which start on 8 leaders. A round applies all moves of one plan. */
class MovePlanTest {
    private static final int SHARD_COUNT = 256;
    private static final int MIN_LEADER_COUNT = 8;
    private static final int BYTE_LOAD_PER_COMMIT = 4;
    private static final int FULL_RATE = 40_000;
    private static final NodeStatus LOW_LOAD_STATUS =
            new NodeStatus(Condition.LOW_LOAD, true, false, false, MovePlan.Rebalance.NONE);

    private final List<Member> members = new ArrayList<>();
    private final List<ShardLeader> shards = new ArrayList<>();
    private final BitSet movedShards = new BitSet();
    private final Random random = new Random(1);
    private int moveCount;

    @ParameterizedTest
    @CsvSource({
        // The rate of 1 Gbit/s is an assumption.
        "0, 0, 98",
        "100, 0, 122",
        "200, 0, 62",
        "0, 60, 59",
        "0, 400, 15",
        // A node that is much slower than the others has a fault.
        "20, 400, 15"
    })
    void leaderCountFollowsTheLinks(int measuredMegabytes, int sustainedMegabytes, int expectedCount) {
        createCluster(300, sustainedMegabytes);
        members.set(
                0,
                members.get(0).toBuilder()
                        .mergeCapacity(NodeCapacity.newBuilder()
                                .setLinkBytesPerSecond(1_000_000L * measuredMegabytes)
                                .build())
                        .build());
        setRate(FULL_RATE, 0);

        assertThat(computePlacement().getLeaderSet().getMembers()).hasSize(expectedCount);
    }

    @Test
    void rampReachesAllNecessaryLeadersInFewRounds() {
        createCluster(300, 0);
        for (int step = 1; step <= 4; step++) {
            setRate(FULL_RATE * step / 4, 0);
            applyRound();
        }
        IntStream.range(0, 3).forEach(round -> applyRound());

        Placement placement = computePlacement();
        assertThat(placement.getLeaderSet().getMembers())
                .map(member -> member.getNode().getId())
                .hasSize(98)
                .allMatch(id -> placement.getNodeWeight(id) > 0)
                .allMatch(id -> (double) placement.getNodeWeight(id) < 1.3 * placement.getCapacity(id));
        assertThat(moveCount).isLessThan(2 * SHARD_COUNT);
    }

    @Test
    void saturatedClusterMovesNoShardTwiceForNoiseInItsLoads() {
        createCluster(16, 0);
        for (int round = 0; round < 200; round++) {
            setRate(FULL_RATE, 0.3);
            applyRound();
        }

        assertThat(shards.stream().map(ShardLeader::getNode).distinct()).hasSize(16);
        assertThat(moveCount).isEqualTo(movedShards.cardinality());
    }

    @Test
    void largeClusterWithinItsCapacityMovesNoShardForNoise() {
        createCluster(300, 0);
        setRate(FULL_RATE / 2, 0);
        IntStream.range(0, 50).forEach(round -> applyRound());
        moveCount = 0;

        for (int round = 0; round < 50; round++) {
            movedShards.clear();
            setRate(FULL_RATE / 3, 0.3);
            applyRound();
        }

        assertThat(shards.stream().map(ShardLeader::getNode).distinct()).hasSizeGreaterThan(40);
        assertThat(moveCount).isZero();
    }

    private void createCluster(int nodeCount, int sustainedMegabytes) {
        IntStream.range(0, nodeCount)
                .forEach(index -> members.add(Member.newBuilder()
                        .setNode(NodeDescriptor.newBuilder().setId("node" + (1000 + index)))
                        .setCapacity(NodeCapacity.newBuilder()
                                .setTargetLoad(15_000)
                                .setSustainedBytesPerSecond(1_000_000L * sustainedMegabytes))
                        .build()));
        IntStream.range(0, SHARD_COUNT)
                .forEach(shard -> shards.add(ShardLeader.newBuilder()
                        .setShard(shard)
                        .setEpoch(1)
                        .setNode(members.get(shard % MIN_LEADER_COUNT).getNode())
                        .build()));
    }

    /** Each shard's rate differs from the mean by a random share of at most {@code noiseShare}. */
    private void setRate(int commitsPerSecond, double noiseShare) {
        shards.replaceAll(shard -> {
            double rate = (double) commitsPerSecond / SHARD_COUNT * (1 + noiseShare * random.nextDouble(-1, 1));
            return shard.toBuilder()
                    .setLoad((int) Math.round(rate * (1 + BYTE_LOAD_PER_COMMIT)))
                    .setByteLoad((int) Math.round(rate * BYTE_LOAD_PER_COMMIT))
                    .build();
        });
    }

    private Placement computePlacement() {
        return new Placement(List.copyOf(members), List.copyOf(shards), MIN_LEADER_COUNT);
    }

    private void applyRound() {
        Placement placement = computePlacement();
        MovePlan plan = new MovePlan(
                placement, placement.getLeaderSet().getMembers(), id -> LOW_LOAD_STATUS, movedShards::get, Map.of());
        for (MovePlan.Move move : plan.computeMoves()) {
            for (ShardLeader shard : move.shards()) {
                shards.set(
                        shard.getShard(),
                        shard.toBuilder().setNode(move.target()).build());
                movedShards.set(shard.getShard());
                moveCount++;
            }
        }
    }
}
