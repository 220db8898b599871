package io.varve.engine.store;

import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Settles a conditional write (R1): it re-sends identical bytes until the store confirms them or a read shows whose
 * object the key holds. The result is the version token of these bytes, or empty for another writer's object. Given
 * several keys, it spreads its attempts over them, and the first key to be settled decides.
 */
final class WriteOperation extends StoreOperation<Optional<String>> {
    /** Objects that compete for one key have footers that differ within this many bytes of the end. */
    private static final int COMPARED_SUFFIX_BYTES = 4096;

    private final List<String> keys;
    private final @Nullable String expectedToken;
    private final Function<String, ByteBuffer> encoder;
    private final long creationNanos;

    /** The keys that have had an attempt. */
    private final List<Target> targets = new ArrayList<>();

    private final ReadBack readBack = new ReadBack(this, this::confirmByRead);
    private int readBackCount;

    /** {@code encoder} returns the {@code byteCount} bytes for a key, and is called once for each key in use. */
    WriteOperation(
            StoreClient client,
            List<String> keys,
            @Nullable String expectedToken,
            Function<String, ByteBuffer> encoder,
            int byteCount,
            Priority priority) {
        super(client, new HedgePolicy.RequestClass(true, byteCount, priority));
        this.keys = keys;
        this.expectedToken = expectedToken;
        this.encoder = encoder;
        this.creationNanos = client.getEnvironment().nanoTime();
    }

    @Override
    void sendAttempt() {
        if (targets.size() < keys.size()) {
            String key = keys.get(targets.size());
            targets.add(new Target(key, encoder.apply(key)));
            client.getDeletePacer().recordWrite();
        }
        long startNanos = client.getEnvironment().nanoTime();
        findLeastBusyTarget().sendWrite(startNanos);
        readBack.recordAttempt(startNanos);
    }

    @Override
    boolean isNextAttemptOverlappingWrite() {
        return targets.size() == keys.size() && findLeastBusyTarget().unansweredCount > 0;
    }

    @Override
    boolean hasExhaustedAttempts() {
        return false;
    }

    private Target findLeastBusyTarget() {
        return Collections.min(
                targets,
                Comparator.<Target>comparingInt(target -> target.unansweredCount)
                        .thenComparingInt(target -> target.sentCount));
    }

    /** Completes the operation if the next key in turn holds its bytes. The result is whether that key has been written. */
    private CompletableFuture<Boolean> confirmByRead() {
        return targets.get(readBackCount++ % targets.size()).confirmByRead();
    }

    private final class Target {
        private final String key;
        private final ByteBuffer bytes;
        private int sentCount;
        private int unansweredCount;
        private @Nullable StoredObject previousWinner;

        Target(String key, ByteBuffer bytes) {
            this.key = key;
            this.bytes = bytes;
        }

        void sendWrite(long startNanos) {
            ObjectStore store = client.getStore();
            sentCount++;
            boolean isOverlapping = unansweredCount++ > 0;
            awaitReply(
                    expectedToken == null
                            ? store.putIfAbsent(key, bytes)
                            : store.compareAndSwap(key, expectedToken, bytes),
                    reply -> handleReply(reply, startNanos, isOverlapping));
        }

        CompletableFuture<Boolean> confirmByRead() {
            return readSuffix()
                    .thenApplyAsync(
                            stored -> {
                                Optional<StoredObject> winner = stored.filter(this::isWinner);
                                winner.filter(this::isOwn)
                                        .ifPresent(own -> completeOperation(Optional.of(own.token())));
                                return winner.isPresent();
                            },
                            client.getEventLoop());
        }

        private void handleReply(WriteResult reply, long startNanos, boolean isOverlapping) {
            unansweredCount--;
            if (isOverlapping) {
                client.getHedgePolicy()
                        .recordOverlap(reply instanceof WriteResult.Unknown unknown
                                && unknown.reason() == WriteResult.Reason.CONFLICT);
            }
            if (reply instanceof WriteResult.Unknown unknown) {
                StorageException error = unknown.toException();
                client.getWriteFailures()
                        .recordFailure(
                                WriteOperation.this,
                                error,
                                client.getEnvironment().nanoTime() - creationNanos);
                failAttempt(error);
                return;
            }
            recordLatency(startNanos);
            if (reply instanceof WriteResult.Applied applied) {
                applied.storeTimeMillis()
                        .ifPresent(timeMillis -> client.getStoreClock()
                                .recordSample(
                                        timeMillis,
                                        startNanos,
                                        client.getEnvironment().nanoTime()));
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
    }
}
