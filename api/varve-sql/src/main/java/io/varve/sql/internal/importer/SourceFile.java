package io.varve.sql.internal.importer;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;

/** An input file as an SQL relation. */
interface SourceFile {
    List<SourceColumn> getColumns();

    /** Returns a relation with the file's rows, in order, for use in one query. */
    String openRelation();

    /** Returns partitions that hold all rows, in order, or none if the file can be read only as a whole. */
    default List<Partition> listPartitions() {
        return List.of();
    }

    /** Returns the first line on which the column at {@code columnIndex} has {@code value}, if the format has lines. */
    default OptionalLong findLine(int columnIndex, String value) throws IOException {
        return OptionalLong.empty();
    }
}
