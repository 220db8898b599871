package io.varve.engine.shard;

import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.BranchNames;
import io.varve.protocol.UsageResolution;
import io.varve.protocol.v1.Activity;
import io.varve.protocol.v1.CreateBranch;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.GetUsage;
import io.varve.protocol.v1.InternalContext;
import io.varve.protocol.v1.PublishBranch;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.Restore;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The usage of a database since a given time. */
class ActivityTest {
    private final TenantCluster cluster = new TenantCluster(1, EngineOptions.DEFAULT);
    private final VirtualEnvironment environment = cluster.fixture.environment;

    ActivityTest() {
        cluster.createDatabase();
    }

    /** The gaps exceed the ring of minutes, so its slots are reused and hold stale samples. */
    @Test
    void countsExactlyTheCommitsSinceTheRoundedStart() {
        SplittableRandom random = new SplittableRandom(1);
        List<Long> commitTimes = new ArrayList<>();
        long blockBytes = cluster.newCommit("row")
                .getCommit()
                .getChanges(0)
                .getAddedBlocks(0)
                .getData()
                .size();
        for (int index = 0; index < 60; index++) {
            environment.runFor(Duration.ofSeconds(random.nextInt(index % 10 == 9 ? 12_000 : 200)));
            commitTimes.add(cluster.commit(cluster.newCommit("row")).getCommitTimeMs());
            if (index % 20 == 0) {
                cluster.leader = cluster.fixture.startLeader();
            }

            for (long ageMinutes : List.of(0L, 1L, 7L, 149L, 200L, 1440L, 100_000L)) {
                long nowMillis = environment.currentTimeMillis();
                long startMillis =
                        UsageResolution.roundStartTime(nowMillis - TimeUnit.MINUTES.toMillis(ageMinutes), nowMillis);
                long expectedCount =
                        commitTimes.stream().filter(time -> time >= startMillis).count();
                Activity activity = getActivity(cluster, DATABASE, startMillis);
                assertThat(activity.getCommitCount())
                        .as("commit %s, age %s", index, ageMinutes)
                        .isEqualTo(expectedCount);
                assertThat(activity.getWrittenBytes()).isEqualTo(expectedCount * blockBytes);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsAndCpuTimeSurviveAChangeOfLeader(boolean isHandover) {
        cluster.commit(cluster.newCommit("row"));
        cluster.leader.locateFirstBlock();
        cluster.execute(cluster.newRequest(DATABASE)
                .setGetLogPosition(GetLogPosition.getDefaultInstance())
                .setInternal(InternalContext.newBuilder()
                        .putCpuTimeNs(DATABASE, 7_000_000)
                        .putCpuTimeNs("absent", 1L << 40)));
        Activity before = getActivity(cluster, DATABASE, 0);

        if (isHandover) {
            environment.await(cluster.leader.shard.stepDown());
        } else {
            environment.runFor(Duration.ofSeconds(11));
        }
        cluster.leader = cluster.fixture.startLeader();

        assertThat(before.getReadCount()).isOne();
        assertThat(before.getReadBytes()).isEqualTo(before.getWrittenBytes()).isPositive();
        assertThat(before.getCpuTimeUs()).isEqualTo(7000);
        assertThat(getActivity(cluster, DATABASE, 0)).isEqualTo(before);
        environment.runFor(Duration.ofMinutes(2));
        assertThat(getActivity(cluster, DATABASE, environment.currentTimeMillis()))
                .isEqualTo(Activity.getDefaultInstance());
    }

    @Test
    void expiryKeepsTheActivityAndANewDatabaseStartsWithout() {
        cluster.commit(cluster.newCommit("row"));
        ClusterBackupTest.replaceTable(cluster.fixture, cluster.leader);
        environment.runFor(Duration.ofMinutes(2));
        assertThat(getActivity(cluster, DATABASE, 0).getCommitCount()).isEqualTo(2);
        cluster.commit(cluster.newCommit("row"));
        long startMillis = environment.currentTimeMillis();
        environment.runFor(Duration.ofMinutes(2));

        cluster.dropDatabase(DATABASE);
        cluster.createDatabase();
        cluster.commit(cluster.newCommit("row"));

        assertThat(getActivity(cluster, DATABASE, startMillis).getCommitCount()).isOne();
    }

    @Test
    void movedDatabaseIsBilledOnlyWhereItWasUsed() {
        TenantCluster target = new TenantCluster(2, EngineOptions.DEFAULT);
        cluster.commit(cluster.newCommit("one"));
        target.updateDatabase(cluster.createBackup(), DATABASE);
        cluster.commit(cluster.newCommit("two"));
        cluster.setReadOnly(true);
        target.updateDatabase(cluster.createBackup(), DATABASE);
        target.setReadOnly(false);
        target.commit(target.newCommit("six"));
        Activity before = getActivity(cluster, DATABASE, 0);

        cluster.updateDatabase(target.createBackup(), DATABASE);

        assertThat(getActivity(cluster, DATABASE, 0)).isEqualTo(before);
        assertThat(before.getCommitCount()).isEqualTo(2);
        assertThat(getActivity(target, DATABASE, 0).getCommitCount()).isOne();
        assertThat(getActivity(target, DATABASE, 0).getWrittenBytes()).isEqualTo(before.getWrittenBytes() / 2);
    }

    @Test
    void branchIsBilledToItsParent() {
        String branch = BranchNames.joinName(DATABASE, "trial");
        cluster.commit(cluster.newCommit("one"));
        long blockBytes = getActivity(cluster, DATABASE, 0).getWrittenBytes();
        environment.runFor(Duration.ofMinutes(2));
        long startMillis = environment.currentTimeMillis();
        cluster.commit(cluster.newRequest(branch).setCreateBranch(CreateBranch.getDefaultInstance()));
        long version =
                cluster.commit(cluster.newCommit("two").setDatabase(branch)).getVersion();
        cluster.execute(cluster.newRequest(branch)
                .setReadBlock(ReadBlock.newBuilder()
                        .setTable(ShardFixture.TABLE)
                        .setVersion(version)
                        .setBlockId(1)));
        cluster.dropDatabase(branch);

        assertThat(getActivity(cluster, DATABASE, startMillis))
                .isEqualTo(Activity.newBuilder()
                        .setCommitCount(1)
                        .setWrittenBytes(blockBytes)
                        .setReadCount(1)
                        .setReadBytes(blockBytes)
                        .build());
    }

    @Test
    void restoreOfABranchCountsAndItsPublicationWritesNoBytes() {
        String branch = BranchNames.joinName(DATABASE, "trial");
        cluster.commit(cluster.newCommit("one"));
        long blockBytes = getActivity(cluster, DATABASE, 0).getWrittenBytes();
        cluster.commit(cluster.newRequest(branch).setCreateBranch(CreateBranch.getDefaultInstance()));
        long version =
                cluster.commit(cluster.newCommit("two").setDatabase(branch)).getVersion();

        cluster.commit(cluster.newRequest(DATABASE)
                .setPublishBranch(PublishBranch.newBuilder().setBranch("trial")));
        assertThat(cluster.readLatest(DATABASE)).containsExactly("one", "two");
        assertThat(getActivity(cluster, DATABASE, 0).getWrittenBytes()).isEqualTo(2 * blockBytes);
        assertThat(getActivity(cluster, DATABASE, 0).getCommitCount()).isEqualTo(3);

        cluster.commit(
                cluster.newRequest(branch).setRestore(Restore.newBuilder().setVersion(version - 1)));
        assertThat(getActivity(cluster, DATABASE, 0).getCommitCount()).isEqualTo(4);
    }

    private static Activity getActivity(TenantCluster cluster, String name, long startMillis) {
        Response response = cluster.execute(
                cluster.newRequest(name).setGetUsage(GetUsage.newBuilder().setActivityStartTimeMs(startMillis)));
        assertThat(response.hasDatabasePage()).as("%s", response).isTrue();
        return response.getDatabasePage().getDatabases(0).getUsage().getActivity();
    }
}
