package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.identity.RevisionRepair;
import io.varve.engine.log.RevisionRecord;
import io.varve.engine.log.ShardLayout;
import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node loses a part of the store, while its log and its heartbeat keep working. In virtual time. */
@Tag("slow")
@Tag("cpu-bound")
class PartialStoreLossTest {
    private static final int SHARD_COUNT = 6;

    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 3, SHARD_COUNT);
    private final VirtualLoad load = new VirtualLoad(cluster);

    enum Loss {
        ENDPOINT,
        INDEX,
        LISTINGS,
        CHECKPOINT_WRITES;

        boolean matchesRequest(StoreRequest request) {
            return switch (this) {
                case ENDPOINT ->
                    request.keyClass() != KeyClass.NODES && (request.key().hashCode() * 0x9E3779B9) >>> 30 == 0;
                case INDEX -> request.keyClass() == KeyClass.INDEX;
                case LISTINGS -> request.operation() == Operation.LIST;
                case CHECKPOINT_WRITES -> request.isWriteOf(KeyClass.INDEX) || request.isWriteOf(KeyClass.ROOT);
            };
        }
    }

    @ParameterizedTest
    @CsvSource({"ENDPOINT, 0", "ENDPOINT, 1", "INDEX, 0", "INDEX, 1", "INDEX, 2", "LISTINGS, 0"})
    void nodeThatAloneHasTheLossIsEvicted(Loss loss, int index) {
        failRequests(request -> request.sender().equals(cluster.getProcess(index)) && loss.matchesRequest(request));

        load.runFor(Duration.ofSeconds(45));

        assertThat(cluster.countLedShards((index + 1) % 3) + cluster.countLedShards((index + 2) % 3))
                .isEqualTo(SHARD_COUNT);
    }

    @ParameterizedTest
    @EnumSource(names = {"INDEX", "LISTINGS", "CHECKPOINT_WRITES"})
    void commonLossMovesNoShardAlthoughOneNodeRecoversLater(Loss loss) {
        long takeoverCount = cluster.countTakeovers();
        Set<SimulatedProcess> affected = new HashSet<>(cluster.processes.values());
        failRequests(request -> affected.contains(request.sender()) && loss.matchesRequest(request));

        load.runFor(Duration.ofSeconds(45));
        affected.retainAll(Set.of(cluster.getProcess(0)));
        load.runFor(Duration.ofSeconds(5));
        affected.clear();
        load.runFor(Duration.ofSeconds(10));

        assertThat(cluster.countTakeovers()).isEqualTo(takeoverCount);
    }

    @Test
    void nodeOfIdleClusterIsEvicted() {
        cluster.runSeconds(30);
        failRequests(
                request -> request.sender().equals(cluster.getProcess(0)) && Loss.LISTINGS.matchesRequest(request));

        assertThat(IntStream.range(0, 45).map(second -> {
                    cluster.runSeconds(1);
                    return cluster.countLedShards(0);
                }))
                .contains(0);
    }

    @Test
    void nodeThatAloneCannotWriteCheckpointsIsEvicted() {
        failRequests(request ->
                request.sender().equals(cluster.getProcess(0)) && Loss.CHECKPOINT_WRITES.matchesRequest(request));
        load.runFor(Duration.ofSeconds(45));

        assertThat(cluster.countLedShards(0)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"/index/, 0", "/index/, 1", "/index/, 2", "/pack/, 0", "/root, 0", "shards/, 0"})
    void nodeThatAloneCannotWriteKeysLeadsNoShardUntilItCan(String keyPart, int index) {
        cluster.getProcess(index).isUnwritableKey = key -> key.contains(keyPart);
        load.runFor(Duration.ofSeconds(45));
        long takeoverCount = cluster.countTakeovers();
        load.runFor(Duration.ofSeconds(100));

        assertThat(cluster.countLedShards(index)).isZero();
        assertThat(cluster.countTakeovers()).isEqualTo(takeoverCount);
        assertThat(load.awaitMaxCommitMillis()).isLessThan(1000);

        cluster.getProcess(index).isUnwritableKey = key -> false;
        load.runFor(Duration.ofSeconds(10));
        assertThat(cluster.countLedShards(index)).isEqualTo(SHARD_COUNT / 3);
    }

    /** The node's mutations are shed from its next takeover on, for which another node stops. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatAloneCannotWriteRevisionsIsEvicted(boolean isRecordAbsent) {
        cluster.getProcess(0).isUnwritableKey = key -> key.startsWith(RevisionRecord.KEY_PREFIX);
        if (isRecordAbsent) {
            cluster.store.delete(cluster.listKeys(RevisionRecord.KEY_PREFIX)).join();
        }
        cluster.environment.await(cluster.terminateNode(1));
        if (isRecordAbsent) {
            // No node takes a shard over until its record is repaired (S16).
            cluster.environment.await(RevisionRepair.createMissingRecords(cluster.store, cluster.environment));
        }

        load.runFor(Duration.ofSeconds(20));

        assertThat(cluster.countLedShards(2)).isEqualTo(SHARD_COUNT);
        assertThat(load.awaitMaxCommitMillis()).isLessThan(20_000);
    }

    /** Each node can write the keys that fail for the others, and the last one can take over no shard. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void nodesWithDifferentUnwritableKeysDoNotEvictEachOther(int firstIndex) {
        List<String> keyParts = List.of("/index/", "/pack/", "/root");
        for (int offset = 0; offset < keyParts.size(); offset++) {
            String keyPart = keyParts.get(offset);
            cluster.getProcess((firstIndex + offset) % 3).isUnwritableKey = key -> key.contains(keyPart);
        }
        long takeoverCount = cluster.countTakeovers();

        load.runFor(Duration.ofSeconds(90));

        assertThat(load.awaitMaxCommitMillis()).isLessThan(3000);
        assertThat(cluster.countTakeovers() - takeoverCount).isLessThanOrEqualTo(SHARD_COUNT / 3);
    }

    @Test
    void nodesWithDifferentUnreachableKeysDoNotEvictEachOther() {
        List<KeyClass> keyClasses = List.of(KeyClass.INDEX, KeyClass.PACK, KeyClass.ROOT);
        for (int index = 0; index < keyClasses.size(); index++) {
            KeyClass keyClass = keyClasses.get(index);
            VirtualProcess process = cluster.getProcess(index);
            process.isUnwritableKey = key -> KeyClass.classifyKey(key) == keyClass;
            failRequests(request -> request.sender().equals(process) && request.keyClass() == keyClass);
        }
        long takeoverCount = cluster.countTakeovers();

        load.runFor(Duration.ofSeconds(90));

        assertThat(cluster.countTakeovers() - takeoverCount).isLessThanOrEqualTo(SHARD_COUNT / 3);
        assertThat(load.awaitMaxCommitMillis()).isLessThan(3000);
    }

    @Test
    void twoOfThreeNodesThatCannotWriteTheirIndexGiveUpTheirShards() {
        cluster.getProcess(0).isUnwritableKey = key -> key.contains("/index/");
        cluster.getProcess(1).isUnwritableKey = key -> key.contains("/index/");

        load.runFor(Duration.ofSeconds(60));

        assertThat(cluster.countLedShards(2)).isEqualTo(SHARD_COUNT);
    }

    @Test
    void nodeThatAloneCannotReadItsRootsGivesUpItsShardsBesideOtherFaults() {
        List.of(1, 2).forEach(index -> cluster.getProcess(index).isUnwritableKey = key -> key.contains("/index/"));
        load.runFor(Duration.ofSeconds(12));
        failRequests(request -> request.sender().equals(cluster.getProcess(0)) && request.keyClass() == KeyClass.ROOT);

        load.runFor(Duration.ofSeconds(30));

        assertThat(cluster.countLedShards(0)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"/index/, 0", "/index/, 1", "/pack/, 2", "/root, 0", "/root, 2", "shards/, 1"})
    void onlyNodeThatCanWriteKeepsAllShardsUntilTheOthersRecover(String keyPart, int healthyIndex) {
        List<VirtualProcess> faulty =
                List.of(cluster.getProcess((healthyIndex + 1) % 3), cluster.getProcess((healthyIndex + 2) % 3));
        faulty.forEach(process -> process.isUnwritableKey = key -> key.contains(keyPart));
        load.runFor(Duration.ofSeconds(45));
        long takeoverCount = cluster.countTakeovers();
        load.runFor(Duration.ofSeconds(70));

        assertThat(cluster.countLedShards(healthyIndex)).isEqualTo(SHARD_COUNT);
        assertThat(cluster.countTakeovers()).isEqualTo(takeoverCount);
        assertThat(load.awaitMaxCommitMillis()).isLessThan(1000);

        faulty.forEach(process -> process.isUnwritableKey = key -> false);
        load.runFor(Duration.ofSeconds(20));
        assertThat(cluster.countLedShards(healthyIndex)).isEqualTo(SHARD_COUNT / 3);
    }

    /** The mutations of both nodes are shed from their next takeover on, for which another node stops. */
    @Test
    void halfOfTheNodesThatCannotWriteRevisionsGiveUpTheirShards() {
        VirtualCluster larger = VirtualCluster.startBalanced(1, 5, 20);
        VirtualLoad largerLoad = new VirtualLoad(larger);
        List.of(0, 1)
                .forEach(index ->
                        larger.getProcess(index).isUnwritableKey = key -> key.startsWith(RevisionRecord.KEY_PREFIX));
        larger.environment.await(larger.terminateNode(2));

        largerLoad.runFor(Duration.ofSeconds(25));

        assertThat(larger.countLedShards(3) + larger.countLedShards(4)).isEqualTo(20);
        assertThat(largerLoad.awaitMaxCommitMillis()).isLessThan(25_000);
    }

    @Test
    void shardsLeaveNodesThatEachCannotWriteOneOfThem() {
        List<String> leaderIds = VirtualCluster.getLeaderIds(cluster.getProcess(0));
        List<Integer> shards = new ArrayList<>();
        for (VirtualProcess process : cluster.processes.values()) {
            int shard = leaderIds.indexOf(process.node.getId());
            shards.add(shard);
            process.isUnwritableKey = key -> key.startsWith(ShardLayout.getShardPrefix(shard));
        }
        load.runFor(Duration.ofSeconds(45));
        long takeoverCount = cluster.countTakeovers();
        load.runFor(Duration.ofSeconds(70));

        List<String> newLeaderIds = VirtualCluster.getLeaderIds(cluster.getProcess(0));
        assertThat(shards).allMatch(shard -> !newLeaderIds.get(shard).equals(leaderIds.get(shard)));
        assertThat(cluster.countTakeovers()).isEqualTo(takeoverCount);
        assertThat(load.awaitMaxCommitMillis()).isLessThan(3000);
    }

    @Test
    @ExpectedToFail(
            value = "A node tracks one failing key at a time, so it hands over about one shard a minute",
            withExceptions = AssertionError.class)
    void shardsLeaveNodesThatEachCannotWriteSeveralOfThem() {
        List<String> leaderIds = VirtualCluster.getLeaderIds(cluster.getProcess(0));
        for (VirtualProcess process : cluster.processes.values()) {
            List<String> prefixes = IntStream.range(0, SHARD_COUNT)
                    .filter(shard -> leaderIds.get(shard).equals(process.node.getId()))
                    .mapToObj(ShardLayout::getShardPrefix)
                    .toList();
            process.isUnwritableKey = key -> prefixes.stream().anyMatch(key::startsWith);
        }
        load.runFor(Duration.ofSeconds(45));

        List<String> newLeaderIds = VirtualCluster.getLeaderIds(cluster.getProcess(0));
        assertThat(IntStream.range(0, SHARD_COUNT)
                        .filter(shard -> newLeaderIds.get(shard).equals(leaderIds.get(shard))))
                .as("the shards that have not moved")
                .isEmpty();
    }

    @Test
    void shardsDoNotReturnToFaultyNodesOnceTheClusterIsIdle() {
        List.of(0, 1).forEach(index -> cluster.getProcess(index).isUnwritableKey = key -> key.contains("/index/"));
        load.runFor(Duration.ofSeconds(12));
        cluster.runSeconds(40);
        long takeoverCount = cluster.countTakeovers();

        cluster.runSeconds(90);

        assertThat(cluster.countLedShards(2)).isEqualTo(SHARD_COUNT);
        assertThat(cluster.countTakeovers()).isEqualTo(takeoverCount);
    }

    /** Only the leader of shard 0 has failing writes of its own. */
    @ParameterizedTest
    @ValueSource(strings = {"shards/0/index/", "shards/0/root", "shards/0/", "shards/", "revisions/0"})
    void keysThatNoNodeCanWriteMoveNoShard(String prefix) {
        long takeoverCount = cluster.countTakeovers();
        cluster.processes.values().forEach(process -> process.isUnwritableKey = key -> key.startsWith(prefix));

        load.runFor(Duration.ofSeconds(90));

        assertThat(cluster.countTakeovers()).isEqualTo(takeoverCount);
    }

    @Test
    void nodeOfIdleClusterRegainsShardsOnlyAfterTheLoss() {
        cluster.runSeconds(30);
        Set<SimulatedProcess> affected = new HashSet<>(Set.of(cluster.getProcess(0)));
        failRequests(request -> affected.contains(request.sender()) && Loss.LISTINGS.matchesRequest(request));

        cluster.runSeconds(55);
        assertThat(cluster.countLedShards(0)).isZero();

        affected.clear();
        cluster.awaitBalance(Duration.ofSeconds(10));
    }

    @Test
    void commonLossMovesNoShardOfIdleCluster() {
        cluster.runSeconds(30);
        long takeoverCount = cluster.countTakeovers();
        failRequests(Loss.LISTINGS::matchesRequest);

        cluster.runSeconds(90);

        assertThat(cluster.countTakeovers()).isEqualTo(takeoverCount);
    }

    @Test
    void failingListingsOfMostNodesDoNotMoveAllShardsToTheRest() {
        VirtualProcess planner = cluster.getProcess(findPlannerIndex());
        failRequests(request -> !request.sender().equals(planner) && Loss.LISTINGS.matchesRequest(request));

        for (int second = 0; second < 150; second++) {
            load.runFor(Duration.ofSeconds(1));
            assertThat(VirtualCluster.getLeaderIds(planner)).anyMatch(id -> !id.equals(planner.node.getId()));
        }
    }

    @Test
    void failingListingsDoNotHideUnreadableKeysOfMostNodes() {
        int plannerIndex = findPlannerIndex();
        Predicate<StoreRequest> isAffected = request -> !request.sender().equals(cluster.getProcess(plannerIndex));
        failRequests(isAffected.and(Loss.LISTINGS::matchesRequest));
        load.runFor(Duration.ofSeconds(12));
        failRequests(isAffected.and(request -> request.keyClass() == KeyClass.ROOT));

        load.runFor(Duration.ofSeconds(35));

        assertThat(cluster.countLedShards(plannerIndex)).isEqualTo(SHARD_COUNT);
    }

    /** An eviction would leave these shards without a leader, although their commits need only the log. */
    @Test
    void shardPrefixesThatNoNodeCanWriteMoveNoShard() {
        VirtualProcess leader = cluster.getProcess(0);
        List<String> leaderIds = VirtualCluster.getLeaderIds(leader);
        List<String> prefixes = IntStream.range(0, SHARD_COUNT)
                .filter(shard -> leaderIds.get(shard).equals(leader.node.getId()))
                .mapToObj(ShardLayout::getShardPrefix)
                .toList();
        failRequests(request -> Loss.CHECKPOINT_WRITES.matchesRequest(request)
                && prefixes.stream().anyMatch(request.key()::startsWith));

        load.runFor(Duration.ofSeconds(45));

        assertThat(load.awaitMaxCommitMillis()).isLessThan(1000);
        assertThat(VirtualCluster.getLeaderIds(leader)).isEqualTo(leaderIds);
    }

    private int findPlannerIndex() {
        String plannerId = VirtualCluster.getLeaderIds(cluster.getProcess(0)).get(0);
        return IntStream.range(0, 3)
                .filter(index -> cluster.getProcess(index).node.getId().equals(plannerId))
                .findFirst()
                .orElseThrow();
    }

    /** Creations still succeed, because an earlier rule of the cluster selects them. */
    private void failRequests(Predicate<StoreRequest> filter) {
        cluster.testbed.store().getFaults().addRule(FaultKind.OUTAGE, request -> 0, filter);
    }
}
