package io.varve.sql;

/** Receives the progress of an import or an export, on any thread. */
public interface ProgressListener {
    ProgressListener NONE = (completedBytes, totalBytes) -> {};

    void reportProgress(long completedBytes, long totalBytes);
}
