package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.BlockInfo;
import io.varve.client.CommitBuilder;
import io.varve.client.Erasure;
import io.varve.client.ExpiryRule;
import io.varve.client.NotFoundException;
import io.varve.client.OffsetConflictException;
import io.varve.client.RejectedException;
import io.varve.client.Snapshot;
import io.varve.client.VersionConflictException;
import io.varve.client.VersionExpiredException;
import io.varve.protocol.BlockHeader;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.RowMove;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Deletion vectors, holds and table restores (R60 to R63, R86), through the client. */
final class MarkScenarioTest extends ScenarioTestBase {
    private static final byte[] METADATA = ByteBuffer.allocate(BlockHeader.BYTES)
            .putInt(BlockHeader.MARKER)
            .putInt(4)
            .array();
    private static final int ERASURE_SECONDS = 20;

    @Test
    void rewriteThatMissedAMarkIsRefused() {
        BlockInfo block = appendBlock();
        markRow(block, 0);

        assertThatThrownBy(() -> rewriteBlock(block)).isInstanceOf(VersionConflictException.class);

        rewriteBlock(listBlocks().get(0));
        assertThatThrownBy(() -> markRow(block, 1)).isInstanceOf(NotFoundException.class);
    }

    @Test
    void leaderMovesAMissedMarkToTheCopy() {
        markRow(appendBlock(), 0);
        BlockInfo block = listBlocks().get(0);
        markRow(block, 3);

        moveBlock(block, List.of(0, 1));

        assertThat(listBlocks().get(0).getMarkedRows().stream()).containsExactly(1);
    }

    @Test
    void moveIsRefusedIfItsOmittedRowWasMarkedOrUnmarked() {
        BlockInfo unmarked = appendBlock();
        markRow(unmarked, 0);
        BlockInfo marked = listBlocks().get(0);

        assertThatThrownBy(() -> moveBlock(unmarked, List.of(0))).isInstanceOf(VersionConflictException.class);

        await(database.newRestore(unmarked.getAddedVersion()).commitAsync());
        assertThatThrownBy(() -> moveBlock(marked, List.of(0))).isInstanceOf(VersionConflictException.class);
    }

    @Test
    void refusesAMoveOfABlockThatStaysOrWithUnorderedRows() {
        BlockInfo block = appendBlock();
        RowMove move = RowMove.newBuilder().setBlockId(block.getId()).build();

        assertThatThrownBy(() -> await(newAppend()
                        .declareMoves(TABLE, List.of(move), List.of(4))
                        .commitAsync()))
                .hasMessageContaining("expected ascending ones of removed_block_ids");
        assertThatThrownBy(() -> moveBlock(block, List.of(1, 0))).hasMessageContaining("expected ascending rows");
    }

    @Test
    void disjointMarksAddUpAndARowIsMarkedOnce() {
        BlockInfo block = appendBlock();
        markRow(block, 0);
        markRow(block, 2);

        assertThatThrownBy(() -> markRow(block, 2)).isInstanceOf(VersionConflictException.class);

        assertThat(listBlocks().get(0).getMarkedRows().stream()).containsExactly(0, 2);
    }

    @Test
    void rawReadOfMarkedBlockFails() {
        BlockInfo block = appendBlock();
        markRow(block, 0);
        Snapshot snapshot = await(database.getSnapshotAsync());

        assertThatThrownBy(() -> await(snapshot.readBlockAsync(TABLE, block.getId())))
                .isInstanceOfSatisfying(
                        RejectedException.class,
                        error -> assertThat(error.getCode()).isEqualTo(FailureCode.BLOCK_HAS_MARKED_ROWS));
        assertThat(await(snapshot.withMarkedBlocks().readBlockAsync(TABLE, block.getId())))
                .isEqualTo(encodeText("rows"));
    }

    @Test
    void marksSurviveTheExpiryOfTheirVersionAndBlockItsErasure() {
        BlockInfo block = appendBlock();
        markRow(block, 0);
        markRow(block, 1);
        await(newCommit(database, "later").commitAsync());
        await(database.expireVersionsAsync(ExpiryRule.keepVersions(1)));
        Erasure erasure = await(database.getErasureAsync());

        runSeconds(ERASURE_SECONDS);

        assertThat(listBlocks().get(0).getMarkedRowCount()).isEqualTo(2);
        assertThat(await(erasure.isCompleteAsync())).isFalse();
    }

    @Test
    void restoredTableKeepsItsBlockAndMarksThroughAnExpiry() {
        markRow(appendBlock(), 0);
        long version = await(database.getSnapshotAsync()).getVersion();
        await(database.createTagAsync("good", version));
        markRow(listBlocks().get(0), 1);
        rewriteBlock(listBlocks().get(0));
        await(database.expireVersionsAsync(ExpiryRule.keepVersions(1)));
        await(database.newCommit().addBlock("other", encodeText("kept")).commitAsync());

        await(database.newRestore(version).onlyTables(List.of(TABLE)).commitAsync());
        await(database.deleteTagAsync("good"));
        runSeconds(ERASURE_SECONDS);

        assertThat(listBlocks())
                .singleElement()
                .satisfies(block -> assertThat(block.getMarkedRows().stream()).containsExactly(0));
        assertThat(await(await(database.getErasureAsync()).isCompleteAsync())).isFalse();
    }

    @Test
    void tableRestoreIsRefusedWhileAChangedOffsetIsUnnamed() {
        long version = appendBlock().getAddedVersion();
        await(newAppend().resetOffset("source", 0, 1).commitAsync());

        assertThatThrownBy(() -> await(
                        database.newRestore(version).onlyTables(List.of(TABLE)).commitAsync()))
                .isInstanceOf(OffsetConflictException.class);
    }

    @Test
    void blockedErasureCompletesOnlyAfterTheRewrittenBlockIsDeleted() {
        markRow(appendBlock(), 0);
        await(database.expireVersionsAsync(ExpiryRule.keepVersions(1)));
        Erasure erasure = await(database.getErasureAsync());
        runSeconds(ERASURE_SECONDS);
        List<String> packs = listKeys("pack/");
        assertThat(packs).isNotEmpty();

        rewriteBlock(listBlocks().get(0));
        await(database.expireVersionsAsync(ExpiryRule.keepVersions(1)));
        Erasure later = await(database.getErasureAsync());
        for (int step = 0; !await(erasure.isCompleteAsync()); step++) {
            assertThat(step).isLessThan(1200);
            environment.runFor(Duration.ofMillis(50));
        }

        assertThat(await(later.isCompleteAsync())).isTrue();
        assertThat(listKeys("pack/")).doesNotContainAnyElementsOf(packs);
    }

    @Test
    void holdStopsExpiriesAcrossARestartUntilItsMaximumAge() {
        appendBlock();
        await(database.setHoldAsync("consumer", 1, Duration.ofMinutes(1)));
        appendBlock();
        appendBlock();
        restartCluster();
        cluster.getNodes()
                .forEach(node -> node.getEnvironment()
                        .setWallOffsetMillis(Duration.ofMinutes(2).toMillis()));
        worker.getEnvironment().setWallOffsetMillis(Duration.ofMinutes(2).toMillis());

        assertThat(await(database.expireVersionsAsync(ExpiryRule.keepVersions(1))))
                .isEqualTo(1);
        await(database.setHoldAsync("consumer", 2, Duration.ofSeconds(10)));
        assertThat(await(database.expireVersionsAsync(ExpiryRule.keepVersions(1))))
                .isEqualTo(2);
        runSeconds(15);
        assertThat(await(database.expireVersionsAsync(ExpiryRule.keepVersions(1))))
                .isEqualTo(3);
        assertThatThrownBy(() -> await(database.setHoldAsync("consumer", 2, Duration.ofSeconds(10))))
                .isInstanceOf(VersionExpiredException.class);
    }

    private BlockInfo appendBlock() {
        await(newAppend().commitAsync());
        return listBlocks().get(0);
    }

    private CommitBuilder newAppend() {
        return database.newCommit().addBlock(TABLE, encodeText("rows"), METADATA);
    }

    private void markRow(BlockInfo block, int row) {
        await(database.newCommit()
                .markRows(TABLE, block.getId(), BitSet.valueOf(new long[] {1L << row}))
                .commitAsync());
    }

    private void rewriteBlock(BlockInfo block) {
        await(newAppend().removeBlock(TABLE, block).commitAsync());
    }

    private void moveBlock(BlockInfo block, List<Integer> omittedRows) {
        RowMove move = RowMove.newBuilder()
                .setBlockId(block.getId())
                .addAllMarkedRows(block.getMarkedRows().stream().boxed().toList())
                .addAllOmittedRows(omittedRows)
                .build();
        await(newAppend()
                .removeBlock(TABLE, block)
                .declareMoves(TABLE, List.of(move), List.of(4))
                .commitAsync());
    }

    private List<BlockInfo> listBlocks() {
        return await(await(database.getSnapshotAsync()).listBlocks(TABLE).toListAsync());
    }
}
