package io.varve.sql.internal.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.server.EmbeddedVarve;
import io.varve.server.NodeOptions;
import io.varve.sql.VarveSql;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.Table;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import io.varve.table.WriteOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the answers to seeded queries with those of DuckDB on a copy of all rows, without its optimizer. The column is added,
 * widened and renamed between the blocks, and each block has two of the type's edge values and nulls.
 */
@Tag("slow")
class SkippingDifferentialTest {
    private static final int QUERY_COUNT = Integer.getInteger("varve.queryCount", 60);
    private static final long SEED = Long.getLong("varve.seed", 1);

    private static final List<String> NUMBERS = List.of(
            "'-inf'::DOUBLE",
            "-1e30",
            "-9223372036854775808",
            "-2.5",
            "-1",
            "-0.0::DOUBLE",
            "0",
            "0.1",
            "0.1::FLOAT",
            "0.5",
            "1",
            "2.5",
            "127",
            "16777217",
            "9007199254740993",
            "9223372036854775807",
            "18446744073709551615",
            "1e30",
            "'inf'::DOUBLE",
            "'nan'::DOUBLE");
    private static final List<String> NUMBER_OPERANDS = List.of(
            "TRY_CAST(x AS FLOAT)",
            "x::DOUBLE",
            "TRY_CAST(x AS INTEGER)",
            "TRY_CAST(x AS DECIMAL(10,1))",
            "x::VARCHAR");
    private static final List<String> TIMES = List.of(
            "'-infinity'",
            "TIMESTAMP '1000-01-01'",
            "TIMESTAMP_NS '1969-12-31 23:59:59.999999999'",
            "DATE '1970-01-01'",
            "DATE '2026-01-31'",
            "TIMESTAMP '2026-02-28 23:59:59.6'",
            "DATE '2026-03-01'",
            "TIMESTAMPTZ '2026-03-01 01:00:00+02'",
            "'2026-03-31 12:00:00'",
            "TIMESTAMP_NS '2026-12-31 23:59:59.999999999'",
            "DATE '2027-01-01'",
            "TIMESTAMP '9999-12-31'",
            "'infinity'");
    private static final List<String> TIME_OPERANDS = List.of(
            "x::DATE",
            "x::TIMESTAMP::TIMESTAMP_S",
            "x::TIMESTAMPTZ",
            "date_trunc('month', x)",
            "date_trunc('week', x)",
            "x + INTERVAL 1 MONTH",
            "x - INTERVAL '1 month 12 hours'",
            "x::TIMESTAMP AT TIME ZONE 'Asia/Tokyo'",
            "make_date(year(x), 1, 1)");
    private static final List<String> TEXTS = List.of(
            "''",
            "'10'",
            "'9'",
            "'B'",
            "'a'",
            "'a' || chr(0)",
            "'ab'",
            "'b' COLLATE NOCASE",
            "repeat('z', 31) || '\u00e9'",
            "repeat('z', 32)",
            "repeat('z', 40) || 'a'",
            "repeat('z', 40) || 'b'",
            "'\u00e9'",
            "chr(65535)",
            "chr(1114111)");
    private static final List<String> TEXT_OPERANDS = List.of("lower(x)", "x COLLATE NOCASE", "x::VARCHAR");
    private static final List<String> UUIDS = Stream.of("00000000", "00000001", "7fffffff", "80000000", "FFFFFFFF")
            .flatMap(start -> Stream.of("0000", "7fff", "8000")
                    .map(middle -> "'%s-0000-0000-%s-000000000000'".formatted(start, middle)))
            .toList();
    private static final List<String> OTHERS = List.of(
            "'true'",
            "'0'",
            "'1'",
            "'a'",
            "'b'",
            "'12:00:00'",
            "'09:00:00+05'",
            "'1 day'",
            "'25 hours'",
            "'[1]'",
            "'[0, 2]'",
            "'00000000-0000-0000-0000-000000000001'",
            "'ffffffff-0000-0000-0000-000000000000'");

    @AutoClose
    private final EmbeddedVarve varve = EmbeddedVarve.open(
            new MemoryObjectStore(), NodeOptions.builder().shardCount(1).build());

    @AutoClose
    private final SqlSession reference = SqlSession.openAsync().join();

    private final Random random = new Random(SEED);
    private List<String> values = List.of();
    private List<String> operands = List.of();

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "TINYINT | BIGINT | true",
                "UINTEGER | UBIGINT | true",
                "INTEGER | DOUBLE | true",
                "FLOAT | FLOAT | true",
                "FLOAT | DOUBLE | true",
                "DECIMAL(9,1) | DECIMAL(38,5) | true",
                "BIGINT | HUGEINT | false",
                "VARCHAR | VARCHAR | true",
                "DATE | DATE | true",
                "TIMESTAMP_S | TIMESTAMP_S | true",
                "TIMESTAMP | TIMESTAMP | true",
                "TIMESTAMP_NS | TIMESTAMP_NS | true",
                "TIMESTAMP WITH TIME ZONE | TIMESTAMP WITH TIME ZONE | true",
                "BOOLEAN | BOOLEAN | false",
                "ENUM('b', 'a') | ENUM('b', 'a') | false",
                "UUID | UUID | true",
                "TIME | TIME | false",
                "INTERVAL | INTERVAL | false",
                "JSON | JSON | false",
                "BLOB | BLOB | false",
                "INTEGER[] | INTEGER[] | false"
            })
    void skippingChangesNoAnswer(String firstType, String lastType, boolean hasBounds) {
        random.setSeed(SEED + (firstType + lastType).hashCode());
        boolean isTime = lastType.matches("DATE|TIMESTAMP.*");
        boolean isNumber = lastType.matches(".*INT|FLOAT|DOUBLE|DECIMAL.*");
        values = isTime ? TIMES : isNumber ? NUMBERS : lastType.equals("UUID") ? UUIDS : hasBounds ? TEXTS : OTHERS;
        operands = isTime
                ? TIME_OPERANDS
                : isNumber ? NUMBER_OPERANDS : values.equals(TEXTS) ? TEXT_OPERANDS : List.of("x::VARCHAR");
        Snapshot snapshot = createTable(new ColumnType(firstType), new ColumnType(lastType));
        TableSnapshot table = TableSnapshot.open(snapshot, "t");
        reference.createView("blocks", table.getSchema(), RowSource.ofBlocks(table.scanBlocks(List.of())));
        reference.execute("CREATE TABLE t AS FROM blocks; PRAGMA disable_optimizer");
        TableSnapshot keys = TableSnapshot.open(snapshot, "keys");
        reference.createView("keys", keys.getSchema(), RowSource.ofBlocks(keys.scanBlocks(List.of())));

        int skippingCount = 0;
        int comparedCount = 0;
        for (int attempt = 0; comparedCount < (hasBounds ? QUERY_COUNT : QUERY_COUNT / 4); attempt++) {
            assertThat(attempt).as("attempts to generate a valid query").isLessThan(100 * QUERY_COUNT);
            String query =
                    "SELECT concat_ws(' ', count(*), sum(id), sum(hash(x, padding))) FROM (" + generateQuery() + ")";
            String expected;
            try {
                expected = reference.query(query, result -> result.next() ? result.getString(1) : "");
            } catch (TableException e) {
                // DuckDB cannot compare the operands.
                continue;
            }
            List<Object> actual = new ArrayList<>();
            AtomicLong scannedBytes = new AtomicLong();
            try {
                VarveSql.runQuery(
                        snapshot, query, false, (columns, rows) -> rows.forEach(actual::addAll), scannedBytes::set);
            } catch (TableException e) {
                // The optimizer may evaluate a failing cast that the written order of the terms avoids.
                assertThat(e).as(query).hasMessageContaining("Conversion Error");
                continue;
            }
            assertThat(actual).as(query).containsExactly(expected);
            comparedCount++;
            skippingCount += scannedBytes.get() < table.computeSize().storedBytes() / 2 ? 1 : 0;
        }
        assertThat(skippingCount).isGreaterThanOrEqualTo(hasBounds ? QUERY_COUNT / 10 : 0);
    }

    private String generateQuery() {
        return switch (random.nextInt(12)) {
            case 8, 9 ->
                "FROM t WHERE %s ORDER BY %s %s, id LIMIT %s"
                        .formatted(
                                generatePredicate(1),
                                choose(List.of("x", "id")),
                                choose(List.of("ASC", "DESC")),
                                1 + random.nextInt(100));
            case 10 ->
                "SELECT t.* FROM t %s JOIN (SELECT x AS key FROM keys WHERE %s) ON %s = key"
                        .formatted(
                                choose(List.of("INNER", "INNER", "LEFT", "RIGHT", "SEMI", "ANTI")),
                                generatePredicate(1),
                                random.nextInt(3) == 0 ? "(" + choose(operands) + ")" : "x");
            case 11 ->
                "FROM t WHERE %1$s %2$s (SELECT %1$s FROM keys WHERE %3$s)"
                        .formatted(choose(List.of("x", "id")), choose(List.of("IN", "NOT IN")), generatePredicate(0));
            case 0 ->
                "FROM t ORDER BY x %s, id LIMIT %s OFFSET %s"
                        .formatted(
                                choose(List.of("ASC", "DESC", "NULLS FIRST", "DESC NULLS FIRST")),
                                1 + random.nextInt(300),
                                random.nextInt(3));
            case 1 ->
                "WITH c AS (FROM t) FROM c WHERE %s UNION ALL FROM c WHERE %s"
                        .formatted(generatePredicate(1), generatePredicate(1));
            case 2 ->
                "SELECT t.* FROM range(0, 9000, 7) r(n) %s JOIN t ON n = id %s (%s)"
                        .formatted(
                                choose(List.of("INNER", "LEFT", "FULL")),
                                choose(List.of("AND", "WHERE")),
                                generatePredicate(1));
            default -> "FROM t WHERE " + generatePredicate(2);
        };
    }

    private String generatePredicate(int depth) {
        String operand = random.nextInt(3) == 0 ? "(" + choose(operands) + ")" : "x";
        return switch (random.nextInt(depth == 0 ? 7 : 10)) {
            case 0, 1 ->
                operand + " " + choose(List.of("=", "<", "<=", ">", ">=", "<>", "IS NOT DISTINCT FROM")) + " "
                        + chooseValue();
            case 2 -> chooseValue() + " " + choose(List.of("=", "<", ">=")) + " " + operand;
            case 3 -> operand + " BETWEEN " + chooseValue() + " AND " + chooseValue();
            case 4 ->
                operand + " IN ("
                        + Stream.generate(this::chooseValue)
                                .limit(1 + random.nextInt(7))
                                .collect(Collectors.joining(", "))
                        + ")";
            case 5 -> operand + " = " + chooseValue();
            case 6 ->
                choose(List.of(
                        "x IS NULL",
                        "starts_with(x, " + chooseValue() + ")",
                        "year(x) = 2026",
                        "id = " + random.nextInt(9000)));
            case 7 -> "NOT (" + generatePredicate(depth - 1) + ")";
            default ->
                "(%s) %s (%s)"
                        .formatted(
                                generatePredicate(depth - 1),
                                choose(List.of("AND", "OR")),
                                generatePredicate(depth - 1));
        };
    }

    private String chooseValue() {
        return random.nextInt(30) == 0 ? "NULL" : "(" + choose(values) + ")";
    }

    private String choose(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private Snapshot createTable(ColumnType firstType, ColumnType lastType) {
        varve.getClient().createDatabase("db");
        Database database = varve.getClient().getDatabase("db");
        Table table = new Table(database, "t");
        appendBlock(database, 0, "");
        table.addColumn(new Column("old", firstType), WriteOptions.DEFAULT);
        for (int index = 0; index < values.size(); index += 2) {
            appendBlock(database, 1 + index, formatValues(index, firstType, "old"));
        }
        table.widenColumn("old", lastType, WriteOptions.DEFAULT);
        table.renameColumn("old", "x", WriteOptions.DEFAULT);
        for (int index = 0; index < values.size(); index++) {
            appendBlock(database, 1 + values.size() + index, formatValues(index, lastType, "x"));
        }
        String keys = IntStream.range(0, values.size())
                .mapToObj(index -> "SELECT %s::BIGINT AS id, try((%s)::%s) AS x"
                        .formatted(300 * index, values.get(index), lastType.toSql()))
                .collect(Collectors.joining(" UNION ALL "));
        try (VectorSchemaRoot rows =
                reference.queryBatch(keys, new TableSchema(reference.describeQuery(keys)), values.size())) {
            new Table(database, "keys").append(rows, WriteOptions.DEFAULT);
        }
        return database.getSnapshot();
    }

    private String formatValues(int index, ColumnType type, String name) {
        return ", CASE n %% 3 WHEN 0 THEN try((%s)::%4$s) WHEN 1 THEN try((%s)::%4$s) END::%4$s AS %s"
                .formatted(values.get(index), values.get((index + 2) % values.size()), name, type.toSql());
    }

    /** The padding makes the block large enough to be read by columns. */
    private void appendBlock(Database database, int blockIndex, String furtherColumns) {
        String query =
                "SELECT %s * 200 + n AS id, (SELECT string_agg(sha256(n || '-' || i), '' ORDER BY i) FROM range(6) r(i)) AS padding%s FROM range(200) r(n)"
                        .formatted(blockIndex, furtherColumns);
        try (VectorSchemaRoot rows =
                reference.queryBatch(query, new TableSchema(reference.describeQuery(query)), 200)) {
            new Table(database, "t").append(rows, WriteOptions.DEFAULT);
        }
    }
}
