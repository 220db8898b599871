package io.varve.table;

/** A table operation failed with no effect, because of its input or the table's schema. */
public class TableException extends RuntimeException {
    public TableException(String message) {
        super(message);
    }

    public TableException(String message, Throwable cause) {
        super(message, cause);
    }
}
