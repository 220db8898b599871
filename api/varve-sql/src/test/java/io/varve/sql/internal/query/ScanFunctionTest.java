package io.varve.sql.internal.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.TableSchema;
import java.util.List;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScanFunctionTest {
    /** With two columns, this is more than one call's lists hold. */
    private static final int BATCH_ROW_COUNT = 140_001;

    private static final TableSchema SCHEMA =
            TableSchema.of(new Column("id", ColumnType.BIGINT), new Column("name", ColumnType.VARCHAR));

    /** A plan that extracted the values only after a join, a sort or a limit would store the lists with each row, and exceed the memory. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM #",
                "SELECT count(*) FROM #",
                "FROM # WHERE id % 300 = 0",
                "SELECT count(name) > 0 FROM (FROM # LIMIT 8000)",
                "FROM # ORDER BY name DESC, id LIMIT 5000",
                "FROM # AS a JOIN # AS b USING (id)",
                "FROM range(9000) AS r(id) LEFT JOIN # USING (id)",
                "FROM # WHERE id IN (SELECT id + 1 FROM # WHERE name LIKE '%7')",
                "FROM # AS a WHERE id > (SELECT avg(id) FROM # AS b WHERE a.name = b.name)",
                "FROM # QUALIFY row_number() OVER (PARTITION BY name ORDER BY id) = 1"
            })
    void listsGiveTheRowsOfATable(String query) {
        try (SqlSession session = SqlSession.openAsync().join()) {
            session.execute("SET threads = 2; SET memory_limit = '300MB'; SET max_temp_directory_size = '0B'");
            RowSource rows = columns -> Stream.of(0, BATCH_ROW_COUNT)
                    .<RowSource.Batch>map(firstId -> allocator -> createRows(columns, firstId, allocator))
                    .iterator();
            session.createTableView("listed", SCHEMA, rows, 2 * BATCH_ROW_COUNT);
            session.execute(
                    "CREATE TABLE expected AS SELECT range AS id, if(id % 11 = 0, NULL, 'customer-' || id % 20011) AS name FROM range("
                            + 2 * BATCH_ROW_COUNT + ")");

            assertThat(digestResult(session, query.replace("#", "listed")))
                    .isEqualTo(digestResult(session, query.replace("#", "expected")));
        }
    }

    private static String digestResult(SqlSession session, String query) {
        return session.query("SELECT count(*) || ' ' || sum(hash(result)) FROM (" + query + ") AS result", result -> {
            assertThat(result.next()).isTrue();
            assertThat(result.getString(1)).isNotNull();
            return result.getString(1);
        });
    }

    private static VectorSchemaRoot createRows(List<Column> columns, int firstId, BufferAllocator allocator) {
        List<FieldVector> vectors = columns.stream()
                .map(column -> SCHEMA.toArrowSchema().findField(column.name()).createVector(allocator))
                .toList();
        for (FieldVector vector : vectors) {
            for (int row = 0; row < BATCH_ROW_COUNT; row++) {
                int id = firstId + row;
                if (vector instanceof BigIntVector ids) {
                    ids.setSafe(row, id);
                } else if (id % 11 != 0) {
                    ((VarCharVector) vector).setSafe(row, ("customer-" + id % 20011).getBytes(UTF_8));
                }
            }
        }
        VectorSchemaRoot rows = new VectorSchemaRoot(vectors);
        rows.setRowCount(BATCH_ROW_COUNT);
        return rows;
    }
}
