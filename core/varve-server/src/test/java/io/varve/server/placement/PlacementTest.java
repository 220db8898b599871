package io.varve.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.NodeDescriptor;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
    @ParameterizedTest
    @CsvSource({"2,1", "3,32", "5,32", "7,100", "100,32", "300,1024"})
    void loadsAreEvenAndOnlyNecessaryShardsMove(int nodeCount, int shardCount) {
        List<NodeDescriptor> nodes = IntStream.rangeClosed(0, nodeCount)
                .mapToObj(index ->
                        NodeDescriptor.newBuilder().setId("node" + index).build())
                .toList();
        List<NodeDescriptor> initialNodes = nodes.subList(0, nodeCount);
        List<String> leaders = applyMoves(initialNodes, Collections.nCopies(shardCount, ""));
        List<Placement.Assignment> assignments = Placement.assignShards(initialNodes, leaders);
        assertThat(assignments).noneMatch(Placement.Assignment::isMoveDue);

        String failedId = leaders.get(0);
        List<String> afterFailure = applyMoves(
                initialNodes.stream()
                        .filter(node -> !node.getId().equals(failedId))
                        .toList(),
                leaders);
        List<String> afterJoin = applyMoves(nodes, leaders);
        for (int shard = 0; shard < shardCount; shard++) {
            String leader = leaders.get(shard);
            List<String> candidates = assignments.get(shard).candidates().stream()
                    .map(NodeDescriptor::getId)
                    .toList();
            assertThat(candidates)
                    .doesNotHaveDuplicates()
                    .doesNotContain(leader)
                    .hasSize(Math.min(nodeCount - 1, Placement.CANDIDATE_COUNT));
            assertThat(afterFailure.get(shard)).isEqualTo(leader.equals(failedId) ? candidates.get(0) : leader);
            assertThat(afterJoin.get(shard)).isIn(leader, nodes.get(nodeCount).getId());
        }
    }

    private static List<String> applyMoves(List<NodeDescriptor> nodes, List<String> leaders) {
        List<Placement.Assignment> assignments = Placement.assignShards(nodes, leaders);
        List<String> result = IntStream.range(0, leaders.size())
                .mapToObj(shard -> assignments.get(shard).isMoveDue()
                        ? assignments.get(shard).candidates().get(0).getId()
                        : leaders.get(shard))
                .toList();
        int quota = leaders.size() / nodes.size();
        nodes.forEach(
                node -> assertThat(Collections.frequency(result, node.getId())).isBetween(quota, quota + 1));
        return result;
    }
}
