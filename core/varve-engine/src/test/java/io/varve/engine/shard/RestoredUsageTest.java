package io.varve.engine.shard;

import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.GetUsage;
import io.varve.protocol.v1.UsageDescriptor;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each commit and each read is counted for one database, whatever is restored. */
class RestoredUsageTest extends BackupTestBase {
    @BeforeEach
    void backUpUsedDatabase() {
        leader.execute(fixture.newCommit("one"));
        leader.execute(fixture.newCommit("two"));
        readBlock();
        createBackup(DATABASE);
    }

    @Test
    void copyCountsOnlyItsOwnActivity() {
        restoreDatabase("copy", Integer.MAX_VALUE);

        UsageDescriptor usage = getUsage("copy");
        assertThat(usage.getStoredBytes())
                .isPositive()
                .isEqualTo(leader.getUsage().getStoredBytes());
        assertThat(usage.getReadCount()).isZero();
        assertThat(usage.getCommitCount()).isZero();

        leader.execute(fixture.newRequest().setDatabase("copy").setCommit(Commit.getDefaultInstance()));
        assertThat(getUsage("copy").getCommitCount()).isEqualTo(1);
    }

    @Test
    void restoreUnderOwnNameLowersNoCounter() {
        leader.execute(fixture.newCommit("three"));
        readBlock();

        dropDatabase(DATABASE);
        restoreDatabase(DATABASE, Integer.MAX_VALUE);

        assertThat(leader.getUsage().getReadCount()).isEqualTo(2);
        assertThat(leader.getUsage().getCommitCount()).isEqualTo(4);
    }

    /** Waits until the leader has saved the count. */
    private void readBlock() {
        leader.locateFirstBlock();
        fixture.environment.runFor(Duration.ofSeconds(61));
    }

    private UsageDescriptor getUsage(String name) {
        return leader.execute(fixture.newRequest().setDatabase(name).setGetUsage(GetUsage.getDefaultInstance()))
                .getDatabasePage()
                .getDatabases(0)
                .getUsage();
    }
}
