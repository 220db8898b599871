package io.varve.client;

/** How one table differs between two versions. Sizes are compressed sizes. */
public record TableDiff(
        String table,
        Kind kind,
        boolean metadataChanged,
        long addedBlockCount,
        long addedBytes,
        long removedBlockCount,
        long removedBytes) {
    /** In which of the two versions the table exists. */
    public enum Kind {
        CREATED,
        DROPPED,
        CHANGED
    }
}
