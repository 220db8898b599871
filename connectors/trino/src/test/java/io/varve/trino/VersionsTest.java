package io.varve.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trino.jdbc.TrinoConnection;
import io.varve.client.Snapshot;
import io.varve.localcluster.Polling;
import io.varve.server.security.Permission;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.Table;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which version a query reads, through changes of rows and of the schema, and through an expiry. */
class VersionsTest extends TrinoTestBase {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void rowsFollowUpsertsAndSchemaChanges() throws IOException, SQLException {
        Table table = new Table(database, "t");
        importRows(
                database,
                "t",
                "SELECT id::INTEGER AS id, id::SMALLINT AS amount, 'old' AS name, [id::SMALLINT] AS parts FROM range(3000) AS ids(id)");
        importRows(database, "t", "SELECT * REPLACE (-amount AS amount) FROM t WHERE id % 100 = 7", "id");
        assertSameTable();

        table.renameColumn("amount", "Total", WriteOptions.DEFAULT);
        table.widenColumn("Total", new ColumnType("DECIMAL(20,2)"), WriteOptions.DEFAULT);
        table.widenColumn("id", ColumnType.BIGINT, WriteOptions.DEFAULT);
        table.widenColumn("parts", new ColumnType("BIGINT[]"), WriteOptions.DEFAULT);
        table.dropColumn("name", WriteOptions.DEFAULT);
        table.addColumn(new Column("name", new ColumnType("STRUCT(a INTEGER)")), WriteOptions.DEFAULT);
        assertSameTable();

        importRows(
                database,
                "t",
                "SELECT * REPLACE (total + 0.25 AS Total, {'a': 1} AS name) FROM t WHERE id % 100 IN (7, 8)",
                "id");
        assertSameTable();

        table.sortRows(List.of("Total"), WriteOptions.DEFAULT);
        assertSameTable();
    }

    @Test
    void oldBlocksHaveTheWidenedNestedTypes() throws IOException, SQLException {
        Table table = new Table(database, "t");
        importRows(database, "t", """
                SELECT id, if(id = 3, NULL, {'a': id::INTEGER}) AS part, if(id = 4, NULL, [id, NULL]::INTEGER[2]) AS pair,
                    'z'::ENUM('z', 'a') AS label, []::SMALLINT[] AS empty
                FROM range(200) AS ids(id)""");
        table.widenColumn(
                "part",
                new ColumnType("STRUCT(a BIGINT, b BOOLEAN, c VARCHAR[], d DECIMAL(9,2))"),
                WriteOptions.DEFAULT);
        table.widenColumn("pair", new ColumnType("HUGEINT[]"), WriteOptions.DEFAULT);
        table.widenColumn("label", ColumnType.VARCHAR, WriteOptions.DEFAULT);
        table.widenColumn("empty", new ColumnType("DOUBLE[]"), WriteOptions.DEFAULT);

        assertSameRows("SELECT * FROM t ORDER BY id");
    }

    @Test
    void clauseSelectsAVersionByNumberTagOrTime() throws IOException, SQLException {
        importRows(database, "t", "SELECT 1 AS first");
        Snapshot first = database.getSnapshot();
        database.createTag("Before", first.getVersion());
        Polling.waitUntil(
                "the next commit has a later time",
                TIMEOUT,
                () -> Instant.now().isAfter(first.getCommitTime().plusMillis(2)));
        new Table(database, "t").renameColumn("first", "second", WriteOptions.DEFAULT);
        importRows(database, "t", "SELECT 2 AS second");
        String time = "from_iso8601_timestamp_nanos('" + first.getCommitTime() + "')";
        String localTime = first.getCommitTime()
                .atOffset(ZoneOffset.ofHours(9))
                .toLocalDateTime()
                .toString()
                .replace('T', ' ');
        connection.unwrap(TrinoConnection.class).setTimeZoneId("Asia/Tokyo");

        for (String clause : List.of(
                "VERSION AS OF " + first.getVersion(),
                "VERSION AS OF 'Before'",
                "TIMESTAMP AS OF " + time,
                "TIMESTAMP AS OF TIMESTAMP '" + localTime + "'")) {
            assertThat(queryColumn(connection, "SELECT first FROM t FOR " + clause))
                    .as(clause)
                    .containsExactly(1);
        }
        assertThat(queryColumn(connection, "SELECT * FROM t EXCEPT SELECT * FROM t FOR VERSION AS OF 'Before'"))
                .containsExactly(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    VERSION AS OF 0                    | does not exist
                    VERSION AS OF 99                   | 99
                    VERSION AS OF -1                   | expected a version number of at least 0
                    VERSION AS OF 1.5                  | expected a version number of at least 0
                    VERSION AS OF 'absent'             | absent
                    TIMESTAMP AS OF DATE '2001-01-01'  | version
                    """)
    void invalidClauseIsAUserError(String clause, String message) throws IOException {
        importRows(database, "t", "SELECT 1 AS id");

        assertThatThrownBy(() -> queryTrino("SELECT * FROM t FOR " + clause))
                .hasMessageContaining(message)
                .satisfies(error -> assertThat(((SQLException) error).getErrorCode())
                        .as("a standard user error")
                        .isLessThan(0x10000));
    }

    @Test
    void transactionSeesOneVersionOfAllTables() throws IOException, SQLException {
        importRows(database, "a", "SELECT 1 AS id");
        importRows(database, "b", "SELECT 1 AS id");
        connection.setAutoCommit(false);
        assertThat(queryColumn(connection, "SELECT id FROM a")).containsExactly(1);

        importRows(database, "b", "SELECT 2 AS id");
        assertThat(queryColumn(connection, "SELECT id FROM b")).containsExactly(1);

        connection.commit();
        assertThat(queryColumn(connection, "SELECT id FROM b")).containsExactlyInAnyOrder(1, 2);
    }

    /** The catalog {@code with_holds} sets the hold for a token that may only read. The token of {@code with_narrow_holds} lacks the database. */
    @ParameterizedTest
    @CsvSource({"varve, WRITE", "with_holds, READ", "with_narrow_holds, WRITE"})
    void longTransactionHoldsItsVersionUntilItEnds(String catalog, Permission permission)
            throws IOException, SQLException {
        importRows(database, "t", "SELECT 1 AS id");
        try (Connection user =
                trino.connect(catalog, database.getName(), createToken(permission, database.getName()))) {
            user.setAutoCommit(false);
            assertThat(queryColumn(user, "SELECT id FROM t")).containsExactly(1);
            Polling.waitUntil(
                    "the hold exists", TIMEOUT, () -> !database.listHolds().isEmpty());

            appendAndExpire();
            assertThat(queryColumn(user, "SELECT id FROM t")).containsExactly(1);

            user.commit();
            Polling.waitUntil(
                    "the hold is deleted", TIMEOUT, () -> database.listHolds().isEmpty());
        }
    }

    @Test
    void expiryWithoutAHoldFailsTheQuery() throws IOException, SQLException {
        importRows(database, "t", "SELECT 1 AS id");
        try (Connection user =
                trino.connect("varve", database.getName(), createToken(Permission.READ, database.getName()))) {
            user.setAutoCommit(false);
            assertThat(queryColumn(user, "SELECT id FROM t")).containsExactly(1);

            appendAndExpire();
            assertThatThrownBy(() -> queryColumn(user, "SELECT id FROM t")).hasMessageContaining("expired");
        }
    }

    @Test
    void transactionNeverReadsADatabaseThatReplacedItsOwn() throws IOException, SQLException {
        importRows(database, "t", "SELECT 1 AS id");
        connection.setAutoCommit(false);
        assertThat(queryColumn(connection, "SELECT id FROM t")).containsExactly(1);

        client.dropDatabase(database.getName());
        importRows(createDatabase(database.getName()), "t", "SELECT 2 AS id");
        assertThatThrownBy(() -> queryTrino("SELECT id FROM t")).hasMessageContaining(database.getName());
    }

    private void appendAndExpire() throws IOException {
        importRows(database, "t", "SELECT 2 AS id");
        database.expireVersions(database.getSnapshot().getVersion());
    }

    private void assertSameTable() throws SQLException {
        assertSameRows("SELECT * FROM t ORDER BY id");
        assertSameRows("SELECT count(*) FROM t");
        assertSameRows("SELECT * FROM t WHERE id IN (7, 108, 2999) ORDER BY id");
        assertSameRows("SELECT * FROM t ORDER BY 2, id LIMIT 5");
    }
}
