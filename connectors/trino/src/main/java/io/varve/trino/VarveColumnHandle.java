package io.varve.trino;

import io.trino.spi.connector.ColumnHandle;
import io.varve.table.Column;
import io.varve.table.ColumnType;

/** A column with its name and SQL type in Varve. */
public record VarveColumnHandle(String name, String type) implements ColumnHandle {
    static VarveColumnHandle ofColumn(Column column) {
        return new VarveColumnHandle(column.name(), column.type().name());
    }

    Column toColumn() {
        return new Column(name, new ColumnType(type));
    }

    @Override
    public String toString() {
        return name;
    }
}
