package io.varve.engine.store;

import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Settles a conditional write (R1): it re-sends identical bytes until the store confirms them or a read shows whose
 * object the key holds. The result is the version token of these bytes, or empty for another writer's object.
 */
final class WriteOperation extends StoreOperation<Optional<String>> {
    /** Objects that compete for one key have footers that differ within this many bytes of the end. */
    private static final int COMPARED_SUFFIX_BYTES = 4096;

    private final String key;
    private final @Nullable String expectedToken;
    private final ByteBuffer bytes;
    private final ReadBack readBack = new ReadBack(this, this::confirmByRead);
    private @Nullable StoredObject previousWinner;

    WriteOperation(StoreClient client, String key, @Nullable String expectedToken, ByteBuffer bytes, Urgency urgency) {
        super(client, new HedgePolicy.RequestClass(true, bytes.remaining(), urgency));
        this.key = key;
        this.expectedToken = expectedToken;
        this.bytes = bytes;
    }

    @Override
    void sendAttempt() {
        long startNanos = client.getEnvironment().nanoTime();
        ObjectStore store = client.getStore();
        boolean isHedge = hasOverlappingAttempts();
        awaitReply(
                expectedToken == null ? store.putIfAbsent(key, bytes) : store.compareAndSwap(key, expectedToken, bytes),
                reply -> handleReply(reply, startNanos, isHedge));
        readBack.recordAttempt(startNanos);
    }

    /** Completes the operation if the key holds its bytes. The result is whether any write has taken effect. */
    private CompletableFuture<Boolean> confirmByRead() {
        return readSuffix()
                .thenApplyAsync(
                        stored -> {
                            Optional<StoredObject> winner = stored.filter(this::isWinner);
                            winner.filter(this::isOwn).ifPresent(own -> completeOperation(Optional.of(own.token())));
                            return winner.isPresent();
                        },
                        client.getEventLoop());
    }

    private void handleReply(WriteResult reply, long startNanos, boolean isHedge) {
        if (isHedge) {
            client.getHedgePolicy()
                    .recordOverlap(reply instanceof WriteResult.Unknown unknown
                            && unknown.reason() == WriteResult.Reason.CONFLICT);
        }
        if (reply instanceof WriteResult.Unknown unknown) {
            if (unknown.reason() == WriteResult.Reason.THROTTLED) {
                client.getHedgePolicy().recordThrottling();
            }
            failAttempt(new StorageException(unknown.message(), null));
            return;
        }
        recordLatency(startNanos);
        if (reply instanceof WriteResult.Applied applied) {
            completeOperation(Optional.of(applied.token()));
        } else {
            readWinner();
        }
    }

    private void readWinner() {
        if (!isDone()) {
            awaitReply(readSuffix(), this::compareWinner);
        }
    }

    private CompletableFuture<Optional<StoredObject>> readSuffix() {
        return client.getStore().get(key, new ByteRange.Suffix(COMPARED_SUFFIX_BYTES));
    }

    private boolean isWinner(StoredObject stored) {
        return !stored.token().equals(expectedToken);
    }

    private boolean isOwn(StoredObject winner) {
        int suffixSize = Math.min(COMPARED_SUFFIX_BYTES, bytes.remaining());
        return winner.objectSize() == bytes.remaining()
                && winner.bytes().equals(bytes.slice(bytes.limit() - suffixSize, suffixSize));
    }

    private void compareWinner(Optional<StoredObject> stored) {
        if (stored.isEmpty() || !isWinner(stored.get())) {
            throw new StorageException("The condition on '" + key + "' failed without a winner", null);
        }
        StoredObject winner = stored.get();
        if (isOwn(winner)) {
            completeOperation(Optional.of(winner.token()));
        } else if (winner.objectSize() != bytes.remaining() || winner.equals(previousWinner)) {
            completeOperation(Optional.empty());
        } else {
            // A read that was damaged in transit must not cost a leader its epoch.
            previousWinner = winner;
            readWinner();
        }
    }

    @Override
    int getMaxFailureCount() {
        return Integer.MAX_VALUE;
    }
}
