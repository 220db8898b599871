package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.BlockInfo;
import io.varve.client.CommitResult;
import io.varve.client.Erasure;
import io.varve.client.NotFoundException;
import io.varve.client.Transaction;
import io.varve.client.TransactionOptions;
import io.varve.protocol.v1.PauseMarks;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RowMove;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An erasure beside further marks, rewrites and expiries (R16, R62). */
final class ConcurrentErasureTest extends ErasureTestBase {
    @Test
    void laterExpiryOfAMarkedRowDoesNotBlockAnErasure() {
        rewriteBlock(appendBlock(database, SECRET));
        expireVersions();
        Erasure earlier = startErasure(database);
        markRow(database, listBlocks(database).get(0));
        expireVersions();

        assertErased(earlier);
        assertThat(await(startErasure(database).isCompleteAsync())).isFalse();
    }

    @Test
    void blockedErasureCompletesAlthoughEachRewriteInheritsANewMark() {
        markRow(database, appendBlock(database, SECRET));
        expireVersions();
        Erasure erasure = startErasure(database);
        runSeconds(ERASURE_SECONDS);
        assertThat(await(erasure.isCompleteAsync())).isFalse();

        awaitCompletion(erasure, () -> {
            BlockInfo source = listBlocks(database).get(0);
            BitSet lateRow = new BitSet();
            lateRow.set(source.getMarkedRows().length());
            await(database.newCommit().markRows(TABLE, source.getId(), lateRow).commitAsync());
            moveBlock(source, "copy");
            expireVersions();
            environment.runFor(Duration.ofMillis(100));
        });

        assertThat(findKeysWithSecret()).isEmpty();
        assertThat(readStatus().getBlockingTablesList()).containsExactly(TABLE);
    }

    @Test
    void copyThatInheritsAnExpiredRowKeepsItsErasureBlocked() {
        BlockInfo unmarked = appendBlock(database, SECRET);
        markRow(database, unmarked);
        expireVersions();
        Erasure erasure = startErasure(database);

        moveBlock(unmarked, SECRET);
        expireVersions();
        runSeconds(ERASURE_SECONDS);

        assertThat(await(erasure.isCompleteAsync())).isFalse();
        rewriteBlock(listBlocks(database).get(0));
        expireVersions();
        assertErased(erasure);
    }

    @Test
    void expiryRemovesTheEntriesOfARefusedRewrite() {
        BlockInfo deleted = appendBlock(database, SECRET);
        await(database.newCommit().removeBlock(TABLE, deleted).commitAsync());
        Transaction transaction = await(database.beginTransactionAsync(TransactionOptions.DEFAULT));
        for (int index = 0; index < 100; index++) {
            await(transaction.stageBlockAsync(TABLE, encodeText("copy"), encodeText(SECRET)));
        }
        assertThatThrownBy(() -> await(
                        transaction.newCommit().removeBlock(TABLE, deleted).commitAsync()))
                .isInstanceOf(NotFoundException.class);
        await(transaction.abortAsync());
        expireVersions();

        assertErased(startErasure(database));
    }

    @Test
    void pauseDelaysOnlyMarksAndEndsByItself() {
        BlockInfo block = appendBlock(database, "rows");
        sendPause(PauseMarks.newBuilder());
        CompletableFuture<CommitResult> mark =
                database.newCommit().markRows(TABLE, block.getId(), FIRST_ROW).commitAsync();
        appendBlock(database, "later");

        runSeconds(8);
        sendPause(PauseMarks.newBuilder());
        assertThat(mark).isNotDone();

        runSeconds(3);
        assertThat(mark).isCompleted();
    }

    @Test
    void rewriteOvertakesAPausedMark() {
        BlockInfo block = appendBlock(database, "rows");
        sendPause(PauseMarks.newBuilder());
        CompletableFuture<CommitResult> mark =
                database.newCommit().markRows(TABLE, block.getId(), FIRST_ROW).commitAsync();
        runSeconds(1);
        rewriteBlock(block);

        sendPause(PauseMarks.newBuilder().setResume(true));

        runSeconds(1);
        assertThat(mark).isDone();
        assertThatThrownBy(() -> await(mark)).isInstanceOf(NotFoundException.class);
    }

    private void sendPause(PauseMarks.Builder pause) {
        Request.Builder request =
                Request.newBuilder().setRequestId(generateId().toString()).setPauseMarks(pause);
        assertThat(await(sendRequest(request)).hasReceipt()).isTrue();
    }

    /** Replaces {@code source} with a copy that omits the marked rows which {@code source} shows. The leader moves later marks. */
    private void moveBlock(BlockInfo source, String content) {
        List<Integer> markedRows = source.getMarkedRows().stream().boxed().toList();
        RowMove move = RowMove.newBuilder()
                .setBlockId(source.getId())
                .addAllMarkedRows(markedRows)
                .addAllOmittedRows(markedRows)
                .build();
        await(database.newCommit()
                .addBlock(TABLE, encodeText(content), encodeMetadata(""))
                .removeBlock(TABLE, source)
                .declareMoves(TABLE, List.of(move), List.of(ROW_COUNT))
                .commitAsync());
    }
}
