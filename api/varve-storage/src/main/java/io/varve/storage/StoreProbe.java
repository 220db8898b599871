package io.varve.storage;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The start-up check that a store enforces both write conditions. */
public final class StoreProbe {
    private static final int DELETE_ATTEMPTS = 3;

    private StoreProbe() {}

    /**
     * Probes one random key under {@code keyPrefix} and deletes it, in five round trips. The future fails with {@link
     * ConditionNotEnforcedException} if the store ignores a condition, and with {@link StorageException} if the probe
     * was inconclusive and may be retried.
     */
    public static CompletableFuture<Void> verifyConditions(
            ObjectStore store, String keyPrefix, RandomGenerator random) {
        String key = keyPrefix + HexFormat.of().toHexDigits(random.nextLong());
        CompletableFuture<Void> verdict = store.putIfAbsent(key, createBody(0)).thenCompose(created -> {
            String token = requireApplied("putIfAbsent", key, created);
            return store.compareAndSwap(key, token, createBody(1)).thenCompose(swapped -> {
                requireApplied("compareAndSwap", key, swapped);
                return verifyRefusals(store, key, token);
            });
        });
        return verdict.handle((result, failure) -> key)
                .thenCompose(probeKey -> deleteKey(store, probeKey, DELETE_ATTEMPTS))
                .thenCompose(deleted -> verdict);
    }

    private static CompletableFuture<Void> verifyRefusals(ObjectStore store, String key, String staleToken) {
        CompletableFuture<WriteResult> put = store.putIfAbsent(key, createBody(2));
        // A store may answer every write that overlaps another with 409, which is inconclusive.
        CompletableFuture<WriteResult> swap =
                put.thenCompose(ignored -> store.compareAndSwap(key, staleToken, createBody(3)));
        return put.thenAcceptBoth(swap, (putResult, swapResult) -> {
            if (putResult instanceof WriteResult.Applied) {
                throw new ConditionNotEnforcedException(
                        "The store does not enforce putIfAbsent: it overwrote the existing key " + key);
            }
            if (swapResult instanceof WriteResult.Applied) {
                throw new ConditionNotEnforcedException(
                        "The store does not enforce compareAndSwap: it accepted a stale token for the key " + key);
            }
            if (putResult instanceof WriteResult.Unknown) {
                throw createInconclusiveError("putIfAbsent", key, putResult);
            }
            if (swapResult instanceof WriteResult.Unknown) {
                throw createInconclusiveError("compareAndSwap", key, swapResult);
            }
        });
    }

    // A refusal is inconclusive too: a store may apply a write and still answer "condition failed".
    private static String requireApplied(String operation, String key, WriteResult result) {
        if (result instanceof WriteResult.Applied applied) {
            return applied.token();
        }
        throw createInconclusiveError(operation, key, result);
    }

    private static StorageException createInconclusiveError(String operation, String key, WriteResult result) {
        return new StorageException("Store probe: " + operation + " of " + key + " returned " + result, null);
    }

    private static CompletableFuture<Boolean> deleteKey(ObjectStore store, String key, int attemptCount) {
        return store.delete(List.of(key))
                .handle((result, failure) ->
                        failure == null && result.failures().isEmpty())
                .thenCompose(deleted -> deleted || attemptCount == 1
                        ? CompletableFuture.completedFuture(deleted)
                        : deleteKey(store, key, attemptCount - 1));
    }

    // Bodies differ because a token may be a content hash (R2).
    private static ByteBuffer createBody(int step) {
        return ByteBuffer.wrap(new byte[] {(byte) step});
    }
}
