package io.varve.server.monitoring;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.gson.JsonPrimitive;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import org.slf4j.spi.LoggingEventBuilder;

/**
 * Logs the first few mutations of each outcome in each interval, and counts the rest. Each outcome has its own limit,
 * so refusals cannot displace an uncertain outcome. Only {@link #flushEntries} writes, so a blocked log stalls no shard.
 */
final class OutcomeLog {
    private record Buffer(String label, AtomicLong eventCount, Queue<Map<String, String>> entries) {}

    static final int MAX_ENTRIES_PER_INTERVAL = 5;
    private static final Logger LOGGER = LoggerFactory.getLogger(OutcomeLog.class);
    /** The fields of an invalid request can have any length. */
    private static final int MAX_FIELD_LENGTH = 512;

    private final Map<MutationOutcome, Buffer> buffers = Instruments.createSeries(
            EnumSet.complementOf(EnumSet.of(MutationOutcome.APPLIED)),
            label -> new Buffer(label, new AtomicLong(), new ArrayBlockingQueue<>(2 * MAX_ENTRIES_PER_INTERVAL)));

    private volatile boolean isDisabled;

    void disableEntries() {
        isDisabled = true;
    }

    void recordOutcome(MutationOutcome outcome, Request request, Response response) {
        if (isDisabled) {
            return;
        }
        Buffer buffer = requireNonNull(buffers.get(outcome));
        if (buffer.eventCount().incrementAndGet() <= MAX_ENTRIES_PER_INTERVAL) {
            buffer.entries().offer(describeAttempt(request, response));
        }
    }

    /** Writes the entries of the current interval and starts the next one. */
    void flushEntries() {
        buffers.forEach((outcome, buffer) -> {
            Level level = outcome == MutationOutcome.UNCERTAIN ? Level.WARN : Level.INFO;
            List<Map<String, String>> entries = Stream.generate(buffer.entries()::poll)
                    .takeWhile(Objects::nonNull)
                    .toList();
            long omittedCount = buffer.eventCount().getAndSet(0) - MAX_ENTRIES_PER_INTERVAL;
            for (Map<String, String> fields : entries) {
                LoggingEventBuilder event = LOGGER.atLevel(level).addKeyValue("outcome", buffer.label());
                for (Map.Entry<String, String> field : fields.entrySet()) {
                    // JSON quoting keeps a name from imitating another field in the text format.
                    event = event.addKeyValue(field.getKey(), new JsonPrimitive(field.getValue()));
                }
                event.log("Mutation answered");
            }
            if (omittedCount > 0) {
                LOGGER.atLevel(level)
                        .addKeyValue("outcome", buffer.label())
                        .addKeyValue("omitted_count", omittedCount)
                        .log("Log entries omitted");
            }
        });
    }

    private static Map<String, String> describeAttempt(Request request, Response response) {
        Map<String, String> fields = new LinkedHashMap<>();
        fields.put("operation", Instruments.formatLabel(request.getOperationCase()));
        fields.put("database", request.getDatabase());
        fields.put("request_id", request.getRequestId());
        fields.put("idempotency_key", request.getIdempotencyKey());
        if (response.hasFailure()) {
            fields.put("code", Instruments.formatLabel(response.getFailure().getCode()));
            fields.put("error", response.getFailure().getMessage());
        } else if (response.hasReceipt()) {
            fields.put("version", Long.toString(response.getReceipt().getVersion()));
        }
        fields.values().removeIf(String::isEmpty);
        fields.replaceAll((name, value) -> Ascii.truncate(value, MAX_FIELD_LENGTH, "..."));
        return fields;
    }
}
