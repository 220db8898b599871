package io.varve.cli.importer;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;

/** An input file as an SQL relation. */
interface SourceFile {
    List<SourceColumn> getColumns();

    /** Returns a relation with the file's rows, in order, for use in one query. */
    String openRelation();

    /** Returns the first line on which the column at {@code columnIndex} has {@code value}, if the format has lines. */
    default OptionalLong findLine(int columnIndex, String value) throws IOException {
        return OptionalLong.empty();
    }
}
