package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.varve.client.BranchOptions;
import io.varve.client.Database;
import io.varve.client.VersionConflictException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A branch and its parent change different rows at random, beside the leader's maintenance. The publication then has the changes of both. */
class PublicationModelTest extends TransactionTestBase {
    private static final String BRANCH = "staging";
    private static final int STEP_COUNT = 30;
    private static final int ROW_COUNT = 200;

    private final Map<Long, Row> expectedRows = new TreeMap<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void disjointChangesAlwaysPublish(int seed) {
        Random random = new Random(seed);
        expectedRows.clear();
        for (int firstId = 0; firstId < ROW_COUNT; firstId += 40) {
            appendRows(database, recordRows(listRows(firstId, firstId + 40, 0)));
        }
        beforeCommits.add(() -> database.createBranch(BRANCH, BranchOptions.DEFAULT));
        new CompactionCursor().runStep(observedDatabase, "t", WriteOptions.DEFAULT);
        List<Database> sides = List.of(database, database.getBranch(BRANCH));

        for (int step = 1; step <= STEP_COUNT; step++) {
            int side = random.nextInt(2);
            Database target = sides.get(side);
            long value = step;
            switch (random.nextInt(6)) {
                case 0 -> appendRows(target, recordRows(listRows(1000 * value, 1000 * value + 3, value)));
                case 1 -> new CompactionCursor().runStep(target, "t", WriteOptions.DEFAULT);
                case 2 ->
                    new ExpiredMarks().runStep(target, "t", target.getSnapshot().getVersion(), 0, WriteOptions.DEFAULT);
                // One side has the even keys, and half of them are new.
                default ->
                    upsertRows(
                            target,
                            recordRows(random.longs(5, 0, ROW_COUNT)
                                    .distinct()
                                    .mapToObj(id -> new Row(2 * id + side, value))
                                    .toList()));
            }
        }
        database.newPublication(BRANCH).commit();

        assertThat(readRows()).containsExactlyInAnyOrderElementsOf(expectedRows.values());
    }

    @Test
    @ExpectedToFail(
            value = "An upsert rewrites a shared block if it replaces too many rows to mark them",
            withExceptions = VersionConflictException.class)
    void upsertOfManyRowsIsPublishedBesideAnotherRowOfTheirBlock() {
        int rowCount = MarkBudget.MAX_BLOCK_ROW_COUNT + 10;
        appendRows(database, listRows(0, rowCount, 0));
        database.createBranch(BRANCH, BranchOptions.DEFAULT);
        upsertRows(database, listRows(0, 1, 1));
        upsertRows(database.getBranch(BRANCH), listRows(5, rowCount, 2));

        database.newPublication(BRANCH).commit();

        assertThat(readRows()).hasSize(rowCount).contains(new Row(0, 1), new Row(5, 2));
    }

    private List<Row> recordRows(List<Row> rows) {
        expectedRows.putAll(Maps.uniqueIndex(rows, Row::id));
        return rows;
    }
}
