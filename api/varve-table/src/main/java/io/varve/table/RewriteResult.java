package io.varve.table;

/**
 * The result of a delete or a compaction.
 *
 * @param version the new version or, if no block had to change, the version that was read
 */
public record RewriteResult(long version, long deletedRowCount, int removedBlockCount, int addedBlockCount) {}
