package io.varve.client;

/**
 * How one table differs between two versions. Sizes are compressed sizes.
 *
 * @param markedRowCount the rows of blocks in both versions that only the second has marked
 * @param unmarkedRowCount those that only the first has marked, as before a restore
 */
public record TableDiff(
        String table,
        Kind kind,
        boolean metadataChanged,
        long addedBlockCount,
        long addedBytes,
        long removedBlockCount,
        long removedBytes,
        long markedRowCount,
        long unmarkedRowCount) {
    /** Describes a difference without marks. */
    public TableDiff(
            String table,
            Kind kind,
            boolean metadataChanged,
            long addedBlockCount,
            long addedBytes,
            long removedBlockCount,
            long removedBytes) {
        this(table, kind, metadataChanged, addedBlockCount, addedBytes, removedBlockCount, removedBytes, 0, 0);
    }

    /** In which of the two versions the table exists. */
    public enum Kind {
        CREATED,
        DROPPED,
        CHANGED
    }
}
