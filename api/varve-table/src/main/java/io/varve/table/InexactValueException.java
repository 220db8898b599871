package io.varve.table;

import com.google.common.base.Ascii;

/** A column's type cannot hold a value exactly. */
public final class InexactValueException extends TableException {
    private final transient Column column;
    private final String value;

    public InexactValueException(Column column, String value) {
        super("column '%s' has the type %s, which cannot hold '%s' exactly"
                .formatted(column.name(), column.type(), Ascii.truncate(value, 200, "...")));
        this.column = column;
        this.value = value;
    }

    public Column getColumn() {
        return column;
    }

    /** Returns the text of the value. */
    public String getValue() {
        return value;
    }
}
