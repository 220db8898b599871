package io.varve.engine.backup;

/**
 * The checks that the operator of a backup waives.
 *
 * @param adoptsBackup whether to replace a backup whose source had another location
 * @param omitsBranches whether to back up one database although it has branches, which such a backup cannot hold
 * @param trustsDestination whether to reuse an object without reading it, if its {@link Inventory} fingerprint is unchanged. A run then
 *     reads only what is new, but misses bytes that the destination has corrupted (journal/bugs/bug-backup-reused-corrupted-object.md)
 */
public record BackupOptions(boolean adoptsBackup, boolean omitsBranches, boolean trustsDestination) {}
