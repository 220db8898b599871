package io.varve.engine.shard;

import com.google.common.util.concurrent.RateLimiter;
import io.varve.engine.stream.SegmentTimes;
import io.varve.protocol.v1.MutationTiming;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times the stages of one commit on its leader, and logs them if it is slow. Confined to the shard's event loop. */
final class CommitTimer {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitTimer.class);
    private static final long SLOW_COMMIT_MILLIS = 500;

    /** Shared by all shards, as the process's log is. */
    private static final RateLimiter LOG_RATE_LIMITER = RateLimiter.create(1);

    private static final AtomicLong OMITTED_COUNT = new AtomicLong();

    private final long arrivalNanos;
    private long startNanos;
    private long decisionNanos;

    CommitTimer(long arrivalNanos) {
        this.arrivalNanos = arrivalNanos;
    }

    void recordStart(long nowNanos) {
        startNanos = nowNanos;
    }

    void recordDecision(long nowNanos) {
        decisionNanos = nowNanos;
    }

    /** {@code segment} is the last durable one. If it was confirmed before the decision, the decision waited for no write. */
    MutationTiming describeStages(Request request, @Nullable SegmentTimes segment, long endNanos) {
        SegmentTimes own = segment == null || segment.confirmedNanos() - decisionNanos <= 0
                ? new SegmentTimes(decisionNanos, decisionNanos, decisionNanos)
                : segment;
        // The writer's thread can start the segment before the shard has read its clock.
        long waitNanos = Math.max(0, own.startNanos() - decisionNanos);
        return MutationTiming.newBuilder()
                .setUploadUs(
                        TimeUnit.MILLISECONDS.toMicros(request.getInternal().getUploadMs()))
                .setQueueUs(TimeUnit.NANOSECONDS.toMicros(startNanos - arrivalNanos))
                .setDecideUs(TimeUnit.NANOSECONDS.toMicros(decisionNanos - startNanos))
                .setSegmentWaitUs(TimeUnit.NANOSECONDS.toMicros(waitNanos))
                .setStoreWriteUs(TimeUnit.NANOSECONDS.toMicros(own.confirmedNanos() - decisionNanos - waitNanos))
                .setEarlierSegmentsUs(TimeUnit.NANOSECONDS.toMicros(own.durableNanos() - own.confirmedNanos()))
                .setReleaseUs(TimeUnit.NANOSECONDS.toMicros(endNanos - own.durableNanos()))
                .build();
    }

    void logIfSlow(int shard, Request request, Response response, long endNanos) {
        long uploadMillis = request.getInternal().getUploadMs();
        long totalMillis = uploadMillis + TimeUnit.NANOSECONDS.toMillis(endNanos - arrivalNanos);
        if (totalMillis < SLOW_COMMIT_MILLIS) {
            return;
        }
        if (!LOG_RATE_LIMITER.tryAcquire()) {
            OMITTED_COUNT.incrementAndGet();
            return;
        }
        LOGGER.atInfo()
                .addKeyValue("total_ms", totalMillis)
                .addKeyValue("upload_ms", uploadMillis)
                .addKeyValue("queue_ms", TimeUnit.NANOSECONDS.toMillis(startNanos - arrivalNanos))
                .addKeyValue("decide_ms", TimeUnit.NANOSECONDS.toMillis(decisionNanos - startNanos))
                .addKeyValue("log_write_ms", TimeUnit.NANOSECONDS.toMillis(endNanos - decisionNanos))
                .addKeyValue("omitted_count", OMITTED_COUNT.getAndSet(0))
                .addKeyValue("shard", shard)
                .addKeyValue("version", response.getReceipt().getVersion())
                .addKeyValue("request_id", request.getRequestId())
                // Last, so that a name cannot be mistaken for another field in the text format.
                .addKeyValue("database", request.getDatabase())
                .log("Slow commit");
    }
}
