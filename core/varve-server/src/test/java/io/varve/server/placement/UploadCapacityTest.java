package io.varve.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.UploadCapacity;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.NodeCapacity;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.ShardLeader;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UploadCapacityTest {
    private static final long UNMEASURED = Long.MAX_VALUE;

    private final LinkBudgetMemory memory = new LinkBudgetMemory();

    @Test
    void sparesUploadBeforeAnyLinkIsMeasured() {
        UploadCapacity capacity = createPlacement(3, 1, 15_000).describeUploadCapacity("n0", UNMEASURED);

        assertThat(capacity.inlineBudget()).isEqualTo((long) Capacities.computeLinkBudget(125_000_000));
        assertThat(capacity.spareAddresses()).containsExactlyInAnyOrder("n1:1", "n2:1");
    }

    @Test
    void leadersUploadOnlyAfterAMeasurement() {
        Placement placement = createPlacement(3, 3, 15_000);

        assertThat(placement.describeUploadCapacity("n0", UNMEASURED)).isEqualTo(UploadCapacity.UNLIMITED);
        assertThat(placement.describeUploadCapacity("n0", 5_000_000).inlineBudget())
                .isEqualTo(5_000_000);
    }

    @Test
    void targetLoadLimitsTheBudgetOfAFastLink() {
        UploadCapacity capacity = createPlacement(3, 1, 1000).describeUploadCapacity("n0", 500_000_000);

        assertThat(capacity.inlineBudget()).isEqualTo(1000 * (16 << 10));
    }

    @Test
    void measurementOutlivesItsNodeForAnHour() {
        Member other = createMember(1, 15_000, 0);
        memory.updateBudget(List.of(createMember(0, 15_000, 10_000_000), other), 2_000_000, 0);

        assertThat(memory.updateBudget(List.of(other), UNMEASURED, 1000)).isEqualTo(2_000_000);
        assertThat(memory.updateBudget(List.of(other), UNMEASURED, TimeUnit.HOURS.toMillis(1)))
                .isEqualTo(UNMEASURED);
    }

    @Test
    void withdrawnMeasurementIsNotKept() {
        memory.updateBudget(List.of(createMember(0, 15_000, 10_000_000)), 2_000_000, 0);

        assertThat(memory.updateBudget(List.of(createMember(0, 15_000, 0)), UNMEASURED, 1000))
                .isEqualTo(UNMEASURED);
        assertThat(memory.updateBudget(List.of(), UNMEASURED, 2000)).isEqualTo(UNMEASURED);
    }

    private static Placement createPlacement(int nodeCount, int leaderCount, int targetLoad) {
        List<Member> members = IntStream.range(0, nodeCount)
                .mapToObj(index -> createMember(index, targetLoad, 0))
                .toList();
        List<ShardLeader> shards = IntStream.range(0, leaderCount)
                .mapToObj(index -> ShardLeader.newBuilder()
                        .setShard(index)
                        .setEpoch(1)
                        .setNode(members.get(index).getNode())
                        .build())
                .toList();
        return new Placement(members, shards, leaderCount);
    }

    private static Member createMember(int index, int targetLoad, long linkBytesPerSecond) {
        return Member.newBuilder()
                .setNode(NodeDescriptor.newBuilder().setId("n" + index).setAddress("n" + index + ":1"))
                .setState(Member.State.ACTIVE)
                .setCapacity(
                        NodeCapacity.newBuilder().setTargetLoad(targetLoad).setLinkBytesPerSecond(linkBytesPerSecond))
                .build();
    }
}
