package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.varve.client.BranchOptions;
import io.varve.client.Database;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.ChangePlan;
import io.varve.protocol.v1.ChangedBlock;
import io.varve.protocol.v1.PlanChanges;
import io.varve.protocol.v1.Request;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Work that sizes its pages by a task's limit has the same results with pages of a few rows. */
class PagedWorkTest extends TransactionTestBase {
    private static final class SmallMeter extends WorkMeter {
        <T> T runWork(Supplier<T> work) {
            return runMetered(work);
        }

        @Override
        protected long getLimitBytes() {
            return 8 << 10;
        }

        @Override
        protected void onCheckpoint() {}

        @Override
        protected void ensureReserved(long totalBytes) {}

        @Override
        protected void runInTurns(Runnable computation) {
            computation.run();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void comparisonLeavesEachSideTheRowsThatTheOtherLacks(int seed) {
        Random random = new Random(seed);
        List<Multiset<Row>> rows = List.of(HashMultiset.create(), HashMultiset.create());
        List<List<Long>> blockIds = List.of(new ArrayList<>(), new ArrayList<>());
        for (long blockId = 1; blockId <= 12; blockId++) {
            List<Row> block = IntStream.rangeClosed(0, random.nextInt(100))
                    .mapToObj(index -> new Row(random.nextInt(1 << seed), random.nextInt(1 << seed)))
                    .toList();
            appendRows(database, block);
            int side = random.nextInt(2);
            rows.get(side).addAll(block);
            blockIds.get(side).add(blockId);
        }

        assertThat(findUnpairedRows(database, blockIds))
                .containsExactly(
                        Multisets.difference(rows.get(0), rows.get(1)), Multisets.difference(rows.get(1), rows.get(0)));
    }

    @Test
    void comparisonOfOrderedCopiesFetchesEachBlockOnce() {
        IntStream.range(0, 10).forEach(index -> appendRows(database, listRows(100L * index, 100L * index + 100, 0)));
        IntStream.range(0, 10)
                .forEach(index -> appendRows(database, listRows(100L * index + 1, 100L * index + 100, 0)));

        pairRows(
                observedDatabase,
                List.of(
                        ContiguousSet.closed(1L, 10L).asList(),
                        ContiguousSet.closed(11L, 20L).asList()));

        // A slow read may be sent twice, and a scan may fetch a block ahead.
        assertThat(observedRequests).filteredOn(Request::hasReadBlock).hasSizeBetween(20, 39);
    }

    @Test
    void planOfAReplacementFetchesEachBlockAFewTimes() {
        appendTenBlocks();
        replaceTenBlocks(database);

        assertPlanOfReplacementIsLinear();
    }

    @Test
    @ExpectedToFail(
            value = "A publication does not record its inserted blocks, so each chunk of them reads all removed blocks",
            withExceptions = AssertionError.class)
    void planOfAPublishedReplacementFetchesEachBlockAFewTimes() {
        appendTenBlocks();
        database.createBranch("staging", BranchOptions.DEFAULT);
        replaceTenBlocks(database.getBranch("staging"));
        database.newPublication("staging").commit();

        assertPlanOfReplacementIsLinear();
    }

    @Test
    void planOfChangesEndsWhenItsHistoryIsLarge() {
        appendRows(database, listRows(0, 100, 0));
        IntStream.range(0, 10).forEach(id -> upsertRows(database, listRows(id, id + 1, 1)));
        PlanChanges.Builder request = PlanChanges.newBuilder().setTable("t").setToVersion(11);
        List<ChangedBlock> expected =
                ChangePlanner.planChanges(database, request.build()).getBlocksList();

        List<ChangedBlock> blocks = new ArrayList<>();
        while (request.getFromVersion() < 11) {
            ChangePlan plan = new SmallMeter().runWork(() -> ChangePlanner.planChanges(database, request.build()));
            assertThat(plan.getLastVersion() - request.getFromVersion()).isBetween(1L, 2L);
            blocks.addAll(plan.getBlocksList());
            request.setFromVersion(plan.getLastVersion());
        }
        assertThat(blocks).isEqualTo(expected);
    }

    @Test
    void orderedUpsertReadsBlocksAgainWhoseMatchesItCannotKeep() {
        for (int count = 0; count < 4; count++) {
            appendRows(database, listRows(0, 50, 5));
        }
        appendRows(database, listRows(0, 10, 9));

        new SmallMeter().runWork(() -> {
            try (TableTransaction transaction = TableTransaction.begin(database, null)) {
                writeRows(transaction.newUpsert("t", SCHEMA, KEY, "value"), listRows(0, 50, 7));
                return transaction.commit(WriteOptions.DEFAULT);
            }
        });

        List<Row> kept = listRows(0, 10, 5);
        assertThat(readRows())
                .containsExactlyInAnyOrderElementsOf(
                        Iterables.concat(kept, kept, kept, kept, listRows(0, 10, 9), listRows(10, 50, 7)));
    }

    @Test
    void searchTestsFewRowsUnderAPredicateOfManyTerms() {
        appendRows(database, listRows(0, 20_000, 0));
        TableSnapshot table = TableSnapshot.open(database.getSnapshot(), "t");
        List<PlanPredicate.Result> equality =
                List.of(PlanPredicate.Result.FALSE, PlanPredicate.Result.TRUE, PlanPredicate.Result.FALSE);
        PlanPredicate union = new PlanPredicate.Terms(
                true,
                IntStream.range(0, 1000)
                        .<PlanPredicate>mapToObj(
                                id -> new PlanPredicate.Comparison("id", BigDecimal.valueOf(2L * id), equality))
                        .toList());
        List<PlanPredicate.Result> results = new ArrayList<>();

        new PlanRows(ScanFilter.ALL_ROWS, union)
                .readColumn(
                        table,
                        List.of(Iterables.getOnlyElement(table.streamBlocks())),
                        SCHEMA.getColumn("id"),
                        new LongAdder(),
                        (array, predicate) -> IntStream.range(0, array.length())
                                .mapToObj(predicate)
                                .forEach(results::add));

        assertThat(results).startsWith(PlanPredicate.Result.TRUE, PlanPredicate.Result.FALSE);
        assertThat(results.subList(1000, 20_000)).containsOnly(PlanPredicate.Result.UNKNOWN);
    }

    private void appendTenBlocks() {
        IntStream.range(0, 10).forEach(index -> appendRows(database, listRows(200L * index, 200L * index + 200, 0)));
    }

    private static void replaceTenBlocks(Database target) {
        try (TableTransaction transaction = TableTransaction.begin(target, null)) {
            transaction.deleteRows("t", selectIds(0, 2000));
            IntStream.range(0, 10)
                    .forEach(index -> writeRows(
                            transaction.newAppend("t", SCHEMA), listRows(200L * index, 200L * index + 200, 1)));
            transaction.commit(WriteOptions.DEFAULT);
        }
    }

    private void assertPlanOfReplacementIsLinear() {
        PlanChanges request = PlanChanges.newBuilder()
                .setTable("t")
                .setFromVersion(10)
                .setToVersion(11)
                .build();

        ChangePlan plan = new SmallMeter().runWork(() -> ChangePlanner.planChanges(observedDatabase, request));

        assertThat(plan.getBlocksList().stream()
                        .mapToInt(ChangedBlock::getRowCount)
                        .sum())
                .isEqualTo(4000);
        assertThat(observedRequests.stream().filter(Request::hasReadBlock).count())
                .as("block reads")
                .isLessThan(100);
    }

    private static List<Multiset<Row>> findUnpairedRows(Database source, List<List<Long>> blockIds) {
        return pairRows(source, blockIds).stream()
                .<Multiset<Row>>map(side -> HashMultiset.create(Iterables.concat(
                        Iterables.transform(side.readUnpairedRows(SCHEMA.columns()), TransactionTestBase::readBlock))))
                .toList();
    }

    private static List<RowComparison.Side> pairRows(Database source, List<List<Long>> blockIds) {
        TableSnapshot table = TableSnapshot.open(source.getSnapshot(), "t");
        List<RowComparison.Side> sides =
                blockIds.stream().map(ids -> new RowComparison.Side(table, ids)).toList();
        return new SmallMeter().runWork(() -> {
            RowComparison.pairRows(sides.get(0), sides.get(1));
            return sides;
        });
    }
}
