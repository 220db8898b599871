package io.varve.sql.internal.importer;

import io.varve.table.ColumnType;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** An input file as an SQL relation. */
interface SourceFile {
    List<SourceColumn> getColumns();

    /** Returns the type that {@code column} should have in a new table, if the format has types. */
    default Optional<ColumnType> getDeclaredType(SourceColumn column) {
        return Optional.ofNullable(column.type());
    }

    /** Returns whether the file records the type of the table's column from which {@code column} was exported. */
    default boolean hasExportedType(SourceColumn column) {
        return false;
    }

    /** Returns the JSON text with which pandas describes its frame. */
    default Optional<String> readPandasMetadata() {
        return Optional.empty();
    }

    /** Returns a relation with the file's rows, in order, for use in one query. */
    String openRelation();

    /** Returns partitions that hold all rows, in order, or none if the file can be read only as a whole. */
    default List<Partition> listPartitions() {
        return List.of();
    }

    /** Returns the number of records that are blank, and therefore not among the rows. */
    default long getBlankRowCount() {
        return 0;
    }

    /** Chooses the type in {@code target} for each column whose stored form could be one of several types. */
    default void resolveTypes(TableSchema target) {}

    /** Returns {@code column} as the source of a column whose numeric type is declared, and not inferred. */
    default SourceColumn readAsNumbers(SourceColumn column) throws IOException {
        return column;
    }

    /** Throws {@link TableException} if the relation may have another value than the file means. */
    default void checkValues() throws IOException {}

    /** Throws {@link TableException} if a row omits a column of the file, which it would import as null. */
    default void checkWholeRows() throws IOException {}

    /** Reads each column alone and returns the first failure, if the errors of the format's reader name no column. */
    default Optional<TableException> findColumnError() {
        return Optional.empty();
    }

    /** Returns the first line on which the column at {@code columnIndex} has {@code value}, if the format has lines. */
    default OptionalLong findLine(int columnIndex, String value) throws IOException {
        return OptionalLong.empty();
    }
}
