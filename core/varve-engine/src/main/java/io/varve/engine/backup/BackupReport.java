package io.varve.engine.backup;

import java.time.Instant;

/**
 * The result of a backup or a restore.
 *
 * @param backupTime the backup has every commit that was acknowledged before this time
 * @param reusedObjectCount the needed objects that the destination already had
 */
public record BackupReport(Instant backupTime, long copiedObjectCount, long copiedBytes, long reusedObjectCount) {}
