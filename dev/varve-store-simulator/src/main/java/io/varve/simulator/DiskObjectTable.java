package io.varve.simulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps bodies in an {@link ObjectLog}. One thread executes a batch of requests, syncs once and only then completes
 * them, so neither a write nor a read reports state that a power loss could undo.
 */
final class DiskObjectTable extends ObjectTable {
    static final long DEFAULT_FILE_BYTES = 64 << 20;

    private static final int MAX_QUEUED_REQUESTS = 65_536;
    private static final int MAX_BATCH_SIZE = 1_024;
    private static final long COMPACTION_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private record Task(S3Request request, FaultPlan plan, CompletableFuture<Response> result) {}

    private final ObjectLog log;
    private final BlockingQueue<Task> queue = new LinkedBlockingQueue<>(MAX_QUEUED_REQUESTS);
    private final CompletableFuture<Void> termination;
    private volatile boolean isClosed;
    /** After an I/O error the index may be ahead of the disk, so every later request fails. */
    private @Nullable Throwable failure;

    private long compactionOffset;

    DiskObjectTable(Path directory, long targetFileBytes) throws IOException {
        log = new ObjectLog(directory, targetFileBytes);
        try {
            log.recoverRecords(this::setEntry);
        } catch (IOException e) {
            log.close();
            throw e;
        }
        termination = CompletableFuture.runAsync(this::processQueue, task -> {
            Thread thread = new Thread(task, "simulator-disk");
            thread.setDaemon(true);
            thread.start();
        });
    }

    @Override
    CompletableFuture<Response> executeRequest(S3Request request, FaultPlan plan) {
        CompletableFuture<Response> result = new CompletableFuture<>();
        if (!queue.offer(new Task(request, plan, result))) {
            result.complete(S3Error.SLOW_DOWN.toResponse());
        }
        return result;
    }

    @Override
    void putObject(String path, SlabBody body, long contentHash, @Nullable String checksum) {
        try {
            appendObject(path, new StoredObject(body, contentHash, System.currentTimeMillis(), null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    void deleteObject(String path) {
        if (getObject(path) != null) {
            try {
                log.getWritableFile().appendDelete(path);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            setEntry(path, null);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        try (log) {
            termination.join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void appendObject(String path, StoredObject object) throws IOException {
        setEntry(path, log.getWritableFile().appendPut(path, object));
    }

    private void processQueue() {
        while (!isClosed) {
            List<Task> batch = new ArrayList<>();
            try {
                boolean needsCompaction = failure == null && log.needsCompaction();
                Task first = queue.poll(needsCompaction ? 0 : 50, TimeUnit.MILLISECONDS);
                if (first != null) {
                    batch.add(first);
                    queue.drainTo(batch, MAX_BATCH_SIZE - 1);
                }
                if (failure == null) {
                    executeBatch(batch);
                }
                if (needsCompaction) {
                    compactOldestFile();
                }
            } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
                LoggerFactory.getLogger(DiskObjectTable.class)
                        .error("The object log failed; every request fails until a restart", e);
                failure = e;
            }
            if (failure != null) {
                for (Task task : batch) {
                    task.result().completeExceptionally(failure);
                }
            }
        }
    }

    private void executeBatch(List<Task> batch) throws IOException {
        List<Response> responses = new ArrayList<>();
        for (Task task : batch) {
            responses.add(task.request().executeOn(this, task.plan()));
        }
        log.syncData();
        for (int index = 0; index < batch.size(); index++) {
            batch.get(index).result().complete(responses.get(index));
        }
    }

    /** Only the oldest file is compacted: no earlier put exists, so its delete records can be dropped. */
    private void compactOldestFile() throws IOException {
        LogFile file = log.getOldestFile();
        // Requests wait for a step, so it is limited by time: the cost of a byte depends on the record size.
        long startNanos = System.nanoTime();
        while (compactionOffset < file.getSize() && System.nanoTime() - startNanos < COMPACTION_STEP_NANOS) {
            LogFile.LogRecord record = file.readRecord(compactionOffset, false);
            if (record == null) {
                throw ObjectLog.createCorruptionException(file, compactionOffset);
            }
            StoredObject current = getObject(record.path());
            if (current != null && current.equals(record.object())) {
                appendObject(record.path(), current);
            }
            compactionOffset = record.endOffset();
        }
        if (compactionOffset == file.getSize()) {
            log.deleteOldestFile();
            compactionOffset = 0;
        }
    }
}
