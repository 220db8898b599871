package io.varve.trino;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.table.TableSnapshot;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The table {@code orders} has 30 blocks, each with the 5,000 orders of one day. */
class PushdownTest extends TrinoTestBase {
    private static final int DAY_COUNT = 30;
    private static final int DAY_ROW_COUNT = 5000;

    private static Database orders;
    private static long dayBytes;

    @BeforeAll
    static void createTables() throws IOException {
        orders = createDatabase(generateName());
        for (int day = 0; day < DAY_COUNT; day++) {
            importRows(orders, "orders", """
                    SELECT id, TIMESTAMP '2026-10-01' + to_days(%d) + to_seconds(id %% %d) AS ts, md5(id::VARCHAR) AS note,
                        if(id %% 7 = 0, NULL, id) AS parent, if(id = 70000, 'nan'::DOUBLE, id) AS score
                    FROM range(%d, %d) AS ids(id)""".formatted(
                            day, DAY_ROW_COUNT, day * DAY_ROW_COUNT, (day + 1) * DAY_ROW_COUNT));
        }
        importRows(
                orders,
                "days",
                "SELECT TIMESTAMP '2026-10-01' + to_days(day::INTEGER) AS start, 'day-' || day AS label FROM range(30) AS days(day)");
        dayBytes =
                TableSnapshot.open(orders.getSnapshot(), "orders").computeSize().storedBytes() / DAY_COUNT;
    }

    @BeforeEach
    void selectSchema() throws SQLException {
        connection.setSchema(orders.getName());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), max(note) FROM orders WHERE ts >= TIMESTAMP '2026-10-05' AND ts < TIMESTAMP '2026-10-05 23:00:00'",
                "SELECT count(*), max(note) FROM orders WHERE CAST(ts AS DATE) = DATE '2026-10-05'",
                "SELECT count(*), max(note) FROM orders WHERE id IN (7, 8, 4000)",
                "SELECT count(*), max(note) FROM orders JOIN days ON ts = start WHERE label = 'day-9'",
                "SELECT id, note FROM orders ORDER BY ts DESC, id LIMIT 20",
                "SELECT count(note) FROM (SELECT note FROM orders LIMIT 10)"
            })
    void selectiveQueryReadsAtMostTwiceTheBytesOfOneDay(String sql) throws SQLException {
        assertThat(countReadBytes(sql)).isBetween(1L, 2 * dayBytes);
    }

    @Test
    void scanReadsOnlyItsColumns() throws SQLException {
        assertThat(countReadBytes("SELECT max(note) FROM orders")).isGreaterThan(DAY_COUNT * dayBytes / 2);
        assertThat(countReadBytes("SELECT sum(id) FROM orders")).isLessThan(DAY_COUNT * dayBytes / 10);
    }

    @Test
    void countReadsNoBlock() throws SQLException {
        // Trino counts the 9 bytes of the result as input.
        assertThat(countReadBytes("SELECT count(*) FROM orders")).isLessThan(10);
        assertThat(countReadBytes("SELECT count(*), count(1) + 1, sum(2) FROM orders"))
                .isZero();
        assertThat(queryTrino("EXPLAIN SELECT count(*) FROM orders").toString()).contains(" count(*)]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM orders WHERE id < 10",
                "SELECT count(*) FROM orders WHERE id % 2 = 0",
                "SELECT count(*) FROM orders WHERE id < 0",
                "SELECT count(*) FILTER (WHERE id < 10) FROM orders",
                "SELECT count(parent) FROM orders",
                "SELECT count(*) FROM orders WHERE parent IS NULL",
                "SELECT count(*) FROM orders WHERE parent IS NULL OR parent = 8",
                "SELECT count(*) FROM orders WHERE parent <> 8",
                "SELECT count(*) FROM orders WHERE score <> 8",
                "SELECT count(*) FROM orders WHERE NOT score < 100000",
                "SELECT count(*) FROM orders WHERE id < 5 OR id BETWEEN 4999 AND 5000 OR id > 149990",
                "SELECT count(note) FROM (SELECT note FROM orders LIMIT 12345)",
                "SELECT count(note) FROM (SELECT note FROM orders WHERE id % 10000 = 1 LIMIT 12)",
                "SELECT count(*) FROM (SELECT id FROM orders ORDER BY id DESC LIMIT 10) WHERE id < 149995",
                "SELECT count(*) FROM (SELECT ts FROM orders ORDER BY ts LIMIT 10) JOIN days ON ts = start WHERE label = 'day-9'",
                "SELECT count(*) FROM orders JOIN days ON ts = start WHERE label = 'absent'",
                "SELECT count(*) FROM orders LEFT JOIN (SELECT * FROM days WHERE label = 'day-9') ON ts = start",
                "SELECT * FROM (SELECT count(*) AS row_count FROM orders) WHERE row_count > 5 ORDER BY 1 LIMIT 1",
                "SELECT id FROM orders ORDER BY parent NULLS FIRST, id DESC LIMIT 3",
                "SELECT id FROM orders WHERE id < 70000 ORDER BY id DESC LIMIT 3",
                "SELECT id FROM orders ORDER BY id LIMIT 3 OFFSET 7000"
            })
    void resultEqualsThatOfVarveSql(String sql) throws SQLException {
        // Trino's grammar has the offset first.
        assertSameRows(
                queryTrino(sql.replaceFirst("(LIMIT \\d+) (OFFSET \\d+)", "$2 $1")),
                queryVarve(orders.getSnapshot(), sql));
    }

    @Test
    void statisticsHaveTheRowCount() throws SQLException {
        assertThat(queryTrino("SHOW STATS FOR orders").getLast()).contains((double) DAY_COUNT * DAY_ROW_COUNT);
    }

    /** Also compares the result. */
    private long countReadBytes(String sql) throws SQLException {
        TrinoServer.Result result = TrinoServer.runQuery(connection, sql);
        assertSameRows(result.rows(), queryVarve(orders.getSnapshot(), sql));
        return result.stats().getPhysicalInputBytes();
    }
}
