package io.varve.engine.backup;

import io.varve.engine.format.BackupFooter;
import java.time.Instant;
import java.util.function.LongConsumer;

/** Counts the objects of one backup or restore. Thread-safe. */
public final class BackupProgress {
    private final LongConsumer listener;
    private long copiedObjectCount;
    private long copiedBytes;
    private long reusedObjectCount;
    private volatile boolean mayHaveEffect;
    private volatile boolean isReplay;

    /** {@code listener} receives the size of each copied object, one call at a time. */
    public BackupProgress(LongConsumer listener) {
        this.listener = listener;
    }

    /** Returns whether a restore has changed its destination, or a backup may have replaced the previous one. */
    public boolean mayHaveEffect() {
        return mayHaveEffect;
    }

    /** Returns whether an earlier run had already completed this restore. */
    public boolean isReplay() {
        return isReplay;
    }

    void recordReplay() {
        isReplay = true;
    }

    void recordEffect() {
        mayHaveEffect = true;
    }

    synchronized void recordCopy(long byteCount) {
        copiedObjectCount++;
        copiedBytes += byteCount;
        listener.accept(byteCount);
    }

    synchronized void recordReuse() {
        reusedObjectCount++;
    }

    synchronized BackupReport toReport(BackupFooter backup) {
        return new BackupReport(
                Instant.ofEpochMilli(backup.getStartTimeMs()), copiedObjectCount, copiedBytes, reusedObjectCount);
    }
}
