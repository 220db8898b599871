package io.varve.sql.internal.importer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.varve.sql.internal.query.SqlSession;
import io.varve.sql.internal.query.ValueSql;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.ColumnType.Kind;
import io.varve.table.TableException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** Chooses the type of a new table's column from the types that Parquet and Arrow files declare. */
final class DeclaredTypes {
    private DeclaredTypes() {}

    /** Returns empty if the values must decide, because a file declares no type or the files' scalar types conflict. */
    static Optional<ColumnType> selectType(SqlSession session, List<InputFile> files, String name) {
        List<InputFile> sources =
                files.stream().filter(file -> file.findColumn(name).isPresent()).toList();
        ColumnType merged = ColumnType.NULL;
        for (InputFile file : sources) {
            ColumnType type = file.source()
                    .getDeclaredType(file.findColumn(name).orElseThrow())
                    .orElse(null);
            if (type == null) {
                return Optional.empty();
            }
            if (type.getKind() == Kind.UNSUPPORTED) {
                throw new TableException(
                        "Cannot import '%s': column '%s' has the unsupported type %s; convert it with --type, for example to JSON or VARCHAR"
                                .formatted(file.name(), name, type));
            }
            ColumnType next = mergeTypes(merged, type);
            if (next == null && (merged.isNested() || type.isNested())) {
                throw new TableException(
                        "Cannot import '%s': column '%s' has the type %s, and %s in an earlier file; choose one with --type"
                                .formatted(file.name(), name, type, merged));
            }
            if (next == null) {
                return Optional.empty();
            }
            merged = next;
        }
        // pandas declares nanoseconds for every time, but DuckDB's functions and comparisons do not accept
        // TIMESTAMPTZ_NS.
        if (merged.containsType(ColumnType.TIMESTAMPTZ_NS::equals)
                && sources.stream().noneMatch(file -> needsNanoseconds(session, file, name))) {
            merged = merged.mapTypes(
                    part -> part.equals(ColumnType.TIMESTAMPTZ_NS) ? ColumnType.TIMESTAMP_WITH_TIME_ZONE : part);
        }
        return Optional.of(ValueSql.replaceNullType(merged));
    }

    /** Returns a condition that is true if the time {@code value} is not in whole microseconds. */
    static String formatHasNanoseconds(ValueSql value) {
        return "regexp_matches(" + value.sql() + "::VARCHAR, '[.]\\d{7}')";
    }

    private static boolean needsNanoseconds(SqlSession session, InputFile file, String name) {
        SourceColumn column = file.findColumn(name).orElseThrow();
        String condition = new ValueSql(column.value(), requireNonNull(column.type()))
                .formatAnyPart(ColumnType.TIMESTAMPTZ_NS, DeclaredTypes::formatHasNanoseconds);
        try {
            return file.source().hasExportedType(column)
                    || session.hasRow(file.source().openRelation(), condition);
        } catch (TableException e) {
            throw file.describeReadFailure(e);
        }
    }

    private static @Nullable ColumnType mergeTypes(ColumnType first, ColumnType second) {
        if (second.canWidenTo(first)) {
            return first;
        }
        if (first.canWidenTo(second)) {
            return second;
        }
        if (first.getArrowType() instanceof ArrowType.Timestamp one
                && second.getArrowType() instanceof ArrowType.Timestamp other
                && Objects.equals(one.getTimezone(), other.getTimezone())) {
            return one.getUnit().compareTo(other.getUnit()) > 0 ? first : second;
        }
        if (first.getKind() == Kind.STRUCT && second.getKind() == Kind.STRUCT) {
            return mergeStructs(first, second);
        }
        ColumnType element = first.hasElements() && first.getArrowType().equals(second.getArrowType())
                ? mergeTypes(first.getChildType(0), second.getChildType(0))
                : null;
        return element == null ? null : first.withChildTypes(index -> element);
    }

    private static @Nullable ColumnType mergeStructs(ColumnType first, ColumnType second) {
        Map<String, Column> fields = new LinkedHashMap<>();
        for (Column field : Iterables.concat(first.getChildren(), second.getChildren())) {
            Column earlier = fields.getOrDefault(Ascii.toLowerCase(field.name()), field);
            ColumnType type = mergeTypes(earlier.type(), field.type());
            if (type == null) {
                return null;
            }
            fields.put(Ascii.toLowerCase(field.name()), new Column(earlier.name(), type));
        }
        return ColumnType.ofStruct(List.copyOf(fields.values()));
    }
}
