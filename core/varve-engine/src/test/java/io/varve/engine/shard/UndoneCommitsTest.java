package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.varve.engine.catalog.UndoneCommits;
import io.varve.engine.format.TableHead;
import io.varve.engine.index.Family;
import io.varve.engine.index.Index;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.engine.state.Keys;
import io.varve.protocol.BranchNames;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.CreateBranch;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.GetOutcome;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Restore;
import io.varve.protocol.v1.TableRestore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UndoneCommitsTest {
    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private final TestNode leader = fixture.startLeaderWithDatabase();

    @Test
    void reportsDroppedTableAfterItsVersionsExpired() {
        Request.Builder keyed = fixture.newCommit("one").setIdempotencyKey("job");
        Request.Builder unkeyed = fixture.newCommit("two");
        Request.Builder kept = fixture.newCommit("three");
        kept.getCommitBuilder().getChangesBuilder(0).setTable("kept");
        Request.Builder drop = fixture.newCommit();
        drop.getCommitBuilder().getChangesBuilder(0).setDrop(true);
        leader.execute(keyed);
        leader.execute(unkeyed);
        leader.execute(kept);
        leader.execute(drop);

        expireVersions();

        assertThat(isUndone(keyed.clearRequestId())).isTrue();
        assertThat(isUndone(unkeyed)).isTrue();
        assertThat(isUndone(kept)).isFalse();
    }

    @Test
    void reportsRevertedRestoreAfterItsVersionExpired() {
        leader.execute(fixture.newCommit("one"));
        leader.execute(fixture.newCommit("two"));
        Request.Builder restore =
                fixture.newRequest().setRestore(Restore.newBuilder().setVersion(1));
        leader.execute(restore);
        leader.execute(fixture.newRequest().setRestore(Restore.newBuilder().setVersion(2)));

        expireVersions();

        assertThat(isUndone(restore)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void truncationUndoesRemovalFromItsTable(boolean truncates) {
        leader.execute(fixture.newCommit("one"));
        Request.Builder move = fixture.newCommit("one");
        move.getCommitBuilder().getChangesBuilder(0).setTable("archive");
        move.getCommitBuilder()
                .addChangesBuilder()
                .setTable(ShardFixture.TABLE)
                .setTruncate(truncates)
                .addAllRemovedBlockIds(truncates ? List.of() : List.of(1L));
        leader.execute(move);
        Request.Builder metadataChange = fixture.newCommit();
        metadataChange.getCommitBuilder().getChangesBuilder(0).setMetadata(ByteString.copyFromUtf8("schema"));
        leader.execute(metadataChange);
        assertThat(isUndone(move)).isFalse();

        Request.Builder truncation = fixture.newCommit();
        truncation.getCommitBuilder().getChangesBuilder(0).setTruncate(true);
        long version = leader.execute(truncation).getReceipt().getVersion();
        leader.execute(fixture.newRequest().setRestore(Restore.newBuilder().setVersion(version - 1)));
        assertThat(isUndone(move)).isFalse();
        leader.execute(fixture.newRequest().setRestore(Restore.newBuilder().setVersion(version)));
        expireVersions();
        assertThat(isUndone(move)).isTrue();
    }

    @Test
    void tableRestoreUndoesRestoreOfDatabase() {
        leader.execute(fixture.newCommit("one"));
        leader.execute(fixture.newCommit("two"));
        Request.Builder restore =
                fixture.newRequest().setRestore(Restore.newBuilder().setVersion(1));
        leader.execute(restore);
        leader.execute(fixture.newCommit("three"));

        restoreTable(TableRestore.newBuilder().setVersion(3));
        assertThat(isUndone(restore)).isFalse();
        restoreTable(TableRestore.newBuilder().setVersion(2));
        assertThat(isUndone(restore)).isTrue();
        restoreTable(TableRestore.newBuilder().setVersion(4));
        assertThat(isUndone(restore)).isFalse();
    }

    @Test
    void tableRestoreUndoesCommitsOfTheOffsetsThatItRestores() {
        leader.execute(fixture.newCommit("one"));
        Request.Builder restored = advanceOffset("restored");
        Request.Builder kept = advanceOffset("kept");

        restoreTable(TableRestore.newBuilder()
                .setVersion(1)
                .addRestoredOffsets("restored")
                .addKeptOffsets("kept"));
        Request.Builder later = advanceOffset("restored");
        expireVersions();

        assertThat(isUndone(restored)).isTrue();
        assertThat(isUndone(kept)).isFalse();
        assertThat(isUndone(later)).isFalse();
    }

    /** Release 0.2.0 recorded no tables with a key, so they come from the parent's manifest. */
    @Test
    void reportsInheritedCommitWithoutRecordedTables() {
        CommitReceipt receipt = leader.execute(fixture.newCommit("one")).getReceipt();
        Request.Builder drop = fixture.newCommit();
        drop.getCommitBuilder().getChangesBuilder(0).setDrop(true);
        leader.execute(drop);
        Request.Builder request = fixture.newRequest().setDatabase(BranchNames.joinName(ShardFixture.DATABASE, "fix"));
        leader.execute(request.setCreateBranch(CreateBranch.getDefaultInstance()));
        fixture.environment.runFor(Duration.ofMinutes(1));

        Request lookup = request.setGetOutcome(GetOutcome.getDefaultInstance()).build();
        boolean isUndone = fixture.environment.await(fixture.openIndex(fixture.readRoot())
                .read(view -> UndoneCommits.isUndone(view, lookup, receipt, null, /* isInherited= */ true)));
        assertThat(isUndone).isTrue();
    }

    @Test
    void reportsRecreationWithoutCreatedVersion() throws InvalidProtocolBufferException {
        Request.Builder creation = fixture.newCommit();
        CommitReceipt receipt = leader.execute(creation).getReceipt();
        Request.Builder drop = fixture.newCommit();
        drop.getCommitBuilder().getChangesBuilder(0).setDrop(true);
        leader.execute(drop);
        leader.execute(fixture.newCommit());
        fixture.environment.runFor(Duration.ofMinutes(1));
        // Release 0.3.0 writes the head without that field.
        Index index = fixture.openIndex(fixture.readRoot());
        byte[] key = Keys.append(Keys.encode(ShardFixture.DATABASE), ShardFixture.TABLE);
        ByteString head = fixture.environment.await(index.read(view -> view.get(Family.TABLE_HEADS, key)));
        WriteBatch batch = new WriteBatch();
        batch.put(
                Family.TABLE_HEADS,
                key,
                TableHead.parseFrom(head).toBuilder().clearCreatedVersion().build());
        index.applyBatch(batch);

        boolean isUndone = fixture.environment.await(index.read(
                view -> UndoneCommits.isUndone(view, creation.build(), receipt, null, /* isInherited= */ false)));
        assertThat(isUndone).isTrue();
    }

    private Request.Builder advanceOffset(String name) {
        Request.Builder commit = fixture.newRequest();
        commit.getCommitBuilder().addOffsetsBuilder().setName(name).setValue(1);
        assertThat(leader.execute(commit).hasReceipt()).isTrue();
        return commit;
    }

    private void restoreTable(TableRestore.Builder tables) {
        Restore.Builder restore = Restore.newBuilder().setTables(tables.addNames(ShardFixture.TABLE));
        assertThat(leader.execute(fixture.newRequest().setRestore(restore)).hasReceipt())
                .isTrue();
    }

    private void expireVersions() {
        leader.execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)));
        fixture.environment.runFor(Duration.ofMinutes(2));
    }

    private boolean isUndone(Request.Builder mutation) {
        return leader.execute(mutation.clone().setGetOutcome(GetOutcome.getDefaultInstance()))
                .getOutcome()
                .getResponse()
                .getUndone();
    }
}
