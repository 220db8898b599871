package io.varve.sql.internal.importer;

import com.google.common.base.Ascii;
import io.varve.sql.internal.query.ParquetTypes;
import io.varve.sql.internal.query.SqlSession;
import io.varve.sql.internal.query.SqlText;
import io.varve.table.ColumnType;
import io.varve.table.TableException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the footer of a Parquet file says that DuckDB's reader would silently alter or ignore. */
final class ParquetSchema {
    private static final int MAX_DECIMAL_PRECISION = 38;
    private static final String IS_UTC_NANOSECOND_TIME = "logical_type LIKE 'TimeType(isAdjustedToUTC=1%NanoSeconds%'";

    private final BitSet int96Columns = new BitSet();
    private final Map<String, ColumnType> exportedTypes = new HashMap<>();

    private record Element(String name, boolean isInt96, int childCount, int precision, boolean isUtcNanosecondTime) {}

    /** Throws {@link TableException} if DuckDB would rename a column or round its values. */
    ParquetSchema(SqlSession session, Path path) {
        String file = SqlText.quoteInputPath(path);
        Iterator<Element> elements = session.query(
                "SELECT name, type = 'INT96', num_children, precision, " + IS_UTC_NANOSECOND_TIME
                        + " FROM parquet_schema(" + file + ")",
                result -> {
                    List<Element> rows = new ArrayList<>();
                    while (result.next()) {
                        rows.add(new Element(
                                result.getString(1),
                                result.getBoolean(2),
                                result.getInt(3),
                                result.getInt(4),
                                result.getBoolean(5)));
                    }
                    return rows.iterator();
                });
        Set<String> names = new HashSet<>();
        for (elements.next(); elements.hasNext(); ) {
            int index = names.size();
            int96Columns.set(index, checkField(elements, "", names));
        }
        session.query(
                "SELECT decode(key), decode(value) FROM parquet_kv_metadata(%s) WHERE starts_with(key::VARCHAR, '%s')"
                        .formatted(file, ParquetTypes.TYPE_KEY_PREFIX),
                result -> {
                    while (result.next()) {
                        exportedTypes.put(result.getString(1), new ColumnType(String.valueOf(result.getString(2))));
                    }
                    return true;
                });
    }

    /** Returns whether the column at {@code index} contains timestamps in the legacy format with nanoseconds. */
    boolean hasInt96(int index) {
        return int96Columns.get(index);
    }

    boolean hasExportedType(String columnName) {
        return exportedTypes.containsKey(ParquetTypes.TYPE_KEY_PREFIX + columnName);
    }

    /** Returns the type from which Varve exported the column, or else {@code fileType}. */
    ColumnType getOriginalType(String columnName, ColumnType fileType) {
        ColumnType type = exportedTypes.getOrDefault(ParquetTypes.TYPE_KEY_PREFIX + columnName, fileType);
        // Another program may have changed the column and kept the metadata.
        return type.getKind() != ColumnType.Kind.UNSUPPORTED
                        && ParquetTypes.getFileType(type).equals(fileType)
                ? type
                : fileType;
    }

    /** Consumes one field and its descendants, and returns whether any of them is an INT96. */
    private static boolean checkField(Iterator<Element> elements, String parentPath, Set<String> siblingNames) {
        Element field = elements.next();
        String path = parentPath + field.name();
        if (!siblingNames.add(Ascii.toLowerCase(field.name()))) {
            throw new TableException(
                    "the column name '" + path + "' occurs twice; names must differ in more than case");
        }
        if (field.precision() > MAX_DECIMAL_PRECISION) {
            throw new TableException("column '%s' is a DECIMAL of %s digits; the limit is %s"
                    .formatted(path, field.precision(), MAX_DECIMAL_PRECISION));
        }
        if (field.isUtcNanosecondTime()) {
            throw new TableException(
                    "column '%s' is a UTC time in nanoseconds, which the Parquet reader would round; write it in microseconds, or as Arrow"
                            .formatted(path));
        }
        boolean hasInt96 = field.isInt96();
        Set<String> names = new HashSet<>();
        for (int index = 0; index < field.childCount(); index++) {
            hasInt96 |= checkField(elements, path + ".", names);
        }
        return hasInt96;
    }
}
