package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs random transactions concurrently, and compares each version with the model's result for the previous version. */
class TransactionModelTest extends TransactionTestBase {
    private static final List<String> TABLES = List.of("a", "b");
    private static final int WRITER_COUNT = 4;
    private static final int TRANSACTION_COUNT = 12;
    private static final int ID_COUNT = 24;

    private record Edit(String table, LongPredicate isRemoved, List<Row> addedRows) {}

    /** {@code startVersion} was the latest version before the transaction began. */
    private record Commit(long startVersion, List<Edit> edits, long deletedRowCount) {}

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("varve.transaction.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void transactionsTakeEffectInVersionOrder(long seed) {
        TABLES.forEach(table -> new Table(database, table).create(SCHEMA, WriteOptions.DEFAULT));
        Map<Long, Commit> commits = new ConcurrentHashMap<>();
        CompletableFuture.allOf(new SplittableRandom(seed)
                        .splits(WRITER_COUNT)
                        .map(random -> CompletableFuture.runAsync(
                                () -> runWriter(random, commits), task -> new Thread(task).start()))
                        .toArray(CompletableFuture<?>[]::new))
                .join();

        List<Map<String, List<Row>>> contents = new ArrayList<>();
        for (long version = 0; version <= database.getSnapshot().getVersion(); version++) {
            Snapshot snapshot = database.getSnapshot(version);
            contents.add(TABLES.stream().collect(Collectors.toMap(table -> table, table -> readRows(snapshot, table))));
            if (version > 0) {
                checkLastVersion(contents, commits.getOrDefault(version, new Commit(0, List.of(), 0)));
            }
        }
    }

    private static void checkLastVersion(List<Map<String, List<Row>>> contents, Commit commit) {
        int version = contents.size() - 1;
        boolean isDelete =
                commit.edits().stream().allMatch(edit -> edit.addedRows().isEmpty());
        long deletedRowCount = 0;
        for (String table : TABLES) {
            List<Row> actual = contents.get(version).get(table);
            List<Row> initial = contents.get((int) commit.startVersion()).get(table);
            List<Row> expected = new ArrayList<>(contents.get(version - 1).get(table));
            List<Edit> edits = commit.edits().stream()
                    .filter(edit -> edit.table().equals(table))
                    .toList();
            deletedRowCount += expected.size();
            // A transaction of only deletes may keep the rows that were written after it began.
            edits.forEach(edit -> expected.removeIf(row ->
                    edit.isRemoved().test(row.id()) && !(isDelete && !initial.contains(row) && actual.contains(row))));
            deletedRowCount -= expected.size();
            edits.forEach(edit -> expected.addAll(edit.addedRows()));
            assertThat(actual)
                    .as("table %s in version %d", table, version)
                    .containsExactlyInAnyOrderElementsOf(expected);
            assertThat(actual).extracting(Row::id).doesNotHaveDuplicates();
        }
        assertThat(commit.deletedRowCount()).isEqualTo(deletedRowCount);
    }

    private void runWriter(RandomGenerator random, Map<Long, Commit> commits) {
        for (int index = 0; index < TRANSACTION_COUNT; index++) {
            if (random.nextInt(6) == 0) {
                Table.compactTables(database, TABLES, WriteOptions.DEFAULT);
            }
            long startVersion = database.getSnapshot().getVersion();
            try (TableTransaction transaction =
                    TableTransaction.begin(database, random.nextBoolean() ? null : "job" + random.nextLong())) {
                List<Edit> edits = new ArrayList<>();
                int firstTable = random.nextInt(TABLES.size());
                for (String table : TABLES.subList(firstTable, random.nextInt(firstTable, TABLES.size()) + 1)) {
                    addOperations(transaction, table, random, edits);
                }
                RewriteResult result = transaction.commit(WriteOptions.DEFAULT);
                if (result.addedBlockCount() + result.removedBlockCount() > 0) {
                    assertThat(commits.put(result.version(), new Commit(startVersion, edits, result.deletedRowCount())))
                            .isNull();
                } else {
                    assertThat(edits).allMatch(edit -> edit.addedRows().isEmpty());
                }
            }
        }
    }

    private static void addOperations(
            TableTransaction transaction, String table, RandomGenerator random, List<Edit> edits) {
        long value = random.nextLong();
        Operation operation = Operation.values()[random.nextInt(Operation.values().length)];
        long start = random.nextLong(ID_COUNT);
        long end = start + random.nextLong(2, ID_COUNT / 2);
        if (operation != Operation.APPEND && operation != Operation.UPSERT) {
            transaction.deleteRows(table, selectIds(start, end));
            edits.add(new Edit(table, id -> id >= start && id < end, List.of()));
        }
        if (operation == Operation.UPSERT || operation == Operation.DELETE_AND_UPSERT) {
            List<Row> rows = random.longs(random.nextInt(1, 5), 0, ID_COUNT)
                    .distinct()
                    .mapToObj(id -> new Row(id, value))
                    .toList();
            writeRows(transaction.newUpsert(table, SCHEMA, KEY), rows);
            edits.add(new Edit(table, id -> rows.contains(new Row(id, value)), rows));
        } else if (operation != Operation.DELETE) {
            List<Row> rows = operation == Operation.REPLACE
                    ? listRows(start, start + 2, value)
                    : List.of(new Row(random.nextLong(Long.MIN_VALUE, 0), value));
            writeRows(transaction.newAppend(table, SCHEMA), rows);
            edits.add(new Edit(table, id -> false, rows));
        }
    }

    private enum Operation {
        APPEND,
        UPSERT,
        DELETE,
        REPLACE,
        DELETE_AND_UPSERT
    }
}
