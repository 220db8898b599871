package io.varve.sql.internal.query;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.sql.ResultSet;
import org.junit.jupiter.api.Test;

class SqlSessionTest {
    @Test
    void failureOfScanIsNotReportedForLaterQuery() {
        RuntimeException scanFailure = new IllegalStateException("The version has expired");
        try (SqlSession session = SqlSession.openAsync().join()) {
            session.createView("t", TableSchema.of(new Column("id", ColumnType.BIGINT)), columns -> {
                throw scanFailure;
            });

            assertThatThrownBy(() -> session.query("FROM t", ResultSet::next)).isSameAs(scanFailure);
            assertThatThrownBy(() -> session.query("SELECT 'x'::INTEGER", ResultSet::next))
                    .isInstanceOf(TableException.class);
        }
    }
}
