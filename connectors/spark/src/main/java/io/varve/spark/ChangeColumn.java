package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.table.ChangedRows;
import java.util.Locale;
import org.apache.spark.sql.execution.vectorized.ConstantColumnVector;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/** The columns that the option {@code changes} adds, as {@code varve changes} prints them. */
enum ChangeColumn implements ScanReaderFactory.ReadColumn {
    CHANGE,
    VERSION;

    /** Returns null if {@code field} is a column of the table. */
    static @Nullable ChangeColumn findColumn(StructField field) {
        for (ChangeColumn column : values()) {
            if (column.getName().equalsIgnoreCase(field.name())) {
                checkArgument(
                        column.getType().equals(field.dataType()),
                        "Column '%s' cannot be read as %s; expected %s",
                        field.name(),
                        field.dataType().sql(),
                        column.getType().sql());
                return column;
            }
        }
        return null;
    }

    String getName() {
        return "_" + name().toLowerCase(Locale.ROOT);
    }

    DataType getType() {
        return this == CHANGE ? DataTypes.StringType : DataTypes.LongType;
    }

    ColumnVector createVector(ChangedRows changed) {
        ConstantColumnVector vector = new ConstantColumnVector(changed.rows().getRowCount(), getType());
        if (this == CHANGE) {
            vector.setUtf8String(UTF8String.fromString(changed.kind().name().toLowerCase(Locale.ROOT)));
        } else {
            vector.setLong(changed.version());
        }
        return vector;
    }
}
