package io.varve.table;

import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.protocol.RequestId;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.v1.OffsetChange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of a table's commit. With a key or a request id, a repeated call returns the first one's result.
 *
 * @param message the message that the history shows
 * @param idempotencyKey names the job, which then applies at most once
 * @param requestId an id that the caller saved, with the same effect for as long as the ledger retains it
 * @param offsets the consumer offsets that the commit changes
 */
public record WriteOptions(
        String message,
        @Nullable String idempotencyKey,
        @Nullable RequestId requestId,
        List<OffsetChange> offsets) {
    public static final WriteOptions DEFAULT = new WriteOptions("", null, null, List.of());

    public WriteOptions {
        offsets = List.copyOf(offsets);
        RequestValidator.validateOffsets(offsets);
    }

    public WriteOptions withMessage(String value) {
        return new WriteOptions(value, idempotencyKey, requestId, offsets);
    }

    public WriteOptions withIdempotencyKey(@Nullable String value) {
        return new WriteOptions(message, value, requestId, offsets);
    }

    public WriteOptions withRequestId(@Nullable RequestId value) {
        return new WriteOptions(message, idempotencyKey, value, offsets);
    }

    /** Also {@linkplain CommitBuilder#advanceOffset advances} the offset {@code name}, atomically with the rows. */
    public WriteOptions withOffset(String name, long expectedValue, long value) {
        List<OffsetChange> changes = new ArrayList<>(offsets);
        changes.add(OffsetChange.newBuilder()
                .setName(name)
                .setExpectedValue(expectedValue)
                .setValue(value)
                .build());
        return new WriteOptions(message, idempotencyKey, requestId, changes);
    }

    /** Sets the message and the offsets of {@code commit}. */
    CommitBuilder applyTo(CommitBuilder commit) {
        for (OffsetChange change : offsets) {
            if (change.getReset()) {
                commit.resetOffset(change.getName(), change.getExpectedValue(), change.getValue());
            } else {
                commit.advanceOffset(change.getName(), change.getExpectedValue(), change.getValue());
            }
        }
        return commit.message(message);
    }

    /** Returns a job's {@code arguments} followed by the offsets, so that a run with other offsets is not a replay. */
    List<String> addOffsetsTo(List<String> arguments) {
        return Stream.concat(
                        arguments.stream(),
                        offsets.stream()
                                .map(change -> "offset " + change.getName() + "=" + change.getExpectedValue() + ":"
                                        + change.getValue())
                                .sorted())
                .toList();
    }

    Job newJob(Database database) {
        return database.newJob(idempotencyKey, requestId);
    }
}
