package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The shape of the files that an {@link IndexWriter} writes. Readers do not depend on it.
 *
 * @param pageBytes the target size of a page, which is the unit of reading and caching
 * @param fileBytes the target size of a file and of a pack, and the input size of one merge step
 * @param mergeFanIn the number of runs of similar size that starts a merge
 */
public record IndexOptions(int pageBytes, int fileBytes, int mergeFanIn) {
    public static final IndexOptions DEFAULT = new IndexOptions(16 << 10, 8 << 20, 4);

    /** Makes small data span many pages and files and merge constantly, for simulations. */
    public static final IndexOptions TINY = new IndexOptions(128, 2048, 2);

    private static final int MAX_FILE_BYTES = 64 << 20;
    private static final int MIN_FLUSH_STEP_BYTES = 64 << 10;

    public IndexOptions {
        checkArgument(pageBytes > 0, "pageBytes is %s; the minimum is 1", pageBytes);
        checkArgument(
                fileBytes >= pageBytes && fileBytes <= MAX_FILE_BYTES,
                "fileBytes is %s; expected %s to %s",
                fileBytes,
                pageBytes,
                MAX_FILE_BYTES);
        checkArgument(mergeFanIn >= 2, "mergeFanIn is %s; the minimum is 2", mergeFanIn);
    }

    /** Returns the record bytes after which long work yields to commits. Tiny files give many steps in simulations. */
    public int getStepBytes() {
        return Math.max(256, fileBytes / 64);
    }

    /** Returns the most memory that the flush of a memory table of {@code tableBytes} needs besides that table. */
    public long estimateFlushBytes(long tableBytes) {
        // A step ends with a whole section, and its bytes are in pages and again in files.
        return 2 * Math.min(tableBytes, 2 * getFlushStepBytes());
    }

    /** Returns the size after which a flush writes the sections that it has encoded. */
    long getFlushStepBytes() {
        return Math.max(MIN_FLUSH_STEP_BYTES, 2L * fileBytes);
    }

    /** Returns the size below which sections share a file and runs belong to the lowest merge tier. */
    int getSmallSectionBytes() {
        return fileBytes / 32;
    }
}
