package io.varve.sql.internal.importer;

import com.google.common.base.Strings;
import io.varve.sql.internal.query.SqlSession;
import io.varve.sql.internal.query.SqlText;
import io.varve.sql.internal.query.ValueSql;
import io.varve.table.ColumnType;
import java.io.ByteArrayInputStream;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.List;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/** Parquet has no duration type. Arrow's writers store a plain integer, and its unit in the Arrow schema of the footer. */
record ParquetDurations(List<Field> fields) {
    private static final ColumnType INTERVAL = new ColumnType("INTERVAL");

    static ParquetDurations readFooter(SqlSession session, Path path) {
        return session.query(
                "SELECT from_base64(decode(value)) FROM parquet_kv_metadata(%s) WHERE key = 'ARROW:schema'"
                        .formatted(SqlText.quoteInputPath(path)),
                result -> new ParquetDurations(
                        result.next()
                                ? MessageSerializer.deserializeSchema(new ReadChannel(
                                                Channels.newChannel(new ByteArrayInputStream(result.getBytes(1)))))
                                        .getFields()
                                : List.of()));
    }

    /** Returns {@code value} with an INTERVAL for each duration in the column {@code name}. */
    ValueSql convertColumn(String name, int index, ValueSql value) {
        // DuckDB names an unnamed column after its index.
        return fields.stream()
                .filter(field -> name.equals(Strings.isNullOrEmpty(field.getName()) ? "C" + index : field.getName()))
                .findFirst()
                .map(field -> new ValueSql(convertValue(name, value, field), convertType(value.type(), field)))
                .orElse(value);
    }

    /** Ignores a {@code field} that does not match, because another program may have changed the column and kept the schema. */
    private static ColumnType convertType(ColumnType type, Field field) {
        if (type.isNested() && type.getChildren().size() == field.getChildren().size()) {
            return type.withChildTypes(index ->
                    convertType(type.getChildType(index), field.getChildren().get(index)));
        }
        return type.equals(ColumnType.BIGINT) && field.getType() instanceof ArrowType.Duration ? INTERVAL : type;
    }

    private static String convertValue(String name, ValueSql value, Field field) {
        if (convertType(value.type(), field).equals(value.type())) {
            return value.sql();
        }
        return field.getType() instanceof ArrowType.Duration duration
                ? formatInterval(name, value.sql(), duration.getUnit())
                : value.mapChildren((child, index) ->
                        convertValue(name, child, field.getChildren().get(index)));
    }

    private static String formatInterval(String name, String count, TimeUnit unit) {
        String microseconds = switch (unit) {
            case SECOND -> "TRY(" + count + " * 1000000)";
            case MILLISECOND -> "TRY(" + count + " * 1000)";
            case MICROSECOND -> count;
            case NANOSECOND -> "CASE WHEN %1$s %% 1000 = 0 THEN %1$s // 1000 END".formatted(count);
        };
        return "CASE WHEN %1$s IS NOT NULL THEN to_microseconds(coalesce(%2$s, error(%3$s || %1$s || %4$s))) END"
                .formatted(
                        count,
                        microseconds,
                        SqlText.quoteString("column '" + name + "' has the duration "),
                        SqlText.quoteString(
                                " in the unit " + unit
                                        + ", which INTERVAL cannot hold exactly; a BIGINT column, as from --type, takes the count"));
    }
}
