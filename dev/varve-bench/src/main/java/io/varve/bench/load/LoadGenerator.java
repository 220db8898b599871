package io.varve.bench.load;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.client.RejectedException;
import io.varve.protocol.runtime.Futures;
import java.lang.invoke.VarHandle;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends each request of a log at its scheduled time, whatever happened to earlier ones, and records the result. */
final class LoadGenerator {
    /** An estimate of the heap that a request in flight holds besides its block. */
    static final int REQUEST_OVERHEAD_BYTES = 1024;

    private static final long FIRST_PROGRESS_DELAY_NANOS = 1_000_000_000;
    private static final int MAX_LOGGED_ERRORS = 10;
    private static final int MAX_COMMIT_DRAWS = 32;
    private static final long MAX_RECENT_AGE_MICROS = 2_000_000;

    private final OperationLog log;
    private final BlockGenerator blocks;
    private final @Nullable PrecompressedBlocks precompressedBlocks;
    private final Driver driver;
    private final long maxInFlightBytes;
    private final CountDownLatch unanswered;
    private final AtomicInteger nextIndex = new AtomicInteger();
    private final AtomicInteger errorCount = new AtomicInteger();
    private final AtomicLong inFlightBytes = new AtomicLong();

    /** By database, one more than the log index of the last acknowledged commit. */
    private final AtomicIntegerArray lastCommits;

    LoadGenerator(OperationLog log, Traffic traffic, Driver driver, long maxInFlightBytes, RandomGenerator random) {
        this.log = log;
        this.blocks = new BlockGenerator(
                traffic.payload().format(),
                log.stream().mapToInt(LoggedOperation::getNominalBytes).max().orElse(0),
                random);
        this.precompressedBlocks = traffic.payload().usesPrecompression() ? new PrecompressedBlocks(blocks, log) : null;
        this.driver = driver;
        this.maxInFlightBytes = maxInFlightBytes;
        this.unanswered = new CountDownLatch(log.size());
        this.lastCommits = new AtomicIntegerArray(traffic.databaseCount());
    }

    /**
     * The threads share the schedule, so compressing one large block does not delay the next request. A request is sent
     * at the next multiple of {@code tickMicros}, and that delay is part of its latency.
     */
    void runSchedule(RunClock clock, int threadCount, int tickMicros) {
        ExecutorService senders = Executors.newFixedThreadPool(threadCount);
        IntStream.range(0, threadCount)
                .mapToObj(unused -> CompletableFuture.runAsync(() -> sendRequests(clock, tickMicros), senders))
                .toList()
                .forEach(CompletableFuture::join);
        senders.shutdown();
        long deadlineNanos = System.nanoTime() + Worker.DRAIN_TIMEOUT.toNanos();
        for (long waitNanos = FIRST_PROGRESS_DELAY_NANOS;
                !Uninterruptibles.awaitUninterruptibly(unanswered, Duration.ofNanos(waitNanos));
                waitNanos = Math.min(2 * waitNanos, deadlineNanos - System.nanoTime())) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                System.err.println(unanswered.getCount() + " requests are unanswered after "
                        + Worker.DRAIN_TIMEOUT.toSeconds() + " s");
                return;
            }
            driver.reportProgress(log);
        }
    }

    private void sendRequests(RunClock clock, int tickMicros) {
        for (int index = nextIndex.getAndIncrement(); index < log.size(); index = nextIndex.getAndIncrement()) {
            LoggedOperation operation = log.get(index);
            byte[] content = operation.isCommit() ? createBlock(operation) : null;
            if (content != null) {
                operation.setContent(content);
            }
            long tickCount = (operation.getScheduledMicros() + tickMicros - 1) / tickMicros;
            operation.setSendTime(clock.waitUntil(tickCount * tickMicros));
            sendRequest(operation, content)
                    .whenComplete((result, error) ->
                            recordResult(operation, error == null ? result : classifyError(operation, error), clock));
        }
    }

    private byte[] createBlock(LoggedOperation commit) {
        return precompressedBlocks == null
                ? blocks.createBlock(commit.getIndex(), commit.getNominalBytes())
                : precompressedBlocks.createBlock(commit);
    }

    private CompletableFuture<Result> sendRequest(LoggedOperation operation, byte @Nullable [] content) {
        if (inFlightBytes.addAndGet(getHeapBytes(operation)) > maxInFlightBytes) {
            return CompletableFuture.completedFuture(Result.FAILED);
        }
        if (content != null) {
            return precompressedBlocks == null
                    ? driver.sendCommit(operation, content)
                    : driver.sendCompressedCommit(
                            operation, content, precompressedBlocks.createFrame(operation, content));
        }
        return driver.sendRead(operation, selectCommit(operation));
    }

    private @Nullable LoggedOperation selectCommit(LoggedOperation read) {
        return switch (read.getKind()) {
            case UNCACHED_READ -> drawLiveCommit(0, read.getIndex());
            case RECENT_BLOCK_READ, LIVE_BLOCK_READ ->
                drawLiveCommit(findScheduledIndex(read.getScheduledMicros() - MAX_RECENT_AGE_MICROS), read.getIndex());
            default -> {
                int lastIndex = lastCommits.get(read.getDatabaseIndex()) - 1;
                yield lastIndex < 0 ? null : log.get(lastIndex);
            }
        };
    }

    /** Returns the index of an operation at {@code micros}, or else of the first one after it. */
    private int findScheduledIndex(long micros) {
        int result = Collections.binarySearch(Lists.transform(log, LoggedOperation::getScheduledMicros), micros);
        return result >= 0 ? result : -result - 1;
    }

    /** Returns null if no draw in the range finds a commit with a live block, as at the start of a run. */
    private @Nullable LoggedOperation drawLiveCommit(int startIndex, int endIndex) {
        for (int attempt = 0; attempt < MAX_COMMIT_DRAWS && endIndex > startIndex; attempt++) {
            LoggedOperation candidate = log.get(ThreadLocalRandom.current().nextInt(startIndex, endIndex));
            boolean isAcknowledged = candidate.isAcknowledgedCommit();
            VarHandle.acquireFence();
            if (isAcknowledged && !driver.isBlockRemoved(candidate)) {
                return candidate;
            }
        }
        return null;
    }

    private void recordResult(LoggedOperation operation, Result result, RunClock clock) {
        // drawLiveCommit must not see the result before the receipt.
        VarHandle.releaseFence();
        operation.setResult(result, clock.getMicros());
        if (operation.isAcknowledgedCommit()) {
            lastCommits.set(operation.getDatabaseIndex(), operation.getIndex() + 1);
        }
        inFlightBytes.addAndGet(-getHeapBytes(operation));
        unanswered.countDown();
    }

    private Result classifyError(LoggedOperation operation, Throwable error) {
        if (errorCount.incrementAndGet() <= MAX_LOGGED_ERRORS) {
            error.printStackTrace();
        }
        boolean hasNoEffect = !operation.isCommit() || Futures.unwrapCause(error) instanceof RejectedException;
        return hasNoEffect ? Result.FAILED : Result.UNCERTAIN;
    }

    private static int getHeapBytes(LoggedOperation operation) {
        return operation.getNominalBytes() + REQUEST_OVERHEAD_BYTES;
    }
}
