package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.varve.client.BranchOptions;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.RejectedException;
import io.varve.protocol.v1.ColumnBounds;
import io.varve.protocol.v1.FailureCode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An overwrite can add any key, and removes no block that an upsert of a new key depends on. */
final class OverwriteScenarioTest extends ScenarioTestBase {
    private static final String BRANCH = "staging";

    private final Database branch = database.getBranch(BRANCH);

    @BeforeEach
    void createTable() {
        await(newCommit(database, "old").commitAsync());
    }

    @Test
    void upsertConflictsWithAnOverwriteSinceItsRead() {
        CommitBuilder upsert = prepareUpsert(database);
        overwriteTable(database);

        assertConflict(() -> await(upsert.commitAsync()));
        await(prepareUpsert(database).commitAsync());
        assertThat(readTable()).containsExactly("overwritten", "upserted");
    }

    @Test
    void upsertConflictsWithAPublishedOverwrite() {
        await(database.createBranchAsync(BRANCH, BranchOptions.DEFAULT));
        overwriteTable(branch);
        CommitBuilder upsert = prepareUpsert(database);
        await(database.newPublication(BRANCH).commitAsync());

        assertConflict(() -> await(upsert.commitAsync()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void publicationConflictsIfOneSideOverwroteAndTheOtherUpserted(boolean isBranchOverwritten) {
        await(database.createBranchAsync(BRANCH, BranchOptions.DEFAULT));
        overwriteTable(isBranchOverwritten ? branch : database);
        await(prepareUpsert(isBranchOverwritten ? database : branch).commitAsync());

        assertConflict(() -> await(database.newPublication(BRANCH).commitAsync()));
    }

    private void overwriteTable(Database target) {
        await(newCommit(target, "overwritten").truncateTable(TABLE).commitAsync());
    }

    private CommitBuilder prepareUpsert(Database target) {
        ByteString key = ByteString.copyFromUtf8("key");
        List<ColumnBounds> bounds = List.of(ColumnBounds.newBuilder()
                .setColumn("id")
                .setLower(key)
                .setUpper(key)
                .build());
        return newCommit(target, "upserted")
                .declareInsertion(TABLE, 1, bounds)
                .expectNoInsertion(TABLE, await(target.getSnapshotAsync()).getVersion(), bounds);
    }

    private static void assertConflict(Runnable call) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        RejectedException.class, e -> assertThat(e.getCode()).isEqualTo(FailureCode.VERSION_CONFLICT));
    }
}
