package io.varve.trino;

import io.trino.spi.block.Block;
import io.trino.spi.type.Type;
import io.varve.table.ArrowArray;

/** The Trino type of a column type, and the conversion of its values. */
record TypeMapping(Type trinoType, Converter converter) {
    interface Converter {
        /** {@code rows} knows the nulls of {@code array}. Throws {@link UnsupportedValueException} only for a row that is not null. */
        Block convertValues(ArrowArray array, RowSelection rows);
    }

    Block convertArray(ArrowArray array, RowSelection rows) {
        return converter.convertValues(array, rows.withNullsOf(array));
    }
}
