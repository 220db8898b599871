package io.varve.sql.internal.query;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.varve.table.ColumnRange;
import io.varve.table.RowBlock;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.util.BitSet;
import java.util.List;
import org.apache.arrow.vector.BitVector;

/** Evaluates an SQL predicate on the rows of one block at a time. */
public final class RowPredicate {
    private final SqlSession session;
    private final String matchQuery;
    private final List<ColumnRange> ranges;
    private final TableSchema schema;
    private final boolean readsWholeRow;
    private volatile List<RowBlock> currentBlocks = List.of();

    public RowPredicate(SqlSession session, String table, TableSchema schema, String predicate) {
        this.session = session;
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
        // Without the alias, the predicate would be the column's name, and Arrow imports no name above 32 KiB.
        matchQuery = "SELECT CASE WHEN (" + predicate + "\n) THEN true ELSE false END AS is_match FROM " + name;
        session.createView(table, schema, RowSource.ofBlocks(() -> currentBlocks.iterator()));
        // Refuses aggregates, window functions and unknown columns, even if no block is read.
        session.describeQuery("SELECT 1 FROM " + name + " WHERE (" + predicate + "\n)");
        ranges = FilterFinder.listRanges(requireNonNull(FilterFinder.findFilters(
                        session, "SELECT 1 FROM " + name + " WHERE (" + predicate + "\n)", List.of(table))
                .get(table)));
        readsWholeRow = !bindsWithoutRowValue(
                name,
                predicate,
                schema.columns().stream().anyMatch(column -> Ascii.equalsIgnoreCase(column.name(), table)));
    }

    /** Returns ranges that contain every matching row. */
    public List<ColumnRange> getRanges() {
        return ranges;
    }

    /** Returns the indexes of the rows for which the predicate is true. */
    public BitSet matchRows(RowBlock block) {
        if (readsWholeRow
                && block.getTableSchema().columns().size() != schema.columns().size()) {
            throw new TableException(
                    "The schema is incompatible: the predicate reads whole rows, and a column was added");
        }
        currentBlocks = List.of(block);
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
                    rowCount == block.getRowCount(),
                    "The predicate gave %s values; expected %s",
                    rowCount,
                    block.getRowCount());
            return matches;
        });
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
