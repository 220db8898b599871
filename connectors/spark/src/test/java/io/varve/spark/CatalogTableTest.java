package io.varve.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses the table {@code t} under the name {@code listed} of Spark's catalog. */
class CatalogTableTest extends SparkTestBase {
    @AfterEach
    void resetSession() {
        spark.runQuery("DROP TABLE IF EXISTS listed");
        for (String option : List.of("endpoints", "version", "idempotencyKey")) {
            spark.runQuery("RESET spark.datasource.varve." + option);
        }
    }

    @Test
    void queryReadsTheLatestVersion() {
        varve.appendRows("t", "SELECT 1 AS id");
        createTable("", varve.getOptions("t"));
        spark.runQuery("INSERT INTO listed VALUES (2)");
        assertThat(spark.runQuery("SELECT sum(id) FROM listed")).containsExactly(List.of("3"));
        varve.appendRows("t", "SELECT 4 AS id");
        assertThat(spark.runQuery("SELECT sum(id) FROM listed")).containsExactly(List.of("7"));
        assertThat(spark.runQuery("SELECT sum(id) FROM listed WITH (version = 1)"))
                .containsExactly(List.of("1"));
        spark.runQuery("DROP TABLE listed");
        assertSameResult("SELECT * FROM t ORDER BY id");
    }

    @Test
    void sessionSettingsAreDefaults() {
        varve.appendRows("t", "SELECT 1 AS id");
        Map<String, String> options = varve.getOptions("t");
        spark.runQuery("SET spark.datasource.varve.endpoints = " + options.remove("endpoints"));
        createTable("", options);

        spark.runQuery("SET spark.datasource.varve.idempotencyKey = job-1");
        spark.runQuery("INSERT INTO listed VALUES (2)");
        spark.runQuery("INSERT INTO listed VALUES (2)");
        assertThat(spark.runQuery("SELECT sum(id) FROM listed")).containsExactly(List.of("3"));

        spark.runQuery("SET spark.datasource.varve.version = 1");
        assertThat(spark.runQuery("SELECT sum(id) FROM listed")).containsExactly(List.of("1"));
        assertThat(spark.runQuery("SELECT sum(id) FROM listed WITH (version = 2)"))
                .containsExactly(List.of("3"));
    }

    @Test
    void changesNeedTheirColumn() {
        varve.appendRows("t", "SELECT 1 AS id");
        varve.upsertRows("t", "SELECT 1 AS id");
        createTable("", varve.getOptions("t"));
        assertRefused(
                () -> spark.runQuery("SELECT * FROM listed WITH (changes = true, fromVersion = 1)"),
                "needs the column '_change'");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "BIGINT | 1.9D",
                "DECIMAL(12,2) | 0.125BD",
                "DOUBLE | 9007199254740993L",
                "TIMESTAMP | TIMESTAMP_LTZ '2027-01-01 00:00:00Z'"
            })
    void insertChangesNoValue(String type, String value) {
        varve.appendRows("t", "SELECT NULL::%s AS amount".formatted(type));
        createTable("", varve.getOptions("t"));
        for (String insert : List.of("INTO listed", "INTO listed (amount)", "OVERWRITE listed")) {
            assertRefused(() -> spark.runQuery("INSERT %s VALUES (%s)".formatted(insert, value)), "'amount'");
        }
    }

    @Test
    void insertMatchesColumnsAsItsSyntaxSays() {
        varve.appendRows("t", "SELECT 0::BIGINT AS a, 0::DOUBLE AS b, [{'x': 0, 'y': 0}] AS c");
        createTable("", varve.getOptions("t"));
        spark.runQuery("INSERT OVERWRITE listed SELECT 1 AS b, 0.1 AS a, array(named_struct('y', 1, 'x', 2))");
        spark.runQuery("INSERT INTO listed VALUES (2, NULL, DEFAULT)");
        spark.runQuery("INSERT INTO listed (b, a) VALUES (30, 3)");
        spark.runQuery("INSERT INTO listed BY NAME SELECT array(named_struct('y', 1, 'x', 2)) AS c, 40 AS b, 4 AS a");
        spark.runQuery(
                "FROM range(1) INSERT INTO listed SELECT 5 AS b, 50 AS a, NULL INSERT INTO listed (b, a) SELECT 60, 6");
        assertThat(varve.runQuery("SELECT concat_ws(' ', a, b, c[1].x) FROM t ORDER BY a"))
                .map(row -> row.get(0))
                .containsExactly("1 0.1 1", "2", "3 30.0", "4 40.0 2", "5 50.0", "6 60.0");
        assertRefused(() -> spark.runQuery("INSERT INTO listed VALUES (7)"), "has 1 values for the 3 columns");
    }

    @ParameterizedTest
    @ValueSource(strings = {"STRING DEFAULT 'none'", "STRING NOT NULL", "VARCHAR(2)", "CHAR(3)"})
    void insertIgnoresNoDeclaredConstraint(String declaration) {
        varve.appendRows("t", "SELECT 1 AS id, 'no' AS note");
        createTable("(id INT, note " + declaration + ")", varve.getOptions("t"));
        assertRefused(() -> spark.runQuery("INSERT INTO listed (id) VALUES (2)"), "Column 'note' is declared with");
        assertThat(spark.runQuery("SELECT id FROM listed")).containsExactly(List.of("1"));
    }

    @Test
    void newTableGetsTheDeclaredColumns() {
        createTable("(id BIGINT, note STRING)", varve.getOptions("t"));
        assertRefused(() -> spark.runQuery("INSERT INTO listed VALUES (1.9, 'a')"), "does not exist");
        spark.runQuery("INSERT INTO listed VALUES (1L, NULL::STRING)");
        assertThat(varve.runQuery("SELECT typeof(id), count(note) FROM t GROUP BY 1"))
                .containsExactly(List.of("BIGINT", "0"));
    }

    private static void createTable(String columns, Map<String, String> options) {
        spark.runQuery("CREATE TABLE listed " + columns + " USING varve OPTIONS (" + formatOptions(options) + ")");
    }
}
