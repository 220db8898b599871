package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.varve.protocol.Limits;
import java.util.Map;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;

/** A nullable column. */
public record Column(String name, ColumnType type) {
    private static final String TYPE_KEY = "varve.type";

    public Column {
        int nameBytes = name.getBytes(UTF_8).length;
        checkArgument(
                nameBytes > 0 && nameBytes <= Limits.MAX_NAME_BYTES,
                "Column name '%s' has %s bytes; expected 1 to %s",
                name,
                nameBytes,
                Limits.MAX_NAME_BYTES);
        checkArgument(name.indexOf(0) < 0, "Column name '%s' has a NUL character", name);
    }

    static Column fromField(Field field) {
        return new Column(
                field.getName(),
                new ColumnType(requireNonNull(field.getMetadata().get(TYPE_KEY))));
    }

    Field toField() {
        return new Field(name, new FieldType(true, type.getArrowType(), null, Map.of(TYPE_KEY, type.name())), null);
    }
}
