package io.varve.sql;

import io.varve.sql.internal.query.RowPredicate;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.RowFilter;
import io.varve.table.TableSchema;
import java.util.List;

/** An SQL condition on one row of a table, for a {@link io.varve.table.TableTransaction}. Not thread-safe. */
public final class SqlFilter implements AutoCloseable {
    private final SqlSession session;
    private final RowFilter filter;

    private SqlFilter(SqlSession session, RowFilter filter) {
        this.session = session;
        this.filter = filter;
    }

    /** Throws {@link io.varve.table.TableException} if {@code condition} is invalid for {@code schema} or has a subquery. */
    public static SqlFilter compile(String table, TableSchema schema, String condition) {
        SqlSession session = SqlSession.openAsync().join();
        try {
            RowPredicate predicate = new RowPredicate(session, table, schema, condition);
            return new SqlFilter(session, new RowFilter(condition, schema, List.of(), predicate));
        } catch (RuntimeException e) {
            session.close();
            throw e;
        }
    }

    /** The result is valid until {@link #close}. Each commit that uses it takes its own {@code now()}, and computes the ranges for that. */
    public RowFilter getRowFilter() {
        return filter;
    }

    @Override
    public void close() {
        session.close();
    }
}
