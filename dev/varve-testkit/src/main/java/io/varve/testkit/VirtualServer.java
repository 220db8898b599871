package io.varve.testkit;

import io.varve.protocol.runtime.Cancellable;
import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import io.varve.storage.internal.BodySlicer;
import io.varve.storage.internal.ProgressTimeout;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The bandwidth of one server of a {@link VirtualStore}, which the bodies in progress share equally. So each further copy slows the
 * others, and an aborted one wastes its bytes. A transfer reports its progress and times out as in the HTTP adapters.
 */
public final class VirtualServer {
    private static final int QUANTUM_BYTES = 16 << 10;
    private static final long PAUSE_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final VirtualEnvironment environment;

    /** Self-clocked fair queueing: the transfer whose next quantum has the lowest tag is served. */
    private final Queue<Transfer> transfers =
            new PriorityQueue<>(Comparator.<Transfer>comparingLong(transfer -> transfer.tag)
                    .thenComparingLong(transfer -> transfer.sequence));

    private final Map<String, Integer> sizeByTransferName = new HashMap<>();
    private long bytesPerSecond;
    private long servedTag;
    private long nextSequence;
    private long servedBytes;
    private long distinctBytes;
    private boolean isServing;

    public VirtualServer(VirtualEnvironment environment, long bytesPerSecond) {
        this.environment = environment;
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Zero pauses the server. */
    public void setBytesPerSecond(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
    }

    /** Returns the bytes of all bodies so far, including duplicates and the parts of aborted ones. */
    public long getServedBytes() {
        return servedBytes;
    }

    /** Returns what {@link #getServedBytes} would be if each body that has been started were transferred once. */
    public long getDistinctBytes() {
        return distinctBytes;
    }

    /** Returns the bytes that the bodies in progress still need. */
    public long getBacklogBytes() {
        return transfers.stream()
                .mapToLong(transfer -> transfer.size - transfer.offset)
                .sum();
    }

    /** Transfers with equal {@code name} are duplicates. The sender of a write sees its progress ahead of the server. */
    CompletableFuture<Void> transferBody(String name, int size, boolean isWrite, RequestContext context) {
        distinctBytes += sizeByTransferName.put(name, size) == null ? size : 0;
        Transfer transfer = new Transfer(size, isWrite, context);
        transfer.reportProgress();
        transfer.enqueueQuantum();
        transfer.checkTimeout();
        context.addCancellationListener(() -> transfer.abort("the request was cancelled"));
        if (!isServing) {
            serveQuantum();
        }
        return transfer.result;
    }

    private void serveQuantum() {
        Transfer transfer = transfers.peek();
        isServing = transfer != null;
        if (transfer == null) {
            return;
        }
        if (bytesPerSecond == 0) {
            environment.schedule(PAUSE_CHECK_NANOS, this::serveQuantum);
            return;
        }
        servedTag = transfer.tag;
        int byteCount = transfer.getQuantumBytes();
        environment.schedule(TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond, () -> {
            servedBytes += byteCount;
            if (transfers.remove(transfer)) {
                transfer.advance(byteCount);
            }
            serveQuantum();
        });
    }

    private final class Transfer {
        final CompletableFuture<Void> result = new CompletableFuture<>();
        final long sequence = nextSequence++;
        final int size;
        private final boolean isWrite;
        private final RequestContext context;
        private final ProgressTimeout timeout =
                new ProgressTimeout(ProgressTimeout.DEFAULT_DURATION, environment::nanoTime);
        private Cancellable timer = () -> {};
        private int reportedBytes;
        int offset;
        long tag;

        Transfer(int size, boolean isWrite, RequestContext context) {
            this.size = size;
            this.isWrite = isWrite;
            this.context = context;
        }

        int getQuantumBytes() {
            return Math.min(QUANTUM_BYTES, size - offset);
        }

        void enqueueQuantum() {
            tag = servedTag + getQuantumBytes();
            transfers.add(this);
        }

        void advance(int byteCount) {
            offset += byteCount;
            reportProgress();
            if (offset < size) {
                enqueueQuantum();
            } else {
                timer.cancel();
                result.complete(null);
            }
        }

        void reportProgress() {
            int bufferedOffset = offset + 2 * ProgressTimeout.SEND_BUFFER_BYTES;
            int visibleBytes =
                    isWrite ? Math.min(size, bufferedOffset - bufferedOffset % BodySlicer.MAX_SLICE_BYTES) : offset;
            if (visibleBytes > reportedBytes) {
                timeout.recordProgress();
                context.recordTransfer(visibleBytes - reportedBytes);
                reportedBytes = visibleBytes;
            }
        }

        void checkTimeout() {
            long remainingNanos = timeout.getRemainingNanos();
            if (remainingNanos > 0) {
                timer = environment.schedule(remainingNanos, this::checkTimeout);
            } else {
                abort(timeout.describeExpiry());
            }
        }

        void abort(String message) {
            timer.cancel();
            transfers.remove(this);
            result.completeExceptionally(new StorageException(message, null));
        }
    }
}
