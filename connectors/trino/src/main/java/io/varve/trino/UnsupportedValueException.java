package io.varve.trino;

/** Reports a value outside the range of its type in Trino. The message is the value, and {@link PageConverter} adds the column. */
final class UnsupportedValueException extends RuntimeException {
    UnsupportedValueException(Object value) {
        super(value.toString());
    }
}
