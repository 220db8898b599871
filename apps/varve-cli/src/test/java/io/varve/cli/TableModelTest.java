package io.varve.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.PeekingIterator;
import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.RestoreBuilder;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.client.VersionExpiredException;
import io.varve.client.VersionInfo;
import io.varve.sql.VarveSql;
import io.varve.table.ChangedRows;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.MarkedRows;
import io.varve.table.RewriteResult;
import io.varve.table.RowBlock;
import io.varve.table.Table;
import io.varve.table.TableChanges;
import io.varve.table.TableException;
import io.varve.table.TableResetException;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import io.varve.table.TableTransaction;
import io.varve.table.TableWriter;
import io.varve.table.WriteOptions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a typed table and its changed rows with a plain DuckDB table at every version, while requests and replies are lost and the node restarts.
 *
 * <p>A <em>race</em> runs one operation between another's read and its commit. The races of all pairs include these known defects of
 * deletion vectors: a compaction that brings replaced rows back, an upsert whose marks miss a replaced block and so duplicate rows, and
 * a delete and an upsert that miss each other's conflict. Reading the old versions again finds maintenance that changed them.
 */
@Tag("slow")
class TableModelTest {
    private static final int ID_COUNT = 6000;
    private static final Column ID = new Column("id", ColumnType.BIGINT);
    private static final Column EXTRA = new Column("extra", ColumnType.BIGINT);

    private enum Operation {
        APPEND,
        UPSERT,
        ORDERED_UPSERT,
        DELETE,
        COMPACT,
        APPLY_MARKS,
        SORT,
        RESTORE,
        RESTORE_TABLE,
        RESTORE_OTHER_TABLE,
        CHANGE_SCHEMA,
        EXPIRE
    }

    private static final List<Operation> WEIGHTED_OPERATIONS = Stream.concat(
                    Stream.of(Operation.values()),
                    Stream.of(
                            Operation.UPSERT,
                            Operation.UPSERT,
                            Operation.UPSERT,
                            Operation.ORDERED_UPSERT,
                            Operation.APPEND))
            .toList();

    @AutoClose
    private FaultyNode node;

    @AutoClose
    private VarveClient client;

    @AutoClose
    private TableModel model;

    private Database database;
    private SplittableRandom random;
    private final NavigableSet<Long> retainedVersions = new TreeSet<>();
    private final NavigableSet<Long> taggedVersions = new TreeSet<>();
    private final Set<Long> restoreVersions = new HashSet<>();
    private int operationCount;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("varve.table.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyVersionEqualsTheModel(long seed) throws SQLException {
        createTable(seed);
        for (int step = 1; step <= 50; step++) {
            node.restartsAfterNextCommit.compareAndSet(false, step % 20 == 0);
            Operation operation = drawOperation();
            Operation winner = drawOperation();
            if (random.nextBoolean() && canRace(operation, winner)) {
                runRace(operation, winner);
            } else {
                runOperation(operation, /* isRacing= */ false);
            }
        }
        checkRetainedVersions();
    }

    @Test
    void everyPairOfOperationsRacesCorrectly() throws SQLException {
        createTable(0);
        for (Operation loser : Operation.values()) {
            for (Operation winner : Operation.values()) {
                if (canRace(loser, winner)) {
                    // Both then meet marks.
                    runOperation(Operation.UPSERT, /* isRacing= */ false);
                    runRace(loser, winner);
                }
            }
        }
        checkRetainedVersions();
    }

    private void createTable(long seed) throws SQLException {
        random = new SplittableRandom(seed);
        node = new FaultyNode(seed);
        client = VarveClient.connect(node);
        model = new TableModel();
        client.createDatabase("acme");
        database = client.getDatabase("acme");
        // Each written row has a serial number of its own.
        model.execute("CREATE TABLE t (id BIGINT, sequence BIGINT, serial BIGINT, note VARCHAR)");
        recordVersion(getTable().create(readModelSchema(), WriteOptions.DEFAULT).version());
        writeRows(Operation.APPEND, "range(%d)".formatted(ID_COUNT));
    }

    private Operation drawOperation() {
        return WEIGHTED_OPERATIONS.get(random.nextInt(WEIGHTED_OPERATIONS.size()));
    }

    /** An order column may skip a row because of one that a concurrent delete removes, so that race has two right results. */
    private static boolean canRace(Operation loser, Operation winner) {
        return loser.compareTo(Operation.SORT) <= 0
                && !(loser == Operation.ORDERED_UPSERT && winner == Operation.DELETE);
    }

    private void runRace(Operation loser, Operation winner) {
        CompletableFuture<Void> race = new CompletableFuture<>();
        node.beforeNextCommit.set(() -> {
            try {
                runOperation(winner, /* isRacing= */ true);
                race.complete(null);
            } catch (RuntimeException | AssertionError e) {
                race.completeExceptionally(e);
            }
        });
        try {
            runOperation(loser, /* isRacing= */ true);
        } catch (TableException | VersionExpiredException e) {
            assertThat(winner)
                    .as("the winner, after %s failed with %s", loser, e)
                    .isIn(
                            loser == Operation.DELETE
                                    ? List.of(
                                            Operation.RESTORE,
                                            Operation.RESTORE_TABLE,
                                            Operation.CHANGE_SCHEMA,
                                            Operation.EXPIRE)
                                    : List.of(Operation.RESTORE, Operation.RESTORE_TABLE, Operation.CHANGE_SCHEMA));
            assertThat(database.getSnapshot().getVersion())
                    .as("the version after a failure")
                    .isEqualTo(retainedVersions.last());
        }
        if (node.beforeNextCommit.getAndSet(null) == null) {
            race.join();
        }
    }

    private void runOperation(Operation operation, boolean isRacing) {
        switch (operation) {
            // An upsert may keep the rows of a concurrent append, so those have ids that no upsert uses.
            case APPEND -> writeRows(operation, drawIds(isRacing ? -ID_COUNT : 0));
            case UPSERT -> writeRows(operation, drawIds(0));
            case ORDERED_UPSERT ->
                writeRows(operation, "(FROM %s UNION ALL FROM %s)".formatted(drawIds(0), drawIds(0)));
            case DELETE -> deleteRows();
            case COMPACT -> recordCompaction(getTable().compactBlocks(WriteOptions.DEFAULT));
            case APPLY_MARKS -> recordCompaction(MarkedRows.removeRows(database, List.of("t"), WriteOptions.DEFAULT));
            case SORT -> recordCompaction(getTable().sortRows(List.of("sequence", "id"), WriteOptions.DEFAULT));
            case RESTORE, RESTORE_TABLE -> {
                long source = drawRetainedVersion();
                model.execute("CREATE OR REPLACE TABLE t AS FROM v%d", source);
                restoreVersions.add(retainedVersions.last() + 1);
                RestoreBuilder restore = database.newRestore(source);
                if (operation == Operation.RESTORE_TABLE) {
                    restore.onlyTables(List.of("t"));
                }
                recordVersion(restore.commit().version());
            }
            case RESTORE_OTHER_TABLE -> {
                recordVersion(database.newCommit()
                        .addBlock("other", new byte[1])
                        .commit()
                        .version());
                recordVersion(database.newRestore(drawRetainedVersion())
                        .onlyTables(List.of("other"))
                        .commit()
                        .version());
            }
            case CHANGE_SCHEMA -> changeSchema();
            case EXPIRE -> expireVersions();
        }
    }

    /** Returns a relation of distinct ids. Some have more ids in one block than an upsert marks. */
    private String drawIds(int offset) {
        int count = random.nextInt(8) == 0 ? ID_COUNT / 2 : random.nextInt(1, 60);
        int step = random.nextInt(1, ID_COUNT / count + 1);
        int start = offset + random.nextInt(ID_COUNT - (count - 1) * step);
        return "range(%d, %d, %d)".formatted(start, start + (count - 1) * step + 1, step);
    }

    private void writeRows(Operation operation, String ids) {
        String input = "input" + ++operationCount;
        TableSchema schema = readModelSchema();
        model.execute(
                "CREATE TABLE %s AS SELECT id, (hash(serial) %% 5)::BIGINT AS sequence, serial, 'text-' || serial AS note, %s AS extra FROM (SELECT id, %d + row_number() OVER () AS serial FROM %s AS ids(id))",
                input, schema.findColumn("extra").isPresent() ? "id" : "NULL::BIGINT", operationCount * 100_000L, ids);
        RewriteResult result;
        try (TableTransaction transaction = TableTransaction.begin(database, random.nextBoolean() ? input : null)) {
            TableWriter writer = switch (operation) {
                case UPSERT -> transaction.newUpsert("t", schema, List.of("id"));
                case ORDERED_UPSERT -> transaction.newUpsert("t", schema, List.of("id"), "sequence");
                default -> transaction.newAppend("t", schema);
            };
            passRows(writer, model.queryRows("FROM %s ORDER BY serial", input));
            result = transaction.commit(WriteOptions.DEFAULT);
        }
        if (operation == Operation.ORDERED_UPSERT) {
            model.execute(
                    "DELETE FROM %1$s AS a WHERE EXISTS (FROM %1$s AS b WHERE a.id = b.id AND (b.sequence, b.serial) > (a.sequence, a.serial))",
                    input);
            model.execute(
                    "DELETE FROM %s AS a WHERE EXISTS (FROM t WHERE a.id = t.id AND t.sequence > a.sequence)", input);
        }
        deleteModelRows(operation == Operation.APPEND ? "false" : "id IN (SELECT id FROM %s)".formatted(input), result);
        model.execute(
                "INSERT INTO t SELECT * %s FROM %s",
                model.listColumnNames("t").contains("extra") ? "" : "EXCLUDE (extra)", input);
        recordVersion(result.version());
    }

    private static void passRows(TableWriter writer, List<String> rows) {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot vectors =
                        VectorSchemaRoot.create(writer.getSchema().toArrowSchema(), allocator)) {
            for (int row = 0; row < rows.size(); row++) {
                List<String> values = Splitter.on(',').splitToList(rows.get(row));
                for (int column = 0; column < vectors.getFieldVectors().size(); column++) {
                    if (vectors.getVector(column) instanceof BigIntVector numbers) {
                        numbers.setSafe(row, Long.parseLong(values.get(column)));
                    } else {
                        ((VarCharVector) vectors.getVector(column))
                                .setSafe(row, values.get(column).getBytes(UTF_8));
                    }
                }
            }
            vectors.setRowCount(rows.size());
            writer.writeRows(vectors);
        }
    }

    /** A delete keeps the rows that are written after its read. */
    private void deleteRows() {
        int divisor = random.nextInt(20, 200);
        long readVersion = retainedVersions.last();
        Function<RowBlock, BitSet> matcher = block -> {
            List<String> ids = readRows(block, List.of(ID));
            return IntStream.range(0, ids.size())
                    .filter(row -> Long.parseLong(ids.get(row)) % divisor == 1)
                    .collect(BitSet::new, BitSet::set, BitSet::or);
        };
        RewriteResult result = getTable().deleteRows(TableSchema.of(ID), List.of(), matcher, WriteOptions.DEFAULT);
        deleteModelRows(
                "serial IN (SELECT serial FROM v%d WHERE id %% %d = 1)".formatted(readVersion, divisor), result);
        recordCompaction(result);
    }

    private void deleteModelRows(String condition, RewriteResult result) {
        assertThat(result.deletedRowCount()).isEqualTo(model.countRows(condition));
        model.execute("DELETE FROM t WHERE %s", condition);
    }

    private void changeSchema() {
        List<String> names = model.listColumnNames("t");
        if (random.nextBoolean()) {
            String name = "note" + ++operationCount;
            model.execute("ALTER TABLE t RENAME %s TO %s", names.get(3), name);
            recordVersion(getTable()
                    .renameColumn(names.get(3), name, WriteOptions.DEFAULT)
                    .version());
        } else if (names.contains("extra")) {
            model.execute("ALTER TABLE t DROP extra");
            recordVersion(getTable().dropColumn("extra", WriteOptions.DEFAULT).version());
        } else {
            model.execute("ALTER TABLE t ADD extra BIGINT");
            recordVersion(getTable().addColumn(EXTRA, WriteOptions.DEFAULT).version());
        }
    }

    private void expireVersions() {
        checkRetainedVersions();
        if (random.nextInt(3) == 0) {
            long version = drawRetainedVersion();
            database.createTag("tag" + ++operationCount, version);
            taggedVersions.add(version);
        }
        long horizon = database.expireVersions(ExpiryRule.beforeVersion(drawRetainedVersion()));
        retainedVersions.headSet(horizon).retainAll(taggedVersions);
    }

    private long drawRetainedVersion() {
        return Iterables.get(retainedVersions, random.nextInt(retainedVersions.size()));
    }

    private Table getTable() {
        return new Table(database, "t");
    }

    private TableSchema readModelSchema() {
        return new TableSchema(model.listColumnNames("t").stream()
                .map(name -> new Column(name, name.startsWith("note") ? ColumnType.VARCHAR : ColumnType.BIGINT))
                .toList());
    }

    /** A rewrite that selects no block makes no version. */
    private void recordCompaction(RewriteResult result) {
        if (result.removedBlockCount() > 0) {
            recordVersion(result.version());
        }
    }

    private void recordVersion(long version) {
        assertThat(version).isEqualTo(retainedVersions.isEmpty() ? 1 : retainedVersions.last() + 1);
        model.execute("CREATE TABLE v%d AS FROM t", version);
        retainedVersions.add(version);
        checkVersion(version);
        if (version > 1) {
            checkChanges(version - 1, version);
        }
    }

    /** Applying the changed rows to the first version must give each later one, or else the read must fail. */
    private void checkChanges(long fromVersion, long toVersion) {
        List<Long> versions =
                LongStream.rangeClosed(fromVersion + 1, toVersion).boxed().toList();
        if (!retainedVersions.containsAll(versions) || versions.stream().anyMatch(restoreVersions::contains)) {
            assertThatThrownBy(() -> TableChanges.open(database, "t", fromVersion, toVersion))
                    .isInstanceOfAny(TableResetException.class, VersionExpiredException.class);
            return;
        }
        // Every version has these columns, and the changes have the name that the last one has in the last version.
        String query = "SELECT #1, #2, #3, #4 FROM v%d";
        TableChanges changes = TableChanges.open(database, "t", fromVersion, toVersion);
        Multiset<String> rows = HashMultiset.create(model.queryRows("%s", query.formatted(fromVersion)));
        PeekingIterator<ChangedRows> iterator = Iterators.peekingIterator(changes.iterator());
        for (long version : versions) {
            Set<String> deleted = new HashSet<>();
            while (iterator.hasNext() && iterator.peek().version() == version) {
                ChangedRows changed = iterator.next();
                for (String row :
                        readRows(changed.rows(), changes.getSchema().columns().subList(0, 4))) {
                    // Each written row is unique, so one that is deleted and inserted was only copied.
                    boolean isValid = changed.kind() == ChangedRows.Kind.DELETE
                            ? rows.remove(row) && deleted.add(row)
                            : rows.add(row) && !deleted.contains(row);
                    assertThat(isValid)
                            .as("the %s of %s in version %s", changed.kind(), row, version)
                            .isTrue();
                }
            }
            assertSameRows(
                    "the changes up to version " + version,
                    List.copyOf(rows),
                    model.queryRows("%s", query.formatted(version)));
        }
        assertThat(iterator).isExhausted();
    }

    private void checkRetainedVersions() {
        assertThat(database.listHistory().stream().map(VersionInfo::version).filter(version -> version > 0))
                .containsExactlyElementsOf(retainedVersions.descendingSet());
        retainedVersions.forEach(this::checkVersion);
        String query = "SELECT count(*), sum(serial)::BIGINT, max(serial) FROM %s WHERE id < 3000";
        long version = drawRetainedVersion();
        VarveSql.runQuery(
                database.getSnapshot(version),
                query.formatted("t"),
                (columns, rows) -> assertThat(Iterables.getOnlyElement(rows).stream()
                                .map(String::valueOf)
                                .collect(Collectors.joining(",")))
                        .isEqualTo(model.queryRows("%s", query.formatted("v" + version))
                                .get(0)));
        checkChanges(Math.min(version, drawRetainedVersion()), version);
    }

    private void checkVersion(long version) {
        Snapshot snapshot = database.getSnapshot(version);
        TableSnapshot table = TableSnapshot.open(snapshot, "t");
        List<String> expected = model.queryRows("FROM v%d", version);
        List<String> actual = new ArrayList<>();
        table.scanBlocks(List.of())
                .forEach(
                        block -> actual.addAll(readRows(block, table.getSchema().columns())));
        assertThat(table.getSchema().columns())
                .extracting(Column::name)
                .isEqualTo(model.listColumnNames("v" + version));
        assertSameRows("version " + version, actual, expected);
        assertThat(table.computeSize().rowCount()).isEqualTo(expected.size());
    }

    private static void assertSameRows(String subject, List<String> actual, List<String> expected) {
        assertThat(Multisets.difference(HashMultiset.create(actual), HashMultiset.create(expected)))
                .as("unexpected rows of %s", subject)
                .isEmpty();
        assertThat(Multisets.difference(HashMultiset.create(expected), HashMultiset.create(actual)))
                .as("missing rows of %s", subject)
                .isEmpty();
    }

    private static List<String> readRows(RowBlock block, List<Column> columns) {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = block.readRows(columns, allocator)) {
            List<FieldVector> vectors = rows.getFieldVectors();
            return IntStream.range(0, rows.getRowCount())
                    .mapToObj(row -> vectors.stream()
                            .map(vector -> String.valueOf(vector.getObject(row)))
                            .collect(Collectors.joining(",")))
                    .toList();
        }
    }
}
