package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.SetPolicy;
import io.varve.storage.WriteResult;
import io.varve.testkit.ProcessEnvironment;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R15 on a store without a clock: the time without a leader counts as far as the host's uptime and its time of day both show it. */
class DowntimeTest extends BackupTestBase {
    private static final Duration RETENTION = Duration.ofMinutes(20);
    private static final Duration CLOCK_ERROR = Duration.ofDays(1);
    private static final long FIRST_BOOT_ID = 1;
    private static final long SECOND_BOOT_ID = 2;

    private final ProcessEnvironment host = new ProcessEnvironment(fixture.environment, Runnable::run);
    private String database = ShardFixture.DATABASE;
    private TestNode node = leader;

    DowntimeTest() {
        host.setHostUptime(FIRST_BOOT_ID, Duration.ZERO);
        restartAfter(Duration.ZERO);
        setRetention();
    }

    @Test
    void downtimeCountsOnceWhileTheClockIsAhead() {
        commitVersion();
        host.setWallOffsetMillis(CLOCK_ERROR.toMillis());
        for (int restart = 0; restart < 3; restart++) {
            restartAfter(Duration.ofMinutes(4));
        }

        assertExpiresAfter(0, Duration.ofMinutes(8));
    }

    @Test
    void downtimeBeforeACommitDoesNotAgeIt() {
        commitVersion();
        restartAfter(RETENTION.multipliedBy(2));
        commitVersion();
        host.setWallOffsetMillis(CLOCK_ERROR.toMillis());
        restartAfter(Duration.ZERO);

        assertExpiresAfter(1, RETENTION);
    }

    @Test
    void downtimeOfEachBootCounts() {
        commitVersion();
        restartAfter(Duration.ofMinutes(6));
        fixture.environment.runFor(Duration.ofSeconds(30));
        host.setHostUptime(SECOND_BOOT_ID, Duration.ZERO);
        restartAfter(Duration.ZERO);
        fixture.environment.runFor(Duration.ofSeconds(30));
        restartAfter(Duration.ofMinutes(6));

        assertExpiresAfter(0, Duration.ofMinutes(7));
    }

    @Test
    void uptimeOfAnotherHostDoesNotCount() {
        commitVersion();
        host.setHostUptime(SECOND_BOOT_ID, CLOCK_ERROR);
        host.setWallOffsetMillis(CLOCK_ERROR.toMillis());
        restartAfter(Duration.ZERO);

        assertExpiresAfter(0, RETENTION);
    }

    @Test
    void downtimeDoesNotAgeACommitOnAHostWithoutUptime() {
        commitVersion();
        fixture.environment.await(node.shard.stepDown());
        fixture.environment.runFor(RETENTION);
        startLeader(new ProcessEnvironment(fixture.environment, Runnable::run));
        commitVersion();
        host.setWallOffsetMillis(CLOCK_ERROR.toMillis());
        restartAfter(Duration.ZERO);

        assertExpiresAfter(1, RETENTION);
    }

    @Test
    void stallBeforeACrashDoesNotAgeTheStalledCommit() {
        commitVersion();
        fixture.environment.runFor(Duration.ofSeconds(2));
        node.connection.holdRequests("put log/.*");
        node.shard.executeAsLeader(fixture.newCommit("stalled").build());
        fixture.environment.runFor(Duration.ofMillis(100));
        host.pause();
        fixture.environment.runFor(RETENTION);
        node.connection.releaseRequests();
        fixture.environment.runFor(Duration.ofSeconds(1));
        ProcessEnvironment successor = new ProcessEnvironment(fixture.environment, Runnable::run);
        successor.setHostUptime(
                FIRST_BOOT_ID,
                Duration.ofMillis(host.readHostUptime().orElseThrow().millis()));
        startLeader(successor);
        assertThat(isRetained(2)).isTrue();
        fixture.environment.runFor(Duration.ofSeconds(30));
        fixture.environment.await(node.shard.stepDown());
        fixture.environment.runFor(Duration.ofMinutes(10));
        successor.setWallOffsetMillis(CLOCK_ERROR.toMillis());
        startLeader(successor);

        assertExpiresAfter(1, RETENTION.minusMinutes(10).minusSeconds(30));
    }

    /** A cloned machine can have another uptime under the same boot id. */
    @Test
    void clocksThatJumpAtDifferentTimesExpireNothing() {
        commitVersion();
        host.setHostUptime(FIRST_BOOT_ID, CLOCK_ERROR);
        restartAfter(Duration.ZERO);
        fixture.environment.runFor(Duration.ofMinutes(1));
        host.setWallOffsetMillis(CLOCK_ERROR.toMillis());
        restartAfter(Duration.ZERO);

        assertExpiresAfter(0, RETENTION.minusMinutes(1));
    }

    @Test
    void downtimeCountsForRestoredVersions() {
        commitVersion();
        restartAfter(RETENTION.dividedBy(2));
        fixture.environment.runFor(Duration.ofSeconds(30));
        fixture.environment.await(node.shard.stepDown());
        node = leader;
        fixture.environment.await(node.startTakeover());
        createBackup(ShardFixture.DATABASE);
        restoreDatabase("copy", Integer.MAX_VALUE);
        restartAfter(Duration.ZERO);
        database = "copy";
        setRetention();
        fixture.environment.runFor(Duration.ofSeconds(30));
        host.setWallOffsetMillis(CLOCK_ERROR.toMillis());
        restartAfter(Duration.ofMinutes(10));

        assertExpiresAfter(0, RETENTION.minusMinutes(10).minusSeconds(30));
    }

    /** A host that was off cannot be told from one whose clock is ahead after its boot. */
    @Test
    void downtimeAcrossABootOnlyDelaysTheExpiry() {
        commitVersion();
        host.setHostUptime(SECOND_BOOT_ID, Duration.ofMinutes(-10));
        restartAfter(Duration.ofMinutes(10));

        assertExpiryIsAtMostDelayedBy(Duration.ofMinutes(10));
    }

    @Test
    @ExpectedToFail(
            value = "Only the uptime of one boot confirms the time of day",
            withExceptions = AssertionError.class)
    void downtimeAcrossABootCounts() {
        commitVersion();
        host.setHostUptime(SECOND_BOOT_ID, Duration.ofMinutes(-10));
        restartAfter(Duration.ofMinutes(10));

        assertExpiresAfter(0, RETENTION.minusMinutes(10));
    }

    @Test
    @ExpectedToFail(
            value = "The shard's measured time omits a pause of its leader",
            withExceptions = AssertionError.class)
    void pauseOfTheLeaderCounts() {
        commitVersion();
        host.pause();
        fixture.environment.runFor(Duration.ofMinutes(10));
        host.resume();

        assertExpiresAfter(0, RETENTION.minusMinutes(10));
    }

    /** A commit can wait for its write during a pause or a stall, so neither makes a version older. */
    @Test
    void pauseOfTheLeaderOnlyDelaysTheExpiry() {
        commitVersion();
        host.pause();
        fixture.environment.runFor(Duration.ofMinutes(10));
        host.resume();

        assertExpiryIsAtMostDelayedBy(Duration.ofMinutes(10));
    }

    @Test
    void stallOfTheLogOnlyDelaysTheExpiry() {
        commitVersion();
        node.connection.holdRequests("put log/.*");
        node.shard.executeAsLeader(fixture.newCommit("stalled").build());
        fixture.environment.runFor(Duration.ofMinutes(10));
        node.connection.releaseRequests();

        assertExpiryIsAtMostDelayedBy(Duration.ofMinutes(10));
    }

    /** A process has no uptime under lxcfs, as {@code HostUptimeTest} shows, or outside Linux. */
    @Test
    void downtimeOnAHostWithoutUptimeOnlyDelaysTheExpiry() {
        ProcessEnvironment container = new ProcessEnvironment(fixture.environment, Runnable::run);
        fixture.environment.await(node.shard.stepDown());
        startLeader(container);
        commitVersion();
        fixture.environment.await(node.shard.stepDown());
        fixture.environment.runFor(Duration.ofMinutes(10));
        startLeader(container);

        assertExpiryIsAtMostDelayedBy(Duration.ofMinutes(10));
    }

    /** A retention is a minimum age. Version 0 was replaced {@code downtime} ago. */
    private void assertExpiryIsAtMostDelayedBy(Duration downtime) {
        assertExpiresBetween(0, RETENTION.minus(downtime), RETENTION);
    }

    private void assertExpiresAfter(long version, Duration delay) {
        assertExpiresBetween(version, delay, delay);
    }

    /** A database is due once in each tenth of its retention. */
    private void assertExpiresBetween(long version, Duration minDelay, Duration maxDelay) {
        fixture.environment.runFor(minDelay.minusSeconds(5));
        assertThat(isRetained(version)).as("before the end of the retention").isTrue();
        fixture.environment.runFor(
                maxDelay.minus(minDelay).plus(RETENTION.dividedBy(10)).plusMinutes(1));
        assertThat(isRetained(version)).as("after the end of the retention").isFalse();
    }

    private boolean isRetained(long version) {
        return node.execute(fixture.newRequest()
                        .setDatabase(database)
                        .setGetSnapshot(GetSnapshot.newBuilder().setVersion(version)))
                .hasSnapshot();
    }

    private void commitVersion() {
        assertThat(node.execute(fixture.newCommit("block")).hasReceipt()).isTrue();
    }

    private void setRetention() {
        node.execute(fixture.newRequest()
                .setDatabase(database)
                .setSetPolicy(SetPolicy.newBuilder()
                        .setSettings(PolicySettings.newBuilder().setRetentionMs(RETENTION.toMillis()))));
    }

    private void restartAfter(Duration downtime) {
        fixture.environment.await(node.shard.stepDown());
        fixture.environment.runFor(downtime);
        startLeader(host);
    }

    private void startLeader(ProcessEnvironment environment) {
        node = fixture.startNode(environment);
        node.connection.mapWriteReplies(reply -> reply instanceof WriteResult.Applied applied
                ? new WriteResult.Applied(applied.token(), OptionalLong.empty())
                : reply);
        fixture.environment.await(node.startTakeover());
    }
}
