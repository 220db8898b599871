package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Erasure;
import io.varve.client.ExpiryRule;
import io.varve.testkit.SimulatedProcess;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Expiry by age (R15) and erasure (R16), through the client. */
final class RetentionScenarioTest extends ScenarioTestBase {
    @Test
    void versionsCommittedUnderSlowClockDoNotExpireByAge() {
        SimulatedProcess leader = findLeader();
        setNodeClockOffsets(Duration.ofDays(-31));
        leader.kill();
        runSeconds(7);
        await(newCommit(database, "a").commitAsync());
        setNodeClockOffsets(Duration.ZERO);
        ExpiryRule rule = ExpiryRule.olderThan(Duration.ofSeconds(3));

        assertThat(await(database.expireVersionsAsync(rule))).isZero();
        runSeconds(4);
        assertThat(await(database.expireVersionsAsync(rule))).isEqualTo(1);
    }

    @Test
    void completeErasureLeavesNoExpiredMessage() {
        await(newCommit(database, "a").message("secret").commitAsync());
        runSeconds(1);
        await(newCommit(database, "b").commitAsync());
        await(database.expireVersionsAsync(ExpiryRule.keepVersions(1)));
        Erasure erasure = await(database.getErasureAsync());
        assertThat(listKeys("")).anyMatch(key -> containsText(key, "secret"));
        findLeader().kill();

        awaitErasure(erasure);

        assertThat(listKeys("")).noneMatch(key -> containsText(key, "secret"));
        assertThat(readTable()).containsExactly("a", "b");
    }

    @Test
    void offsetSurvivesExpiryOfTheVersionThatSetIt() {
        await(newCommit(database, "a").advanceOffset("topic/0", 0, 5).commitAsync());
        await(newCommit(database, "b").commitAsync());
        await(database.expireVersionsAsync(ExpiryRule.keepVersions(1)));

        awaitErasure(await(database.getErasureAsync()));

        assertThat(await(await(database.getSnapshotAsync()).getOffsetAsync("topic/0")))
                .isEqualTo(5);
    }

    private void awaitErasure(Erasure erasure) {
        for (int second = 0; !await(erasure.isCompleteAsync()); second++) {
            assertThat(second).isLessThan(60);
            runSeconds(1);
        }
    }

    private void setNodeClockOffsets(Duration offset) {
        cluster.getNodes().forEach(node -> node.getEnvironment().setWallOffsetMillis(offset.toMillis()));
    }
}
