package io.varve.engine.store;

import static java.util.Objects.requireNonNull;

import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectSummary;
import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Settles a conditional write (R1): it re-sends identical bytes until the store confirms them or a read shows whose
 * object the key holds. The result is the version token of these bytes, or empty for another writer's object. Given
 * several keys, it spreads its attempts over them, and the first key to be settled decides. A large body has at most one
 * unanswered attempt on each key, because a second would share the bandwidth of the same server.
 */
final class WriteOperation extends StoreOperation<Optional<String>> {
    /** Objects that compete for one key have footers that differ within this many bytes of the end. */
    private static final int COMPARED_SUFFIX_BYTES = 4096;

    private final KeySource keySource;
    private final List<String> keys;
    private final @Nullable String expectedToken;

    /** Null after the operation has ended, because a read that hangs keeps this object in memory. */
    private volatile @Nullable ObjectBody body;

    private final long creationNanos;

    /** The keys that have had an attempt. */
    private final List<Target> targets = new ArrayList<>();

    private final ReadBack readBack = new ReadBack(this, this::confirmByRead);
    private final KeyRotation rotation = new KeyRotation(this, this::rotateKey);
    private @Nullable CompletableFuture<Iterator<String>> overflowKeys;
    private int roundCount;
    private long guardCheckNanos;
    private CompletableFuture<?> stallRead = CompletableFuture.allOf();

    WriteOperation(
            StoreClient client,
            KeySource keySource,
            @Nullable String expectedToken,
            ObjectBody body,
            Priority priority) {
        super(client, new HedgePolicy.RequestClass(true, body.getSize(), priority));
        this.keySource = keySource;
        this.keys = new ArrayList<>(keySource.getKeys());
        this.expectedToken = expectedToken;
        this.body = body;
        this.creationNanos = client.getEnvironment().nanoTime();
        this.guardCheckNanos = creationNanos;
    }

    /** The operation holds one reference to the body, and each unanswered attempt holds another. */
    CompletableFuture<Optional<String>> startWrite() {
        CompletableFuture<Optional<String>> result = start();
        result.whenComplete((token, error) -> {
            requireNonNull(body).release();
            body = null;
        });
        return result;
    }

    @Override
    void sendAttempt() {
        if (hasUnusedKey()) {
            targets.add(new Target(keys.get(targets.size())));
            keySource.recordUse();
            client.getDeletePacer().recordWrite();
            if (keys.size() > 1) {
                rotation.recordNewKey();
            }
        }
        findLeastBusyTarget().submitWrite();
    }

    @Override
    boolean hasAvailableKey() {
        return !requestClass.isLarge() || !isNextAttemptOverlappingWrite();
    }

    @Override
    boolean isMakingProgress() {
        return attempts.isSending();
    }

    @Override
    boolean blocksOtherWrites() {
        return keySource.blocksOtherWrites();
    }

    /** If only the reply is lost, a read settles the write without sending its body again. */
    @Override
    void resolveStall() {
        if (stallRead.isDone()) {
            stallRead = confirmByRead();
        }
    }

    @Override
    boolean isNextAttemptOverlappingWrite() {
        return !hasUnusedKey() && findLeastBusyTarget().unansweredCount > 0;
    }

    @Override
    boolean hasUnusedKey() {
        return targets.size() < keys.size();
    }

    private void rotateKey() {
        if (hasUnusedKey()) {
            startAttempt();
            return;
        }
        if (overflowKeys == null) {
            overflowKeys = keySource.acquireOverflowKeys().thenApply(List::iterator);
        }
        overflowKeys.thenAccept(remainingKeys -> {
            if (remainingKeys.hasNext()) {
                keys.add(remainingKeys.next());
                startAttempt();
            }
        });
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

    /** Completes the operation if one of its keys holds its bytes. The result is whether any of them has been written. */
    private CompletableFuture<Boolean> confirmByRead() {
        // Only seals compete for an object with several keys, and they are smaller. Other competitors can have its
        // size.
        boolean usesHead = keys.size() > 1 && !client.getHedgePolicy().lacksChecksums();
        List<Target> sentTargets =
                targets.stream().filter(target -> target.signature != null).toList();
        // Under pressure, a round reads one key in turn.
        List<Target> readTargets =
                !sentTargets.isEmpty() && client.getSpeculationBudget().getShare(requestClass) < 1
                        ? List.of(sentTargets.get(roundCount++ % sentTargets.size()))
                        : sentTargets;
        return Futures.collectResults(readTargets.stream()
                        .map(target -> usesHead ? target.confirmByHead() : target.confirmBySuffix())
                        .toList())
                .thenApply(results -> results.contains(true));
    }

    /** Identifies an object after its body is released. Only an object with several keys has a {@code checksum}. */
    private record Signature(int size, int checksum, ByteBuffer suffix) {}

    private final class Target {
        private final String key;
        private int sentCount;
        private int unansweredCount;
        private @Nullable Signature signature;
        private @Nullable StoredObject previousWinner;

        Target(String key) {
            this.key = key;
        }

        void submitWrite() {
            sentCount++;
            boolean isOverlapping = unansweredCount++ > 0;
            submitAttempt(
                    key, this::putIfAllowed, (reply, startNanos) -> handleReply(reply, startNanos, isOverlapping));
        }

        /** The check follows the wait for a permit, which can last as long as an outage. */
        private CompletableFuture<WriteResult> putIfAllowed(RequestContext context) {
            WriteGuard guard = client.getWriteGuard();
            long nowNanos = client.getEnvironment().nanoTime();
            if (guard == null
                    || expectedToken != null
                    || nowNanos - guardCheckNanos < WriteGuard.MAX_UNCHECKED_DURATION.toNanos()) {
                return putBody(context);
            }
            return guard.allowsWrite()
                    .whenCompleteAsync(
                            (isAllowed, error) -> {
                                if (error != null) {
                                    unansweredCount--;
                                } else if (!isAllowed) {
                                    abortOperation(new StorageException(
                                            "The write of '" + key + "' was given up for a later leader", null));
                                }
                            },
                            client.getEventLoop())
                    .thenCompose(ignored -> {
                        guardCheckNanos = nowNanos;
                        return isDone()
                                ? CompletableFuture.failedFuture(new CancellationException())
                                : putBody(context);
                    });
        }

        private CompletableFuture<WriteResult> putBody(RequestContext context) {
            // Another thread can cancel the operation at any time.
            ObjectBody content = body;
            if (content == null || !content.tryRetain()) {
                return CompletableFuture.failedFuture(new CancellationException());
            }
            ObjectBody object = keySource.encodeObject(key, content);
            if (signature == null) {
                signature = new Signature(
                        object.getSize(),
                        keys.size() > 1 ? object.getChecksum() : 0,
                        object.copySuffix(COMPARED_SUFFIX_BYTES));
            }
            long startNanos = client.getEnvironment().nanoTime();
            client.getWriteFailures().recordAttempt(startNanos);
            ObjectStore store = client.getStore();
            CompletableFuture<WriteResult> reply;
            try {
                reply = expectedToken == null
                        ? store.putIfAbsent(key, object, context)
                        : store.compareAndSwap(key, expectedToken, object.toByteBuffer());
            } catch (RuntimeException | Error e) {
                object.release();
                unansweredCount--;
                throw e;
            }
            reply.whenComplete((result, error) -> object.release());
            readBack.recordAttempt(startNanos);
            return reply;
        }

        private void completeWrite(String token) {
            rotation.cancel();
            if (!isDone()) {
                keySource.recordConfirmation(key);
            }
            completeOperation(Optional.of(token));
        }

        /** The size tells the object from a seal, and the checksum from a gateway's error page. */
        CompletableFuture<Boolean> confirmByHead() {
            return client.getStore()
                    .head(key)
                    .thenComposeAsync(
                            summary -> {
                                if (summary.isEmpty() || isDone()) {
                                    return CompletableFuture.completedFuture(summary.isPresent());
                                }
                                ObjectSummary winner = summary.get();
                                if (winner.checksum().isEmpty()) {
                                    client.getHedgePolicy().recordMissingChecksum();
                                    return confirmBySuffix();
                                }
                                Signature own = requireNonNull(signature);
                                if (winner.size() == own.size()
                                        && winner.checksum().getAsInt() == own.checksum()) {
                                    completeWrite(winner.token());
                                }
                                return CompletableFuture.completedFuture(true);
                            },
                            client.getEventLoop());
        }

        CompletableFuture<Boolean> confirmBySuffix() {
            return readSuffix()
                    .thenApplyAsync(
                            stored -> {
                                Optional<StoredObject> winner = stored.filter(this::isWinner);
                                winner.filter(this::isOwn).ifPresent(own -> completeWrite(own.token()));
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
            client.getWriteFailures().recordConfirmation();
            if (reply instanceof WriteResult.Applied applied) {
                applied.storeTimeMillis()
                        .ifPresent(timeMillis -> client.getStoreClock()
                                .recordSample(
                                        timeMillis,
                                        startNanos,
                                        client.getEnvironment().nanoTime()));
                completeWrite(applied.token());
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
            Signature own = requireNonNull(signature);
            return winner.objectSize() == own.size() && winner.bytes().equals(own.suffix());
        }

        private void compareWinner(Optional<StoredObject> stored) {
            if (stored.isEmpty() || !isWinner(stored.get())) {
                throw new StorageException("The condition on '" + key + "' failed without a winner", null);
            }
            StoredObject winner = stored.get();
            if (isOwn(winner)) {
                completeWrite(winner.token());
            } else if (winner.objectSize() != requireNonNull(signature).size() || winner.equals(previousWinner)) {
                completeOperation(Optional.empty());
            } else {
                // A read that was damaged in transit must not cost a leader its epoch.
                previousWinner = winner;
                readWinner();
            }
        }
    }
}
