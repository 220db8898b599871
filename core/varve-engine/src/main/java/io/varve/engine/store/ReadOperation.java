package io.varve.engine.store;

import io.varve.storage.ByteRange;
import io.varve.storage.StoredObject;
import java.util.Optional;
import java.util.function.Function;

/** Reads and decodes a range. A decoding failure is retried too, because the damage may have occurred in transit. */
final class ReadOperation<T> extends StoreOperation<Optional<T>> {
    private final String key;
    private final ByteRange range;
    private final Function<StoredObject, T> decoder;

    /** The size of a suffix or of a whole object is known only from the reply. */
    private volatile int resultBytes;

    ReadOperation(
            StoreClient client, String key, ByteRange range, Priority priority, Function<StoredObject, T> decoder) {
        super(
                client,
                new HedgePolicy.RequestClass(
                        false, range instanceof ByteRange.Slice slice ? slice.length() : 0, priority));
        this.key = key;
        this.range = range;
        this.decoder = decoder;
    }

    @Override
    void sendAttempt() {
        submitAttempt(key, context -> client.getStore().get(key, range, context), (object, startNanos) -> {
            if (object.isPresent()) {
                recordLatency(startNanos);
            }
            if (!isDone()) {
                resultBytes = object.map(stored -> stored.bytes().remaining()).orElse(0);
                completeOperation(object.map(decoder));
            }
        });
    }

    /** Each attempt has a buffer of its own, and the caller has reserved memory for one. */
    @Override
    boolean hasAvailableKey() {
        return !requestClass.isLarge()
                || !hasUnansweredAttempt()
                || client.getAttemptLimiter().hasSurplusCapacity(requestClass.byteCount());
    }

    @Override
    boolean isMakingProgress() {
        return attempts.pollReception();
    }

    /** The oldest attempt stays, because a store that is slow to reply answers it first. */
    @Override
    void resolveStall() {
        attempts.cancelRepeats();
    }

    @Override
    long getRetainedBytes() {
        return Math.max(requestClass.byteCount(), resultBytes);
    }
}
