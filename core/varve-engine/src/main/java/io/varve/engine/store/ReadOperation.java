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
        long startNanos = client.getEnvironment().nanoTime();
        awaitReply(client.getStore().get(key, range), object -> {
            if (object.isPresent()) {
                recordLatency(startNanos);
            }
            if (!isDone()) {
                completeOperation(object.map(decoder));
            }
        });
    }
}
