package io.varve.sql.internal.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterators;
import io.varve.table.ChangedRows;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.TableChanges;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Makes the changed rows of a table visible to a query, after a column for the kind of each change and one for its version. */
final class ChangeView {
    private static final Column CHANGE = new Column("_change", ColumnType.VARCHAR);
    private static final Column VERSION = new Column("_version", ColumnType.BIGINT);
    private static final List<Column> ADDED_COLUMNS = List.of(CHANGE, VERSION);

    private ChangeView() {}

    /** Returns a query of all rows, in their order. */
    static String createView(SqlSession session, TableChanges changes) {
        for (Column added : ADDED_COLUMNS) {
            if (changes.getSchema().findColumn(added.name()).isPresent()) {
                throw new TableException(
                        "The table has a column '%s', which is the name of a column of its changes; rename it"
                                .formatted(added.name()));
            }
        }
        TableSchema schema =
                new TableSchema(Stream.concat(ADDED_COLUMNS.stream(), changes.getSchema().columns().stream())
                        .toList());
        session.createView(
                "changes",
                schema,
                columns -> Iterators.transform(
                        changes.iterator(), changed -> allocator -> readRows(changed, columns, allocator)));
        return "FROM changes";
    }

    private static VectorSchemaRoot readRows(ChangedRows changed, List<Column> columns, BufferAllocator allocator) {
        int rowCount = changed.rows().getRowCount();
        // The result takes over these vectors.
        Iterator<FieldVector> stored = changed.rows()
                .readStoredRows(
                        columns.stream()
                                .filter(column -> !ADDED_COLUMNS.contains(column))
                                .toList(),
                        allocator)
                .getFieldVectors()
                .iterator();
        List<FieldVector> vectors = columns.stream()
                .map(column ->
                        ADDED_COLUMNS.contains(column) ? createConstant(changed, column, allocator) : stored.next())
                .toList();
        return new VectorSchemaRoot(vectors.stream().map(FieldVector::getField).toList(), vectors, rowCount);
    }

    private static FieldVector createConstant(ChangedRows changed, Column column, BufferAllocator allocator) {
        FieldVector vector = column.equals(VERSION)
                ? new BigIntVector(column.name(), allocator)
                : new VarCharVector(column.name(), allocator);
        byte[] kind = Ascii.toLowerCase(changed.kind().name()).getBytes(UTF_8);
        int rowCount = changed.rows().getRowCount();
        for (int row = 0; row < rowCount; row++) {
            if (vector instanceof BigIntVector versions) {
                versions.setSafe(row, changed.version());
            } else {
                ((VarCharVector) vector).setSafe(row, kind);
            }
        }
        vector.setValueCount(rowCount);
        return vector;
    }
}
