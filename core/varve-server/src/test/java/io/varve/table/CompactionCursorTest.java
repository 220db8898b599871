package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.varve.client.BlockInfo;
import io.varve.client.BranchOptions;
import io.varve.protocol.v1.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compacts a table of more full blocks than a window has. */
class CompactionCursorTest extends TransactionTestBase {
    private static final int WINDOW_BLOCK_COUNT = 4;
    private static final int FULL_BLOCK_COUNT = 12;
    private static final int BLOCK_ROW_COUNT = BlockBuilder.TARGET_BYTES * 5 / 8 / (2 * Long.BYTES);

    private CompactionCursor cursor;

    @BeforeEach
    void writeFullBlocks() {
        for (long index = 0; index < FULL_BLOCK_COUNT; index++) {
            appendRows(database, listRows(index * BLOCK_ROW_COUNT, (index + 1) * BLOCK_ROW_COUNT, 7));
        }
        cursor = new CompactionCursor(WINDOW_BLOCK_COUNT);
        runPass();
        assertThat(listBlocks()).hasSize(FULL_BLOCK_COUNT);
    }

    @Test
    void passMergesNewBlocksAndListsOnlyAFewWindows() {
        List<Row> newRows = listRows(-20, 0, 8);
        appendRows(database, newRows.subList(0, 10));
        runPass();
        appendRows(database, newRows.subList(10, 20));
        observedRequests.clear();

        runPass();

        assertThat(listBlocks()).hasSize(FULL_BLOCK_COUNT + 1);
        TableSnapshot table = TableSnapshot.open(database.getSnapshot(), "t");
        assertThat(readBlock(Iterables.getOnlyElement(table.readBlocks(List.of(Iterables.getLast(listBlocks()))))))
                .isEqualTo(newRows);
        // A listing of one block reads the table's metadata.
        assertThat(observedRequests.stream()
                        .filter(Request::hasListBlocks)
                        .map(request -> request.getListBlocks().getLimit())
                        .filter(limit -> limit != 1))
                .hasSizeBetween(2, 3)
                .containsOnly(WINDOW_BLOCK_COUNT);
    }

    @Test
    void laterPassesMergeSmallBlocksThatARestoreBringsBack() {
        appendRows(database, listRows(-20, -10, 8));
        appendRows(database, listRows(-10, 0, 8));
        long version = database.getSnapshot().getVersion();
        for (long index = FULL_BLOCK_COUNT; index < FULL_BLOCK_COUNT + 2 * WINDOW_BLOCK_COUNT; index++) {
            appendRows(database, listRows(index * BLOCK_ROW_COUNT, (index + 1) * BLOCK_ROW_COUNT, 7));
        }
        runPass();
        database.newRestore(version).commit();
        assertThat(listBlocks()).hasSize(FULL_BLOCK_COUNT + 2);

        for (int count = 0; count < FULL_BLOCK_COUNT; count++) {
            runPass();
        }

        assertThat(listBlocks()).hasSize(FULL_BLOCK_COUNT + 1);
    }

    @Test
    void passSparesTheBlocksOfABranchThatIsCreatedDuringIt() {
        appendRows(database, listRows(-20, -10, 8));
        appendRows(database, listRows(-10, 0, 8));
        beforeCommits.add(() -> database.createBranch("staging", BranchOptions.DEFAULT));

        runPass();

        assertThat(beforeCommits).isEmpty();
        assertThat(listBlocks()).hasSize(FULL_BLOCK_COUNT + 2);
    }

    private void runPass() {
        for (int stepCount = 0;
                cursor.runStep(observedDatabase, "t", WriteOptions.DEFAULT).hasMore();
                stepCount++) {
            assertThat(stepCount).isLessThan(2 * FULL_BLOCK_COUNT);
        }
    }

    private List<BlockInfo> listBlocks() {
        return database.getSnapshot().listBlocks("t").toList();
    }
}
