package io.varve.sql.internal.query;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.varve.table.Column;
import io.varve.table.ColumnRange;
import io.varve.table.RowBlock;
import io.varve.table.RowMatcher;
import io.varve.table.ScanFilter;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an SQL predicate on the rows of one block at a time. DuckDB's optimizer takes no part in that, nor in the ranges. Within an
 * evaluation, all statements share one DuckDB transaction, and so one {@code now()}.
 */
public final class RowPredicate implements RowMatcher {
    private final SqlSession session;
    private final String table;
    private final String filterQuery;
    private final String matchQuery;
    private final Set<String> optimizers;
    private final TableSchema schema;
    private final boolean readsWholeRow;
    private final List<Column> readColumns;
    private volatile @Nullable VectorSchemaRoot currentRows;
    private int evaluationDepth;
    private boolean hasTransaction;

    public RowPredicate(SqlSession session, String table, TableSchema schema, String predicate) {
        this.session = session;
        this.table = table;
        this.schema = schema;
        session.restrictAccess();
        String name = SqlText.quoteName(table);
        // Without parentheses, a predicate cannot close those of matchQuery.
        ParsedQuery query = new ParsedQuery(session, "SELECT 1 FROM " + name + " WHERE " + predicate);
        if (query.hasNode("SUBQUERY")) {
            throw new TableException("The predicate has a subquery; expected a condition on the columns of one row");
        }
        // It would expand to several results, and miss a column that is added before the commit.
        if (query.hasNode("STAR")) {
            throw new TableException("The predicate has COLUMNS or *; expected the name of each column");
        }
        session.createView(table, schema, RowSource.ofBlocks(List.of()));
        filterQuery = "SELECT 1 FROM " + name + " WHERE (" + predicate + "\n)";
        // Refuses aggregates, window functions and unknown columns, even if no block is read.
        session.describeQuery(filterQuery);
        readsWholeRow = !bindsWithoutRowValue(
                name,
                predicate,
                schema.columns().stream().anyMatch(column -> Ascii.equalsIgnoreCase(column.name(), table)));
        readColumns = readsWholeRow || query.hasNode("POSITIONAL_REFERENCE")
                ? schema.columns()
                : selectNamedColumns(schema, query.listLowerCaseStrings());
        session.execute("DROP VIEW " + name);
        session.createView(
                table,
                new TableSchema(readColumns),
                columns -> currentRows == null
                        ? Collections.emptyIterator()
                        : Iterators.singletonIterator(allocator -> shareCurrentRows(columns)));
        // Without the alias, the predicate would be the column's name, and Arrow imports no name above 32 KiB.
        matchQuery = "SELECT CASE WHEN (" + predicate + "\n) THEN true ELSE false END AS is_match FROM " + name;
        optimizers = Optimizers.selectForPredicate(query);
        Optimizers.enableOnly(session, optimizers);
    }

    @Override
    public List<ColumnRange> beginEvaluation() {
        if (evaluationDepth == 0) {
            rollBackTransaction();
            session.execute("BEGIN");
            hasTransaction = true;
        }
        ScanFilter filter = FilterFinder.findFilters(session, filterQuery, List.of(table), Map.of(), Set.of())
                .get(table);
        Optimizers.enableOnly(session, optimizers);
        evaluationDepth++;
        return FilterFinder.listRanges(requireNonNull(filter));
    }

    /** The next use ends the transaction, so that nothing can fail after a commit. */
    @Override
    public void endEvaluation() {
        evaluationDepth--;
    }

    private void rollBackTransaction() {
        if (hasTransaction) {
            session.execute("ROLLBACK");
            hasTransaction = false;
        }
    }

    /** Returns the indexes of the rows for which the predicate is true. */
    @Override
    public BitSet apply(RowBlock block) {
        if (readsWholeRow
                && block.getTableSchema().columns().size() != schema.columns().size()) {
            throw new TableException(
                    "The schema is incompatible: the predicate reads whole rows, and a column was added");
        }
        if (evaluationDepth == 0) {
            rollBackTransaction();
        }
        // A failed read within a statement would end DuckDB's transaction, which the next attempt of a commit still
        // needs.
        try (VectorSchemaRoot rows = block.readStoredRows(readColumns, session.getAllocator())) {
            currentRows = rows;
            return matchCurrentRows(block.getRowCount());
        } finally {
            currentRows = null;
        }
    }

    private BitSet matchCurrentRows(int expectedRowCount) {
        return session.queryBatches(matchQuery, batches -> {
            BitSet matches = new BitSet();
            int rowCount = 0;
            while (batches.loadNextBatch()) {
                BitVector values = (BitVector) batches.getVectorSchemaRoot().getVector(0);
                for (int row = 0; row < values.getValueCount(); row++) {
                    matches.set(rowCount++, values.get(row) == 1);
                }
            }
            checkState(
                    rowCount == expectedRowCount,
                    "The predicate gave %s values; expected %s",
                    rowCount,
                    expectedRowCount);
            return matches;
        });
    }

    /** The result has its own references to the buffers. */
    private VectorSchemaRoot shareCurrentRows(List<Column> columns) {
        VectorSchemaRoot rows = requireNonNull(currentRows);
        List<FieldVector> vectors = Lists.transform(columns, column -> rows.getVector(readColumns.indexOf(column)));
        return new VectorSchemaRoot(Lists.transform(vectors, FieldVector::getField), vectors, rows.getRowCount())
                .slice(0);
    }

    /** Without its optimizer, DuckDB scans every column of a source. A source needs at least one. */
    private static List<Column> selectNamedColumns(TableSchema schema, Set<String> lowerCaseNames) {
        List<Column> columns = schema.columns().stream()
                .filter(column -> lowerCaseNames.contains(Ascii.toLowerCase(column.name())))
                .toList();
        return columns.isEmpty() ? schema.columns().subList(0, 1) : columns;
    }

    /** The table's name is also the value of its whole row, unless it is ambiguous. Then it can only qualify a column. */
    private boolean bindsWithoutRowValue(String quotedTable, String predicate, boolean hasColumnWithTableName) {
        String ambiguity = hasColumnWithTableName ? "" : (", (SELECT 1 AS " + quotedTable + ")").repeat(2);
        try {
            session.describeQuery("SELECT 1 FROM (FROM %1$s) AS %1$s%2$s WHERE (%3$s\n)"
                    .formatted(quotedTable, ambiguity, predicate));
            return true;
        } catch (TableException e) {
            return false;
        }
    }
}
