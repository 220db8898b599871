package io.varve.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.Database;
import io.varve.protocol.security.Token;
import io.varve.server.security.Permission;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.Table;
import io.varve.table.TableSchema;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Names, listings and tokens. */
class CatalogTest extends TrinoTestBase {
    @Test
    void tenantSeesOnlyItsDatabases() throws IOException, SQLException {
        importRows(database, "t", "SELECT 1 AS id");
        Database other = createDatabase(generateName());
        importRows(other, "t", "SELECT 2 AS id");
        assertThat(queryColumn(connection, "SELECT id FROM " + other.getName() + ".t"))
                .containsExactly(2);

        // The user's token also replaces the wider one of a catalog.
        for (String catalog : List.of("varve", "with_token", "with_holds")) {
            try (Connection tenant =
                    trino.connect(catalog, database.getName(), createToken(Permission.READ, database.getName()))) {
                assertThat(queryColumn(tenant, "SELECT id FROM t")).containsExactly(1);
                assertThat(queryColumn(tenant, "SHOW SCHEMAS"))
                        .containsExactly("information_schema", database.getName());
                assertThat(queryColumn(tenant, "SELECT DISTINCT table_schema FROM information_schema.columns"))
                        .containsExactlyInAnyOrder("information_schema", database.getName());
                assertThatThrownBy(() -> queryColumn(tenant, "SELECT id FROM " + other.getName() + ".t"))
                        .hasMessageContaining("Schema '%s' does not exist", other.getName());
            }
        }
    }

    @Test
    void userWithoutATokenHasOnlyThatOfTheCatalog() throws IOException, SQLException {
        importRows(database, "t", "SELECT 1 AS id");

        try (Connection user = trino.connect("with_token", database.getName(), null)) {
            assertThat(queryColumn(user, "SELECT id FROM t")).containsExactly(1);
        }
        for (String catalog : List.of("varve", "with_holds")) {
            try (Connection user = trino.connect(catalog, database.getName(), null)) {
                assertThatThrownBy(() -> queryColumn(user, "SELECT id FROM t")).hasMessageContaining("'varve_token'");
            }
        }
    }

    @Test
    void wrongTokenIsRefusedAndNotRepeated() throws SQLException {
        for (String token : List.of(Token.generate().getSecret(), "malformed-secret")) {
            try (Connection user = trino.connect("with_token", database.getName(), token)) {
                assertThatThrownBy(() -> queryColumn(user, "SHOW TABLES"))
                        .hasMessageContaining("'varve_token'")
                        .hasMessageNotContaining(token);
            }
            assertThat(trino.readLog()).doesNotContain(token);
        }
    }

    @Test
    void namesMatchRegardlessOfCase() throws IOException, SQLException {
        String name = database.getName() + "-Acme";
        importRows(createDatabase(name), "Orders", "SELECT 1 AS OrderId");

        assertThat(queryColumn(connection, "SELECT orderid FROM \"" + name + "\".orders WHERE ORDERID = 1"))
                .containsExactly(1);
    }

    @Test
    void ambiguousNamesAreRefused() throws IOException, SQLException {
        importRows(database, "orders", "SELECT 1 AS id");
        importRows(database, "users", "SELECT 1 AS id");
        new Table(database, "Orders").create(TableSchema.of(new Column("id", ColumnType.BIGINT)), WriteOptions.DEFAULT);
        assertThatThrownBy(() -> queryTrino("SELECT * FROM \"Orders\""))
                .hasMessageContainingAll("ambiguous", "[Orders, orders]");
        assertThat(queryColumn(connection, "SHOW TABLES")).containsExactly("users");

        String upperCaseName = database.getName().toUpperCase(Locale.ROOT);
        createDatabase(upperCaseName);
        assertThatThrownBy(() -> queryTrino("SELECT * FROM users")).hasMessageContainingAll("ambiguous", upperCaseName);
        assertThat(queryColumn(connection, "SHOW SCHEMAS")).containsOnlyOnce(database.getName());

        client.dropDatabase(upperCaseName);
        assertThat(queryColumn(connection, "SELECT * FROM users")).containsExactly(1);
    }

    @Test
    void tableOfRawBlocksIsNotListed() throws IOException, SQLException {
        importRows(database, "typed", "SELECT 1 AS id");
        database.newCommit().addBlock("raw", new byte[] {1}).commit();

        assertThat(queryColumn(connection, "SHOW TABLES")).containsExactly("typed");
        assertThatThrownBy(() -> queryTrino("SELECT * FROM raw")).hasMessageContaining("holds raw blocks");
    }

    @Test
    void emptyTableHasNoRows() throws SQLException {
        new Table(database, "t").create(TableSchema.of(new Column("id", ColumnType.BIGINT)), WriteOptions.DEFAULT);

        assertThat(queryTrino("SELECT * FROM t")).isEmpty();
        assertThat(queryColumn(connection, "SELECT count(*) FROM t")).containsExactly(0L);
    }

    @Test
    void writesAreRefused() throws IOException {
        importRows(database, "t", "SELECT 1 AS id");
        long version = database.getSnapshot().getVersion();

        for (String sql : List.of(
                "INSERT INTO t VALUES 2", "DELETE FROM t", "DROP TABLE t", "CREATE TABLE u AS SELECT 1 AS id")) {
            assertThatThrownBy(() -> connection.createStatement().execute(sql))
                    .hasMessageContaining("does not support");
        }
        assertThat(database.getSnapshot().getVersion()).isEqualTo(version);
    }

    @Test
    void queryThatNamesItsSchemasMayReadMoreThanAListing() throws SQLException {
        List<String> scans = new ArrayList<>();
        for (int index = 0; index <= ListingLimit.MAX_DATABASE_COUNT; index++) {
            Database tenant = createDatabase(database.getName() + "_" + index);
            new Table(tenant, "t").create(TableSchema.of(new Column("id", ColumnType.BIGINT)), WriteOptions.DEFAULT);
            scans.add("SELECT id FROM " + tenant.getName() + ".t");
        }

        assertThat(queryColumn(connection, "SELECT count(id) FROM (" + String.join(" UNION ALL ", scans) + ")"))
                .containsExactly(0L);
    }

    @Test
    void tablesOfManySchemasAreListedOnlyByName() throws IOException, SQLException {
        importRows(database, "t", "SELECT 1 AS id, 'a' AS name");
        IntStream.range(0, ListingLimit.MAX_DATABASE_COUNT)
                .mapToObj(index -> client.createDatabaseAsync(database.getName() + "-" + index))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(queryColumn(connection, "SHOW SCHEMAS LIKE '" + database.getName() + "%'"))
                .hasSize(ListingLimit.MAX_DATABASE_COUNT + 1);
        for (String source : List.of(
                "information_schema.tables",
                "information_schema.columns",
                "information_schema.columns LIMIT 1000000",
                "information_schema.columns WHERE table_name = 't'",
                "system.jdbc.columns WHERE table_cat = 'varve' AND table_name = 'absent'",
                "system.jdbc.columns WHERE table_cat = 'varve' AND table_name LIKE 't%'")) {
            assertThatThrownBy(() -> queryTrino("SELECT * FROM " + source), "%s", source)
                    .hasMessageContaining("at most 100 databases");
        }
        // BI tools call this.
        DatabaseMetaData metadata = connection.getMetaData();
        List<String> columns = new ArrayList<>();
        try (ResultSet result = metadata.getColumns("varve", database.getName(), "%", "%")) {
            while (result.next()) {
                columns.add(result.getString("COLUMN_NAME") + " " + result.getString("TYPE_NAME"));
            }
        }
        assertThat(columns).containsExactly("id integer", "name varchar");
    }
}
