package io.varve.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.spark.driver.DriverMain.Command;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares whole queries with those on the same rows in Parquet, above all the plans in which several nodes share a scan. */
class QueryPlanTest extends SparkTestBase {
    private static final Map<String, String> ROWS_BY_TABLE = Map.of(
            "orders",
            "SELECT id, id % 7 AS shop FROM range(0, 100000, 1, 10)",
            "refunds",
            "SELECT id * 3 AS order_id, id % 2 AS state FROM range(100)",
            // A level of 500 nodes, followed by levels of 20. Each level is in another block.
            "edges",
            "SELECT id AS parent, if(id % 10000 < 20, id + 10000, -1) AS child FROM range(0, 100000, 1, 10)");

    private static final List<String> QUERIES = List.of(
            "SELECT count(*) FROM orders o WHERE NOT EXISTS"
                    + " (SELECT 1 FROM refunds r WHERE r.order_id + 1 = o.id AND r.state = 1 GROUP BY r.state HAVING count(*) > 0)",
            "SELECT count(*) FROM orders o WHERE NOT EXISTS (SELECT state FROM refunds r WHERE r.order_id = o.id AND r.state = 1"
                    + " EXCEPT SELECT state FROM refunds r WHERE r.order_id = o.id AND r.state = 0)",
            "SELECT count(*), count(latest) FROM (SELECT (SELECT state FROM refunds r WHERE r.order_id = o.id AND r.state = 1"
                    + " ORDER BY state LIMIT 1) AS latest FROM orders o)",
            "SELECT count(*), sum(rank) FROM orders o LEFT JOIN LATERAL (SELECT row_number() OVER (ORDER BY state) AS rank"
                    + " FROM refunds r WHERE r.order_id + 1 = o.id AND r.state = 1)",
            "WITH shared AS (SELECT * FROM orders WHERE shop < 5) SELECT count(*) FROM shared"
                    + " UNION ALL SELECT count(*) FROM shared JOIN refunds ON id = order_id WHERE state = 1 ORDER BY 1",
            "SELECT count(*) FROM orders WHERE id NOT IN (SELECT order_id FROM refunds WHERE state = 1)",
            "SELECT count(*), count(state) FROM orders FULL JOIN (SELECT * FROM refunds WHERE state = 1) ON id = order_id",
            "WITH RECURSIVE tree(node, depth) AS (SELECT id, 1 FROM orders WHERE id < 500 UNION ALL"
                    + " SELECT child, depth + 1 FROM edges JOIN tree ON parent = node WHERE depth < 6)"
                    + " SELECT depth, count(*) FROM tree GROUP BY depth ORDER BY depth");

    @AfterEach
    void resetSession() {
        spark.runQuery("RESET spark.sql.autoBroadcastJoinThreshold");
    }

    @Test
    void resultsEqualThoseOfParquet() {
        compareResults(QUERIES);
    }

    @Test
    @ExpectedToFail(
            "Spark 4.1 cannot plan a runtime filter from the left side of a recursive join, for partitioned Parquet too")
    void recursionCanBeTheLeftSideOfItsJoin() {
        compareResults(
                List.of(
                        "WITH RECURSIVE tree(node, depth) AS (SELECT id, 1 FROM orders WHERE id < 500 UNION ALL"
                                + " SELECT child, depth + 1 FROM tree JOIN edges ON parent = node WHERE depth < 6) SELECT count(*) FROM tree"));
    }

    private void compareResults(List<String> queries) {
        // Spark filters only the side of a join that it does not broadcast.
        spark.runQuery("SET spark.sql.autoBroadcastJoinThreshold = 200k");
        ROWS_BY_TABLE.forEach((table, sql) -> {
            Map<String, String> path = Map.of("path", directory.resolve(table).toString());
            spark.runCommand(new Command("write", "", sql, "parquet", "append", path));
            spark.runCommand(new Command("load", table, "", "parquet", "", path));
        });
        List<List<List<String>>> expected =
                queries.stream().map(spark::runQuery).toList();
        assertThat(expected).noneMatch(List::isEmpty);

        ROWS_BY_TABLE.forEach((table, sql) -> {
            spark.writeRows(sql, "append", varve.getOptions(table));
            spark.loadTable(table, varve.getOptions(table));
        });
        SoftAssertions.assertSoftly(softly -> {
            for (int index = 0; index < queries.size(); index++) {
                softly.assertThat(spark.runQuery(queries.get(index)))
                        .as(queries.get(index))
                        .isEqualTo(expected.get(index));
            }
        });
    }
}
