package io.varve.engine.shard;

import static io.varve.engine.shard.ClusterBackupTest.newProgress;
import static io.varve.engine.shard.ShardFixture.DATABASE;
import static io.varve.engine.shard.ShardFixture.RESTORED_ID;
import static io.varve.engine.shard.ShardFixture.SOURCE_ID;
import static io.varve.engine.shard.ShardFixture.issueIn;
import static io.varve.engine.shard.ShardFixture.receiveIn;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupReport;
import io.varve.engine.backup.ClusterRestore;
import io.varve.engine.backup.DatabaseRestore;
import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ObjectStore;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.testkit.ProcessEnvironment;
import io.varve.testkit.Testbed;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The destination has no clock, as a directory has none, and this host's clock is wrong. */
class BackupClockTest extends BackupTestBase {
    private static final Duration SKEW = Duration.ofHours(1);

    private final ObjectStore destination = new MemoryObjectStore();

    @Test
    void backupTimeIsNotAfterTheTimeOfTheSource() {
        BackupReport report = fixture.environment.await(Backup.createBackup(
                new SkewedStore(fixture.connectStore(), SKEW.negated()),
                destination,
                "",
                fixture.environment,
                newProgress()));

        assertThat(report.backupTime()).isBeforeOrEqualTo(getHostTime().minus(SKEW));
    }

    /** The source commits until the restore has ended, so its last ids are later than every write of the restore. */
    @ParameterizedTest
    @ValueSource(longs = {-525_600, -60, -8, 0, 60, 525_600})
    void outcomesOfARestoredClusterDependOnNoClock(long offsetMinutes) {
        createBackup("");
        fixture.environment.runFor(Duration.ofMinutes(10));
        Testbed target = ClusterBackupTest.newTestbed(fixture);
        CompletableFuture<BackupReport> restore = ClusterRestore.restoreCluster(
                backupTestbed.connectStore("restore"),
                target.connectStore("restore"),
                startHost(offsetMinutes),
                newProgress());
        List<Request.Builder> lostCommits = new ArrayList<>();
        do {
            lostCommits.add(commitInSource());
        } while (!restore.isDone());
        restore.join();
        lostCommits.add(commitInSource());

        ShardFixture restored = ClusterBackupTest.openCopy(fixture, target);
        assertOutcomes(restored.startLeader(), lostCommits, restored.newCommit("new"));
    }

    @ParameterizedTest
    @ValueSource(longs = {-525_600, -60, 60, 525_600})
    void outcomesOfARestoredDatabaseDependOnNoClock(long offsetMinutes) {
        createBackup(DATABASE);
        Request.Builder lost = commitInSource();

        fixture.environment.await(DatabaseRestore.restoreDatabase(
                backupTestbed.connectStore("restore"),
                DATABASE,
                new DatabaseRestore.Destination(RESTORED_ID, "copy", newPageSender(Integer.MAX_VALUE)),
                startHost(offsetMinutes),
                newProgress()));

        assertOutcomes(
                leader,
                List.of(lost.setDatabase("copy")),
                fixture.newCommit("new").setDatabase("copy"));
    }

    private Request.Builder commitInSource() {
        Request.Builder commit = issueIn(SOURCE_ID, fixture.newCommit("lost"));
        assertThat(leader.execute(receiveIn(SOURCE_ID, commit)).hasReceipt()).isTrue();
        return commit;
    }

    /** No lost commit runs again or is denied, also by its bare UUID, and {@code newCommit} runs at once. */
    private static void assertOutcomes(TestNode node, List<Request.Builder> lostCommits, Request.Builder newCommit) {
        for (Request.Builder lost : lostCommits) {
            Request.Builder resolve = lost.clone().setResolve(Resolve.getDefaultInstance());
            for (Request.Builder request : List.of(lost, resolve, issueIn("", resolve.clone()))) {
                assertThat(node.execute(receiveIn(RESTORED_ID, request))
                                .getFailure()
                                .getCode())
                        .isEqualTo(FailureCode.LEDGER_EXPIRED);
            }
        }
        assertThat(node.execute(receiveIn(RESTORED_ID, issueIn(RESTORED_ID, newCommit)))
                        .getReceipt()
                        .getVersion())
                .isEqualTo(1);
    }

    private ProcessEnvironment startHost(long offsetMinutes) {
        ProcessEnvironment host = backupTestbed.startProcess("host").getEnvironment();
        host.setWallOffsetMillis(Duration.ofMinutes(offsetMinutes).toMillis());
        return host;
    }

    private Instant getHostTime() {
        return Instant.ofEpochMilli(fixture.environment.currentTimeMillis());
    }

    private final class SkewedStore extends ForwardingObjectStore implements FingerprintedStore {
        private final Duration skew;

        SkewedStore(ObjectStore store, Duration skew) {
            super(store);
            this.skew = skew;
        }

        @Override
        public CompletableFuture<String> readFingerprint(String key) {
            return CompletableFuture.completedFuture("");
        }

        @Override
        public CompletableFuture<Optional<Instant>> readServerTime(String key) {
            return CompletableFuture.completedFuture(Optional.of(getHostTime().plus(skew)));
        }
    }
}
