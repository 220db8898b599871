package io.varve.protocol;

/** The limits that clients check before sending and nodes check again. */
public final class Limits {
    /** Holds the zstd frame of any 4 MiB of content. */
    public static final int MAX_STORED_BLOCK_BYTES = (4 << 20) + (16 << 10);

    /** A commit with fewer block bytes is not worth a store write of its own. */
    public static final int MIN_UPLOAD_BYTES = 16 << 10;

    public static final int MAX_UNCOMPRESSED_BLOCK_BYTES = 64 << 20;
    public static final int MAX_BLOCK_METADATA_BYTES = 16 << 10;
    public static final int MAX_TABLE_METADATA_BYTES = 256 << 10;

    /** Applies to an {@code Insertion} and to a {@code NoInsertion}. */
    public static final int MAX_BOUNDS_BYTES = 32 << 10;

    /** Counts the new metadata and the bounds of all tables, which one log segment must hold. */
    public static final int MAX_TABLE_METADATA_BYTES_PER_COMMIT = 8 << 20;

    /** Counts added and removed blocks. */
    public static final int MAX_BLOCKS_PER_COMMIT = 100_000;

    /** Bounds a block's descriptor, which holds its deletion vector. */
    public static final int MAX_MARKED_ROWS_PER_BLOCK = 4096;

    /** One decision writes all vectors of a commit. */
    public static final int MAX_MARKED_BLOCKS_PER_COMMIT = 4096;

    /** Includes the earlier marks of the commit's marked blocks, because the leader decodes them all. */
    public static final int MAX_MARKED_ROWS_PER_COMMIT = 500_000;

    /** The rows and positions that the moves of a commit list. */
    public static final int MAX_MOVE_ENTRIES_PER_COMMIT = 1_000_000;

    /** Applies to the {@code deleted_rows} of a commit, which its manifest holds. */
    public static final int MAX_DECLARED_ROWS_PER_COMMIT = 50_000;

    public static final int MAX_TABLES_PER_COMMIT = 1000;
    public static final int MAX_OFFSETS_PER_COMMIT = 1000;

    /** The leader matches each offset of the database against all of them. */
    public static final int MAX_OFFSET_PATTERNS_PER_RESTORE = 100;

    /** Applies to database names, table names and idempotency keys, in UTF-8. */
    public static final int MAX_JOB_RESULT_VALUES = 8;

    public static final int MAX_NAME_BYTES = 255;

    public static final int MAX_MESSAGE_BYTES = 4096;
    public static final int MAX_REQUEST_BYTES = 64 << 20;

    /** Counts the Arrow data that a node encodes for one request, in one turn of a worker thread. */
    public static final int MAX_ROWS_BYTES = 8 << 20;

    /** The characters of a query's plan, of which each value of an IN list takes about 200. */
    public static final int MAX_PLAN_LENGTH = 4 << 20;

    /** Counts the content of all blocks that a request carries. */
    public static final int MAX_UNCOMPRESSED_REQUEST_BYTES = 1 << 30;

    /**
     * Counts nested messages, strings and the elements of lists of bytes. It is the sum for a commit at all its other limits: its blocks with
     * their heads, its marks and moves, its tables, its offsets, and bounds of 64 bytes for a column.
     */
    public static final int MAX_REQUEST_ELEMENTS = 2 * MAX_BLOCKS_PER_COMMIT
            + 2 * MAX_MARKED_BLOCKS_PER_COMMIT
            + 8 * MAX_TABLES_PER_COMMIT
            + 2 * MAX_OFFSETS_PER_COMMIT
            + MAX_TABLE_METADATA_BYTES_PER_COMMIT / 32;

    /** Likewise: the fields of those elements, the numbers for each removed block, and the row indexes. */
    public static final int MAX_REQUEST_FIELDS = 4 * MAX_REQUEST_ELEMENTS
            + 3 * MAX_BLOCKS_PER_COMMIT
            + MAX_MOVE_ENTRIES_PER_COMMIT
            + MAX_MARKED_ROWS_PER_COMMIT
            + MAX_DECLARED_ROWS_PER_COMMIT;

    public static final int MAX_REQUESTS_PER_BATCH = 10_000;
    public static final int DEFAULT_TIMEOUT_MILLIS = 60_000;
    public static final int MAX_TAGS_PER_DATABASE = 10_000;
    public static final int MAX_HOLDS_PER_DATABASE = 1000;
    public static final int MAX_HOLD_DAYS = 366;

    /** Each commit of the parent writes the fork versions of its branches. */
    public static final int MAX_BRANCHES_PER_DATABASE = 100;

    public static final int MAX_BRANCH_DAYS = 366;

    public static final int MAX_WATCH_WAIT_MILLIS = 20_000;
    public static final int MAX_CONTINUATION_BYTES = 1024;
    public static final int MAX_PAGE_ENTRIES = 1000;

    public static final int MAX_BLOCKS_PER_BATCH = 1000;

    /** Counts the descriptors and the metadata of a transaction's staged blocks, and not their content. */
    public static final int MAX_JOURNAL_BYTES = 64 << 20;

    public static final int MIN_LEASE_MILLIS = 1000;
    public static final int DEFAULT_LEASE_MILLIS = 30_000;
    public static final int MAX_LEASE_MILLIS = 3_600_000;

    private Limits() {}
}
