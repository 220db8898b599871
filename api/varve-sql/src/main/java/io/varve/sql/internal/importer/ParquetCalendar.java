package io.varve.sql.internal.importer;

import io.varve.sql.internal.query.SqlSession;
import io.varve.sql.internal.query.SqlText;
import io.varve.sql.internal.query.ValueSql;
import io.varve.table.ColumnType;
import io.varve.table.TableException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses the early dates of a file in the Julian-Gregorian calendar of Spark or Hive, which DuckDB reads as other dates. */
final class ParquetCalendar {
    /** Spark 1 and 2 always use that calendar, and record their version only from 2.4 on. */
    private static final String IS_LEGACY = """
            entries['org.apache.spark.legacyDateTime'] IS NOT NULL OR entries['writer.date.proleptic'] = 'false'
            OR (entries['org.apache.spark.sql.parquet.row.metadata'] IS NOT NULL
                AND coalesce(entries['org.apache.spark.version'], '2.') SIMILAR TO '[12][.].*')""";

    private static final String HAS_LEGACY_INT96 =
            "entries['org.apache.spark.legacyINT96'] IS NOT NULL OR entries['org.apache.spark.version'] LIKE '3.0.%'";

    private ParquetCalendar() {}

    static void checkDates(SqlSession session, Path path, SourceFile file, ParquetSchema schema) {
        String metadata =
                "(SELECT map(list(key), list(value)) AS entries FROM (SELECT key::VARCHAR AS key, any_value(value)::VARCHAR AS value FROM parquet_kv_metadata(%s) GROUP BY 1))"
                        .formatted(SqlText.quoteInputPath(path));
        boolean isLegacy = session.hasRow(metadata, IS_LEGACY);
        for (int index = 0; index < file.getColumns().size(); index++) {
            SourceColumn column = file.getColumns().get(index);
            if ((isLegacy || (schema.hasInt96(index) && session.hasRow(metadata, HAS_LEGACY_INT96)))
                    && session.hasRow(file.openRelation(), formatIsEarly(column))) {
                throw new TableException(
                        "column '%s' has a date before 1582-10-15 or a time before 1900 in the legacy calendar of Spark or Hive; write the file with the rebase modes CORRECTED"
                                .formatted(column.name()));
            }
        }
    }

    /** The two calendars also differ in the offsets of time zones before 1900. */
    private static String formatIsEarly(SourceColumn column) {
        ValueSql value = new ValueSql(column.value(), Objects.requireNonNull(column.type()));
        return Stream.of(
                        ColumnType.DATE,
                        ColumnType.TIMESTAMP,
                        ColumnType.TIMESTAMP_NS,
                        ColumnType.TIMESTAMP_WITH_TIME_ZONE)
                .map(type -> value.formatAnyPart(
                        type,
                        part -> part.sql() + (type.equals(ColumnType.DATE) ? " < '1582-10-15'" : " < '1900-01-01'")))
                .collect(Collectors.joining(" OR "));
    }
}
