package io.varve.engine.shard;

import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.DeleteTag;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Restore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R19 for a database that is restored from a backup. The backup has version 1 and a tag of it. */
class RestoredRemovalTest extends BackupTestBase {
    private static final String TAG = "nightly";

    @BeforeEach
    void createBackup() {
        leader.execute(fixture.newCommit("a"));
        leader.execute(fixture.newRequest()
                .setCreateTag(CreateTag.newBuilder().setName(TAG).setVersion(1)));
        createBackup(DATABASE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy", DATABASE})
    void removalThatWaitsForLeaderAppliesAfterRestore(String name) {
        forceDrop();
        restoreDatabase(name, Integer.MAX_VALUE);
        List<Request.Builder> removals = beginRemovals(name);
        leader.connection.holdRequests("put .*");
        fixture.environment.runFor(Duration.ofSeconds(30));
        ShardFixture.TestNode successor = fixture.startLeader();

        assertThat(removals).allMatch(removal -> successor.execute(removal).hasReceipt());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stalledRemovalSparesRestoredDatabase(boolean hasLostVersion) {
        if (hasLostVersion) {
            leader.execute(fixture.newCommit("lost"));
        }
        List<Request.Builder> removals = beginRemovals(DATABASE);
        forceDrop();
        restoreDatabase(DATABASE, Integer.MAX_VALUE);

        removals.forEach(removal -> assertRefusal(removal, FailureCode.VERSION_CONFLICT));
    }

    @Test
    void stalledDropSparesUnfinishedRestore() {
        Request.Builder drop = beginDrop(DATABASE);
        forceDrop();
        beginRestore(DATABASE);

        assertRefusal(drop, FailureCode.DATABASE_NOT_FOUND);
        restoreDatabase(DATABASE, Integer.MAX_VALUE);
        assertThat(leader.readTable(2)).containsExactly("a");
    }

    @Test
    void stalledDropOfUnfinishedRestoreSparesItsSuccessors() {
        forceDrop();
        beginRestore(DATABASE);
        Request.Builder firstDrop = beginDrop(DATABASE);
        forceDrop();
        beginRestore(DATABASE);
        Request.Builder secondDrop = beginDrop(DATABASE);

        assertRefusal(firstDrop, FailureCode.VERSION_CONFLICT);
        restoreDatabase(DATABASE, Integer.MAX_VALUE);
        assertRefusal(secondDrop, FailureCode.VERSION_CONFLICT);
    }

    @Test
    void restoreOfEarlierVersionRefusesNoRemoval() {
        forceDrop();
        restoreDatabase(DATABASE, Integer.MAX_VALUE);
        List<Request.Builder> removals = beginRemovals(DATABASE);
        assertThat(leader.execute(fixture.newRequest()
                                .setRestore(Restore.newBuilder().setVersion(1)))
                        .hasReceipt())
                .isTrue();

        assertThat(removals).allMatch(removal -> leader.execute(removal).hasReceipt());
    }

    private void beginRestore(String name) {
        assertThatThrownBy(() -> restoreDatabase(name, 1)).hasMessageContaining("The restore was killed");
    }

    private void forceDrop() {
        assertThat(leader.execute(beginDrop(DATABASE)).hasReceipt()).isTrue();
        fixture.environment.runFor(Duration.ofMinutes(1));
    }

    private List<Request.Builder> beginRemovals(String name) {
        return List.of(
                leader.observeTarget(fixture.newRequest()
                        .setDatabase(name)
                        .setDeleteTag(DeleteTag.newBuilder().setName(TAG))),
                leader.observeTarget(fixture.newRequest()
                        .setDatabase(name)
                        .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1))),
                beginDrop(name));
    }

    private Request.Builder beginDrop(String name) {
        return leader.observeTarget(fixture.newRequest()
                .setDatabase(name)
                .setDropDatabase(DropDatabase.newBuilder().setForce(true)));
    }

    private void assertRefusal(Request.Builder request, FailureCode code) {
        assertThat(leader.execute(request).getFailure().getCode()).isEqualTo(code);
    }
}
