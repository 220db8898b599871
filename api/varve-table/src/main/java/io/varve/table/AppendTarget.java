package io.varve.table;

import java.util.List;
import org.apache.arrow.vector.types.pojo.Schema;

/** How a table with {@code metadata} stores rows that have {@code arrowSchema}. */
@SuppressWarnings("ArrayRecordComponent") // Nothing changes or compares the metadata.
record AppendTarget(Schema arrowSchema, TableSchema schema, List<Column> storedColumns, byte[] metadata) {
    /** Returns the target in a table that has exactly the columns of the rows. */
    static AppendTarget ofNewTable(Schema arrowSchema, TableSchema schema) {
        return new AppendTarget(arrowSchema, schema, schema.columns(), schema.toMetadata());
    }

    /** Returns the target of the same rows in {@code table}, or throws {@link TableException} if that lacks one of their columns. */
    AppendTarget withTable(TableSnapshot table) {
        return new AppendTarget(arrowSchema, schema, table.mapToStoredColumns(schema), table.getMetadata());
    }
}
