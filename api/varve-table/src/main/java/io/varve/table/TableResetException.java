package io.varve.table;

/** A range of versions has one that replaced all rows of a table at once, so its changes cannot be given as rows. */
public final class TableResetException extends TableException {
    private final long version;

    TableResetException(String table, long version, String action) {
        super(
                "Version %d %s. Read the changes of table '%s' up to version %d, then the whole table at version %d, and continue from there"
                        .formatted(version, action, table, version - 1, version));
        this.version = version;
    }

    /** Returns the first version in the range that restored the database, or truncated or dropped the table. */
    public long getVersion() {
        return version;
    }
}
