package io.varve.sql.internal.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.varve.client.Database;
import io.varve.server.EmbeddedVarve;
import io.varve.server.NodeOptions;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.table.Column;
import io.varve.table.ColumnRange;
import io.varve.table.ColumnType;
import io.varve.table.Table;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import io.varve.table.WriteOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the blocks that a predicate's ranges select with DuckDB's answer, in tables with one row in each block. */
@Tag("slow")
class BlockSkippingTest {
    private static final List<String> NUMBERS = List.of(
            "-1",
            "0",
            "-0.0",
            "1",
            "0.1",
            "0.09999999999",
            "0.10000000001",
            "0.5",
            "1.5",
            "127",
            "128",
            "16777216",
            "16777217",
            "9007199254740992",
            "9007199254740993",
            "999999999999999999",
            "1e18",
            "1::FLOAT",
            "0.1::FLOAT",
            "1e30::FLOAT",
            "'1'",
            "'0.6'",
            "'nan'",
            "true");
    private static final List<String> TEXTS = List.of(
            "''",
            "'a'",
            "'B'",
            "'b'",
            "'\u00e9'",
            "'d' COLLATE NOCASE",
            "'f' COLLATE NOACCENT",
            "'10'",
            "'9'",
            "9",
            "'b'::ENUM('b', 'a')",
            "'" + "z".repeat(100) + "a'",
            "'" + "z".repeat(100) + "b'");
    private static final List<String> TIMES = List.of(
            "'2027-01-08'",
            "'2027-01-09'",
            "'2027-01-08 12:00:00'",
            "'2027-01-08 12:00:00.6'",
            "'2027-01-08 12:00:00.000000001'",
            "'2027-01-08 23:59:59.9999'",
            "'2027-01-08 12:00:00+02'",
            "DATE '2027-01-08'",
            "DATE '2027-01-08 12:00:00'",
            "TIMESTAMP '2027-01-08'",
            "TIMESTAMP '2027-01-08 12:00:00'",
            "TIMESTAMP_S '2027-01-08 12:00:00'",
            "'0001-01-01'",
            "'9999-12-31'");
    private static final int INTERVAL_COUNT = 150;

    @AutoClose
    private final EmbeddedVarve varve = EmbeddedVarve.open(
            new MemoryObjectStore(), NodeOptions.builder().shardCount(1).build());

    @AutoClose
    private final SqlSession session = SqlSession.openAsync().join();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TINYINT",
                "BIGINT",
                "UBIGINT",
                "DECIMAL(18,11)",
                "DECIMAL(38,0)",
                "DECIMAL(38,20)",
                "FLOAT",
                "DOUBLE",
                "VARCHAR",
                "DATE",
                "TIMESTAMP_S",
                "TIMESTAMP",
                "TIMESTAMP_NS",
                "TIMESTAMP WITH TIME ZONE"
            })
    void skipsNoBlockWithMatchingRow(String type) {
        List<String> literals = type.equals("VARCHAR") ? TEXTS : type.matches("DATE|TIME.*") ? TIMES : NUMBERS;
        TableSchema schema = TableSchema.of(new Column("id", ColumnType.BIGINT), new Column("x", new ColumnType(type)));
        TableSnapshot table = createTable(schema, literals);
        session.createView("blocks", schema, RowSource.ofBlocks(table.scanBlocks(List.of())));
        session.execute("CREATE TABLE t AS FROM blocks");

        int skippedCount = 0;
        for (String predicate : listPredicates(literals)) {
            String query = "SELECT id FROM t WHERE " + predicate;
            List<ColumnRange> ranges = FilterFinder.listRanges(
                    FilterFinder.findFilters(session, query, List.of("t"), Map.of(), Optimizers.QUERY_PLAN)
                            .get("t"));
            List<Long> scannedIds = Streams.stream(table.scanBlocks(ranges, List.of()))
                    .map(block -> block.getInfo().getId())
                    .toList();
            skippedCount += literals.size() - scannedIds.size();
            assertThat(queryIds(query)).as(predicate).isSubsetOf(scannedIds);
        }
        assertThat(skippedCount).isPositive();
    }

    /** The id of each row is that of its block. */
    private TableSnapshot createTable(TableSchema schema, List<String> literals) {
        varve.getClient().createDatabase("db");
        Database database = varve.getClient().getDatabase("db");
        for (int index = 0; index < literals.size(); index++) {
            String query = "SELECT %d::BIGINT AS id, TRY_CAST(%s AS %s) AS x"
                    .formatted(
                            index + 1,
                            literals.get(index),
                            schema.getColumn("x").type());
            try (VectorSchemaRoot rows = session.queryBatch(query, schema, 1)) {
                new Table(database, "t").append(rows, WriteOptions.DEFAULT);
            }
        }
        return TableSnapshot.open(database.getSnapshot(), "t");
    }

    private static List<String> listPredicates(List<String> literals) {
        Random random = new Random(1);
        return Stream.concat(
                        literals.stream()
                                .flatMap(literal -> Stream.of("x = " + literal, "x <= " + literal, literal + " <= x")),
                        Stream.generate(() -> "x BETWEEN %s AND %s"
                                        .formatted(
                                                literals.get(random.nextInt(literals.size())),
                                                literals.get(random.nextInt(literals.size()))))
                                .limit(INTERVAL_COUNT))
                .toList();
    }

    /** Returns no id if DuckDB cannot compare the operands. */
    private List<Long> queryIds(String query) {
        List<Long> ids = new ArrayList<>();
        try {
            return session.query(query, result -> {
                while (result.next()) {
                    ids.add(result.getLong(1));
                }
                return ids;
            });
        } catch (TableException e) {
            assertThat(e).hasMessageMatching("(?s).*(Conversion|Binder) Error.*");
            return List.of();
        }
    }
}
