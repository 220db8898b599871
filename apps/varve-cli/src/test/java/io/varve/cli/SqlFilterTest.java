package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.sql.SqlFilter;
import io.varve.table.RowFilter;
import io.varve.table.TableException;
import io.varve.table.TableSnapshot;
import io.varve.table.TableTransaction;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class SqlFilterTest extends TableCommandTestBase {
    @AutoClose
    private VarveClient client;

    @BeforeAll
    void openClient() {
        client = connectClient();
    }

    @Test
    void eachCommitHasItsOwnTime() throws IOException {
        importRow("1,2000-01-01T00:00:00Z");
        try (SqlFilter filter = compileFilter("expires <= now()")) {
            RowFilter rowFilter = filter.getRowFilter();
            assertThat(deleteRows(rowFilter)).isOne();

            importRow("2," + Instant.now().truncatedTo(ChronoUnit.MICROS));
            importRow("3,9000-01-01T00:00:00Z");

            assertThat(deleteRows(rowFilter)).isOne();
        }
        assertThat(queryRows("SELECT id FROM t")).isEqualTo("[[3]]");
    }

    @Test
    void filterIsUsableAfterItsEvaluationFailed() throws IOException {
        importRow("300,2000-01-01T00:00:00Z");
        try (SqlFilter filter = compileFilter("id::TINYINT % 2 = 1")) {
            assertThatThrownBy(() -> deleteRows(filter.getRowFilter()))
                    .isInstanceOf(TableException.class)
                    .hasMessageContaining("300");
            importRow("1,2000-01-01T00:00:00Z");
            runJson("delete", database, "t", "--where=id = 300").assertExitCode(0);

            assertThat(deleteRows(filter.getRowFilter())).isOne();
        }
    }

    private void importRow(String row) throws IOException {
        importText("t", "rows.csv", "id,expires\n" + row + "\n").assertExitCode(0);
    }

    private SqlFilter compileFilter(String condition) {
        return SqlFilter.compile(
                "t", TableSnapshot.open(getDatabase().getSnapshot(), "t").getSchema(), condition);
    }

    private long deleteRows(RowFilter filter) {
        try (TableTransaction transaction = TableTransaction.begin(getDatabase(), null)) {
            transaction.deleteRows("t", filter);
            return transaction.commit(WriteOptions.DEFAULT).deletedRowCount();
        }
    }

    private Database getDatabase() {
        return client.getDatabase(database);
    }
}
