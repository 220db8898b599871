package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SetPolicy;
import io.varve.storage.WriteResult;
import io.varve.testkit.ProcessEnvironment;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class WrongClockTest {
    private static final Duration AGE = Duration.ofDays(30);

    private enum Clock {
        CLIENT,
        NODE,
        STORE
    }

    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private final VirtualEnvironment environment = fixture.environment;
    private final ProcessEnvironment nodeEnvironment = new ProcessEnvironment(environment, Runnable::run);
    private final Map<Clock, Duration> errors = new EnumMap<>(Clock.class);
    private ShardFixture.TestNode leader;

    static Stream<Arguments> getFaults() {
        return Stream.of(Clock.values())
                .flatMap(clock -> Stream.of(Duration.ofDays(31), Duration.ofHours(1))
                        .flatMap(error -> Stream.of(Arguments.of(clock, error), Arguments.of(clock, error.negated()))));
    }

    @ParameterizedTest
    @MethodSource("getFaults")
    void refusesExpiryByAgeWhileClockIsWrong(Clock clock, Duration error) {
        startLeader(true);
        createDatabase();
        commitAndVerifyTime();
        setError(clock, error);
        startLeader(true);

        assertThat(expireOlderThan(AGE).getFailure().getCode()).isEqualTo(FailureCode.CLOCK_SKEW);
        assertThat(leader.execute(newRequest()
                                .setGetSnapshot(GetSnapshot.newBuilder().setVersion(0)))
                        .hasSnapshot())
                .isTrue();
    }

    @ParameterizedTest
    @MethodSource("getFaults")
    void recordsTrueTimeIfClockIsWrongFromStart(Clock clock, Duration error) {
        setError(clock, error);
        startLeader(true);
        createDatabase();
        commitAndVerifyTime();
        commitAndVerifyTime();
        setError(clock, Duration.ZERO);
        startLeader(true);
        commitAndVerifyTime();

        assertThat(expireAndGetHorizon(Duration.ofMinutes(1))).isZero();
        environment.runFor(Duration.ofMinutes(1));
        commitAndVerifyTime();
        assertThat(expireAndGetHorizon(Duration.ofMinutes(1))).isEqualTo(3);
    }

    @ParameterizedTest
    @MethodSource("getFaults")
    void recordsTrueTimeAcrossJumpAndCorrection(Clock clock, Duration error) {
        for (boolean hasStoreClock : new boolean[] {true, false}) {
            startLeader(hasStoreClock);
            createDatabase();
            commitAndVerifyTime();
            setError(clock, error);
            commitAndVerifyTime();
            commitAndVerifyTime();
            setError(clock, Duration.ZERO);
            commitAndVerifyTime();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void compactionByTheNodeConfirmsNoClock(int errorHours) {
        setError(Clock.NODE, Duration.ofHours(errorHours));
        startLeader(true);
        createDatabase();
        commitAndVerifyTime();
        environment.runFor(Duration.ofHours(2));

        Request.Builder compaction = newCommit().setClientTimeMs(readClock(Clock.NODE));
        compaction
                .getCommitBuilder()
                .getChangesBuilder(0)
                .setRowsUnchanged(true)
                .addRemovedBlockIds(1);

        assertThat(leader.execute(compaction).getReceipt().getCommitTimeMs())
                .isBetween(environment.currentTimeMillis() - 2000, environment.currentTimeMillis());
    }

    @Test
    void lateClockThatNodeAndClientShareHidesNoEarlierVersion() {
        startLeader(true);
        createDatabase();
        commitAndVerifyTime();
        long earlierMillis = environment.currentTimeMillis();

        setError(Clock.NODE, Duration.ofHours(-1));
        setError(Clock.CLIENT, Duration.ofHours(-1));
        startLeader(true);
        commitAndVerifyTime();
        commitAndVerifyTime();

        assertThat(findVersionAsOf(earlierMillis)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void uptimeOutvotesWrongClockOfRestartedLeaderIfStoreHasNoClock(int errorHours) {
        nodeEnvironment.setHostUptime(1, Duration.ZERO);
        startLeader(false);
        createDatabase();
        commitAndVerifyTime();
        environment.await(leader.shard.stepDown());
        environment.runFor(Duration.ofHours(2));

        setError(Clock.NODE, Duration.ofHours(errorHours));
        startLeader(false);
        commitAndVerifyTime();
        commitAndVerifyTime();
    }

    @Test
    void previousCommitOutvotesLateLeaderIfStoreHasNoClock() {
        startLeader(false);
        createDatabase();
        commitAndVerifyTime();

        setError(Clock.NODE, Duration.ofHours(-1));
        startLeader(false);
        commitAndVerifyTime();
        commitAndVerifyTime();
    }

    @Test
    @ExpectedToFail(
            value = "Only the leader and the client have a clock, so neither outvotes the other",
            withExceptions = AssertionError.class)
    void recordsTrueTimeIfFirstLeaderIsAheadAndStoreHasNoClock() {
        setError(Clock.NODE, Duration.ofHours(1));
        startLeader(false);
        createDatabase();
        commitAndVerifyTime();
    }

    @Test
    void ignoresJumpOfClockThatNodeAndClientShare() {
        startLeader(true);
        createDatabase();
        setError(Clock.NODE, Duration.ofHours(1));
        setError(Clock.CLIENT, Duration.ofHours(1));
        commitAndVerifyTime();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsVersionsThatOneClockShowsToBeRecent(boolean hasStoreClock) {
        setError(Clock.NODE, Duration.ofDays(-31));
        setError(Clock.CLIENT, Duration.ofDays(hasStoreClock ? -31 : 0));
        startLeader(hasStoreClock);
        createDatabase();
        assertThat(leader.execute(newCommit()).getReceipt().getCommitTimeMs())
                .isLessThan(environment.currentTimeMillis() - AGE.toMillis());
        correctClocks();

        assertThat(expireAndGetHorizon(AGE)).isZero();
    }

    @Test
    void doesNotCarryFutureCommitTimeForward() {
        startLeader(true);
        createDatabase();
        commitAndVerifyTime();
        long earlierMillis = environment.currentTimeMillis();
        setError(Clock.NODE, Duration.ofHours(1));
        startLeader(false);
        for (int index = 0; index < 50; index++) {
            assertThat(leader.execute(newCommit()).getReceipt().getCommitTimeMs())
                    .isGreaterThan(environment.currentTimeMillis());
        }
        correctClocks();
        leader.execute(newCommit());
        assertThat(findVersionAsOf(environment.currentTimeMillis())).isEqualTo(52);
        commitAndVerifyTime();

        assertThat(findVersionAsOf(earlierMillis)).isEqualTo(1);
        assertThat(findVersionAsOf(earlierMillis + Duration.ofHours(2).toMillis()))
                .isEqualTo(53);
    }

    @ParameterizedTest
    @EnumSource(names = {"NODE", "STORE"})
    void keepsLedgerWhileClockIsAhead(Clock clock) {
        setError(clock, Duration.ofDays(31));
        startLeader(true);
        createDatabase();
        Request.Builder commit = newCommit();
        leader.execute(commit);
        environment.runFor(Duration.ofMinutes(15));

        assertThat(leader.execute(commit).getReplayed()).isTrue();
    }

    @Test
    void policyWaitsForShardClockIfStoreHasNoClock() {
        startLeader(false);
        createDatabase();
        leader.execute(newRequest()
                .setSetPolicy(SetPolicy.newBuilder()
                        .setSettings(PolicySettings.newBuilder()
                                .setRetentionMs(Duration.ofHours(1).toMillis()))));
        commitAndVerifyTime();
        Request.Builder read =
                newRequest().setGetSnapshot(GetSnapshot.newBuilder().setVersion(0));
        setError(Clock.NODE, Duration.ofHours(2));
        setError(Clock.CLIENT, Duration.ofHours(2));

        startLeader(false);
        leader.execute(newCommit());
        environment.runFor(Duration.ofMinutes(50));
        assertThat(leader.execute(read).hasSnapshot()).isTrue();

        // The idle time of the previous leader counts.
        startLeader(false);
        environment.runFor(Duration.ofMinutes(25));
        assertThat(leader.execute(read).hasSnapshot()).isFalse();
    }

    @Test
    void policyCountsDowntimeIfStoreHasNoClock() {
        nodeEnvironment.setHostUptime(1, Duration.ZERO);
        startLeader(false);
        createDatabase();
        leader.execute(newRequest()
                .setSetPolicy(SetPolicy.newBuilder()
                        .setSettings(PolicySettings.newBuilder()
                                .setRetentionMs(Duration.ofHours(1).toMillis()))));
        commitAndVerifyTime();
        environment.await(leader.shard.stepDown());
        environment.runFor(Duration.ofHours(2));

        startLeader(false);
        environment.runFor(Duration.ofMinutes(15));

        assertThat(leader.execute(newRequest()
                                .setGetSnapshot(GetSnapshot.newBuilder().setVersion(0)))
                        .hasSnapshot())
                .isFalse();
    }

    private void startLeader(boolean hasStoreClock) {
        if (leader != null) {
            environment.await(leader.shard.stepDown());
        }
        leader = fixture.startNode(nodeEnvironment);
        leader.connection.mapWriteReplies(reply -> hasStoreClock && reply instanceof WriteResult.Applied applied
                ? new WriteResult.Applied(applied.token(), OptionalLong.of(readClock(Clock.STORE) / 1000 * 1000))
                : reply);
        environment.await(leader.startTakeover());
    }

    private void setError(Clock clock, Duration error) {
        errors.put(clock, error);
        nodeEnvironment.setWallOffsetMillis(readClock(Clock.NODE) - environment.currentTimeMillis());
    }

    private void correctClocks() {
        Stream.of(Clock.values()).forEach(clock -> setError(clock, Duration.ZERO));
    }

    private long readClock(Clock clock) {
        return environment.currentTimeMillis()
                + errors.getOrDefault(clock, Duration.ZERO).toMillis();
    }

    private Request.Builder newRequest() {
        return fixture.newRequest()
                .setRequestId(RequestId.generate(readClock(Clock.CLIENT), environment.getRandom())
                        .toString());
    }

    private Request.Builder newCommit() {
        return newRequest().setCommit(fixture.newCommit("block").getCommit());
    }

    private void createDatabase() {
        leader.execute(newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
    }

    private void commitAndVerifyTime() {
        environment.runFor(Duration.ofSeconds(5));
        long startMillis = environment.currentTimeMillis();
        long version = leader.execute(newCommit()).getReceipt().getVersion();
        assertThat(findVersionAsOf(environment.currentTimeMillis())).isEqualTo(version);
        assertThat(findVersionAsOf(startMillis - 2000)).isEqualTo(version - 1);
    }

    private long findVersionAsOf(long timeMillis) {
        Response response = leader.execute(
                newRequest().setGetSnapshot(GetSnapshot.newBuilder().setAsOfTimeMs(timeMillis)));
        assertThat(response.hasSnapshot()).as("%s", response).isTrue();
        return response.getSnapshot().getVersion();
    }

    private Response expireOlderThan(Duration age) {
        return leader.execute(newRequest()
                .setClientTimeMs(readClock(Clock.CLIENT))
                .setExpireVersions(ExpireVersions.newBuilder().setMinAgeMs(age.toMillis())));
    }

    private long expireAndGetHorizon(Duration age) {
        Response response = expireOlderThan(age);
        assertThat(response.hasReceipt()).as("%s", response).isTrue();
        return response.getReceipt().getVersion();
    }
}
