package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.varve.client.BlockInfo;
import io.varve.client.BranchOptions;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.Erasure;
import io.varve.client.RejectedException;
import io.varve.client.VersionConflictException;
import io.varve.protocol.v1.ColumnBounds;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The values that only a dropped branch has shown leave the parent's objects too (R94). */
final class BranchErasureTest extends ErasureTestBase {
    private static final String BRANCH = "load";

    private final Database branch = database.getBranch(BRANCH);

    @Test
    void markedRowOfAPublishedBlockBlocksTheErasureOfTheParent() {
        erasePublishedMark(database);
    }

    @Test
    void markedRowOfAPublishedBlockBlocksTheErasureOfTheBranch() {
        erasePublishedMark(branch);
    }

    private void erasePublishedMark(Database target) {
        createBranch(BRANCH);
        markRow(branch, appendBlock(branch, SECRET));
        publishBranch(BRANCH);
        dropBranch(BRANCH);
        Erasure erasure = startErasure(target);

        runSeconds(ERASURE_SECONDS);
        assertThat(await(erasure.isCompleteAsync())).isFalse();
        assertThat(readStatus().getBlockingTablesList()).containsExactly(TABLE);

        rewriteBlock(listBlocks(database).get(0));
        expireVersions();
        assertErased(erasure);
    }

    @Test
    void liveBranchAnswersForTheMarksOfItsPublishedBlocks() {
        appendBlock(database, "first");
        appendBlock(database, "second");
        createBranch(BRANCH);
        markRow(branch, appendBlock(branch, "rows"));
        publishBranch(BRANCH);
        expireVersionsBefore(2);

        awaitCompletion(startErasure(database));
    }

    @Test
    void dropRemovesTheBoundsOfAPublishedInsertion() {
        createBranch(BRANCH);
        insertAndDeleteKey(branch);
        publishBranch(BRANCH);
        insertKey(database, "later");
        dropBranch(BRANCH);

        assertErased(startErasure(database));
    }

    @Test
    void expiryRemovesTheBoundsOfTheInsertionAtTheHorizon() {
        long version = await(newInsertion(database, SECRET, "other rows").commitAsync())
                .version();
        expireVersions();

        assertErased(startErasure(database));
        assertThatThrownBy(() -> await(newCommit(database, "duplicate")
                        .expectNoInsertion(TABLE, version - 1, newBounds(SECRET))
                        .commitAsync()))
                .isInstanceOf(VersionConflictException.class);
    }

    @Test
    void earlierBranchKeepsAPublishedInsertionAndBlocksItsErasure() {
        createBranch(BRANCH);
        createBranch("sibling");
        insertAndDeleteKey(branch);
        insertKey(database.getBranch("sibling"), "another key");
        publishBranch(BRANCH);
        dropBranch(BRANCH);
        Erasure erasure = startErasure(database);

        runSeconds(ERASURE_SECONDS);
        assertThat(await(erasure.isCompleteAsync())).isFalse();
        assertThat(readStatus().getBlockingBranchesList()).containsExactly("sibling");

        publishBranch("sibling");
        dropBranch("sibling");
        assertErased(erasure);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropRemovesTheEntriesOfARefusedPublication(boolean commitsAfterRefusal) {
        BlockInfo marked = appendBlock(database, "marked");
        BlockInfo removed = appendBlock(database, "removed");
        createBranch(BRANCH);
        await(branch.newCommit()
                .addBlock(TABLE, encodeText("rows"), encodeMetadata(SECRET))
                .markRows(TABLE, marked.getId(), FIRST_ROW)
                .removeBlock(TABLE, removed)
                .commitAsync());
        await(database.newCommit().removeBlock(TABLE, removed).commitAsync());
        assertThatThrownBy(() -> publishBranch(BRANCH)).isInstanceOf(VersionConflictException.class);
        runSeconds(2);
        if (commitsAfterRefusal) {
            appendBlock(database, "later");
        }
        dropBranch(BRANCH);

        assertErased(startErasure(database));
    }

    @Test
    void laterExpiryOfAForkVersionDoesNotBlockAnErasure() {
        appendBlock(database, SECRET);
        await(database.newCommit().truncateTable(TABLE).commitAsync());
        expireVersions();
        createBranch(BRANCH);
        Erasure earlier = startErasure(database);
        appendBlock(database, "later");
        expireVersions();

        assertErased(earlier);
        assertThat(await(startErasure(database).isCompleteAsync())).isFalse();
    }

    @Test
    void laterBranchOfAnExpiredVersionBlocksAnErasure() {
        appendBlock(database, SECRET);
        long forkVersion = await(database.getSnapshotAsync()).getVersion();
        createBranch(BRANCH);
        await(database.newCommit().truncateTable(TABLE).commitAsync());
        expireVersions();
        Erasure erasure = startErasure(database);
        await(database.createBranchAsync("second", BranchOptions.DEFAULT.withForkVersion(forkVersion)));
        dropBranch(BRANCH);

        runSeconds(ERASURE_SECONDS);
        assertThat(await(erasure.isCompleteAsync())).isFalse();
        dropBranch("second");
        assertThat(await(erasure.isCompleteAsync())).isFalse();
        assertErased(erasure);
    }

    @Test
    @ExpectedToFail(
            value = "The drop erases the bounds of the published keys, so they conflict with every key",
            withExceptions = RejectedException.class)
    void branchFromBeforeADroppedPublicationPublishesAnotherKey() {
        appendBlock(database, "first");
        long forkVersion = await(database.getSnapshotAsync()).getVersion();
        createBranch(BRANCH);
        insertKey(branch, "a");
        publishBranch(BRANCH);
        dropBranch(BRANCH);
        runSeconds(ERASURE_SECONDS);

        await(database.createBranchAsync("second", BranchOptions.DEFAULT.withForkVersion(forkVersion)));
        insertKey(database.getBranch("second"), "z");
        publishBranch("second");

        assertThat(listBlocks(database)).hasSize(3);
    }

    private void createBranch(String name) {
        await(database.createBranchAsync(name, BranchOptions.DEFAULT));
    }

    private void publishBranch(String name) {
        await(database.newPublication(name).commitAsync());
    }

    private void dropBranch(String name) {
        await(newClient("operator-" + name)
                .build()
                .dropDatabaseAsync(database.getBranch(name).getName()));
    }

    private void insertAndDeleteKey(Database target) {
        insertKey(target, SECRET);
        await(newCommit(target, "other rows")
                .removeBlock(TABLE, listBlocks(target).get(0))
                .commitAsync());
    }

    private void insertKey(Database target, String key) {
        await(newInsertion(target, key, key).commitAsync());
    }

    private CommitBuilder newInsertion(Database target, String key, String content) {
        return newCommit(target, content)
                .declareInsertion(TABLE, 1, newBounds(key))
                .expectNoInsertion(TABLE, await(target.getSnapshotAsync()).getVersion(), newBounds(key));
    }

    private static List<ColumnBounds> newBounds(String key) {
        ByteString value = ByteString.copyFromUtf8(key);
        return List.of(ColumnBounds.newBuilder()
                .setColumn("email")
                .setLower(value)
                .setUpper(value)
                .build());
    }
}
