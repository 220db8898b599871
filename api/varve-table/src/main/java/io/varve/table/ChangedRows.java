package io.varve.table;

/** Rows that {@code version} inserted or deleted. {@code rows} has only those of its block. */
public record ChangedRows(long version, Kind kind, RowBlock rows) {
    /** An update is a delete and an insert. */
    public enum Kind {
        DELETE,
        INSERT
    }
}
