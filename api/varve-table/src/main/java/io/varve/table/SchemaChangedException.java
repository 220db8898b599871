package io.varve.table;

/**
 * A write had no effect, because one of its column names denotes another column than when its {@link Table} first used that name.
 * Check that the rows fit the present names, and create a new {@link Table}.
 */
public final class SchemaChangedException extends TableException {
    SchemaChangedException(String table, String name) {
        super("Another column of table '%s' took the name '%s' after this handle first used it; open the table again"
                .formatted(table, name));
    }
}
