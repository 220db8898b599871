package io.varve.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The start-up check that a store enforces both write conditions, also in races, and that its listings and deletions have their effect. */
public final class StoreProbe {
    private static final int MAX_ATTEMPTS = 3;
    private static final int RACE_COUNT = 4;
    private static final int WRITERS_PER_RACE = 4;

    private StoreProbe() {}

    /**
     * Probes a few random keys under {@code keyPrefix} in each partition and deletes them, in eight round trips. The future fails with {@link
     * ConditionNotEnforcedException} if the store ignores a condition or a deletion or omits a key from a listing, and with {@link StorageException} if the probe
     * was inconclusive and may be retried.
     */
    public static CompletableFuture<Void> verifyConditions(
            ObjectStore store, String keyPrefix, RandomGenerator random) {
        // On a versioned bucket, the listing of a shared directory would scan all delete markers in it.
        String directory = keyPrefix + HexFormat.of().toHexDigits(random.nextLong()) + "/";
        String baseKey = directory + "key";
        List<String> keys = new ArrayList<>();
        List<CompletableFuture<?>> steps = new ArrayList<>();
        List<String> sequenceKeys = new ArrayList<>();
        List<CompletableFuture<Void>> sequences = new ArrayList<>();
        int partitionCount = store.getServerCount();
        for (int index = 0; index < partitionCount; index++) {
            List<String> partitionKeys = selectKeys(baseKey, index, partitionCount);
            keys.addAll(partitionKeys);
            partitionKeys.stream().skip(1).forEach(key -> steps.add(verifyRaces(store, key)));
            sequenceKeys.add(partitionKeys.get(0));
            sequences.add(verifySequence(store, partitionKeys.get(0)));
        }
        steps.addAll(sequences);
        steps.add(CompletableFuture.allOf(sequences.toArray(CompletableFuture<?>[]::new))
                .thenCompose(ignored -> verifyListing(store, directory, null, new HashSet<>(sequenceKeys))));
        CompletableFuture<Void> deletion = awaitAll(steps).thenCompose(ignored -> deleteKeys(store, keys));
        steps.add(deletion);
        for (int index = 0; index < partitionCount; index++) {
            String key = sequenceKeys.get(index);
            steps.add(CompletableFuture.allOf(sequences.get(index), deletion)
                    .thenCompose(ignored -> verifyDeletion(store, key, MAX_ATTEMPTS)));
        }
        // Violations are reported first, so an inconclusive step never hides one.
        CompletableFuture<Void> outcome = awaitAll(steps);
        for (CompletableFuture<?> step : steps) {
            outcome =
                    outcome.thenCompose(ignored -> CompletableFuture.allOf(step).exceptionally(failure -> {
                        if (failure.getCause() instanceof ConditionNotEnforcedException violation) {
                            throw violation;
                        }
                        return null;
                    }));
        }
        for (CompletableFuture<?> step : steps) {
            outcome = outcome.thenCompose(ignored -> CompletableFuture.allOf(step));
        }
        return outcome;
    }

    /** Returns keys of one partition: that of the sequence, and then those of the races. */
    private static List<String> selectKeys(String baseKey, int partitionIndex, int partitionCount) {
        return IntStream.iterate(-1, suffix -> suffix + 1)
                .mapToObj(suffix -> suffix < 0 ? baseKey : baseKey + "-" + suffix)
                .filter(key -> PartitionedObjectStore.getPartitionIndex(key, partitionCount) == partitionIndex)
                .limit(1 + RACE_COUNT)
                .toList();
    }

    private static CompletableFuture<Void> verifySequence(ObjectStore store, String key) {
        return store.putIfAbsent(key, createBody(0)).thenCompose(created -> {
            String token = requireApplied("putIfAbsent", key, created);
            return store.compareAndSwap(key, token, createBody(1)).thenCompose(swapped -> {
                if (swapped instanceof WriteResult.ConditionFailed) {
                    throw createRefusedTokenError(key, token);
                }
                requireApplied("compareAndSwap", key, swapped);
                return verifyRefusals(store, key, token);
            });
        });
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

    /** Sweeps, erasures and takeovers take the absence of a key from a listing as proof. */
    private static CompletableFuture<Void> verifyListing(
            ObjectStore store, String directory, @Nullable String continuation, Set<String> unlistedKeys) {
        return retryRequest(() -> store.list(directory, continuation), MAX_ATTEMPTS)
                .thenCompose(page -> {
                    page.entries().forEach(entry -> unlistedKeys.remove(entry.key()));
                    if (unlistedKeys.isEmpty()) {
                        return CompletableFuture.allOf();
                    }
                    if (page.continuation() == null) {
                        throw new ConditionNotEnforcedException(
                                "The store's listings are incomplete: that of '%s' omits the keys %s, whose writes it has confirmed"
                                        .formatted(directory, unlistedKeys));
                    }
                    return verifyListing(store, directory, page.continuation(), unlistedKeys);
                });
    }

    /** Deletes {@code key} again before it fails, because a duplicate of its creation can land late (R1). */
    private static CompletableFuture<Void> verifyDeletion(ObjectStore store, String key, int attemptCount) {
        return retryRequest(() -> store.get(key, ByteRange.all()), MAX_ATTEMPTS).thenCompose(stored -> {
            if (stored.isEmpty()) {
                return CompletableFuture.allOf();
            }
            if (attemptCount == 1) {
                throw new ConditionNotEnforcedException(
                        "The store ignores deletions: it returned the key %s after it had confirmed its deletion %d times"
                                .formatted(key, MAX_ATTEMPTS));
            }
            return deleteKeys(store, List.of(key)).thenCompose(ignored -> verifyDeletion(store, key, attemptCount - 1));
        });
    }

    private static CompletableFuture<Void> deleteKeys(ObjectStore store, List<String> keys) {
        return retryRequest(() -> store.delete(keys).thenAccept(DeleteResult::checkConfirmed), MAX_ATTEMPTS);
    }

    /** Detects a store that tests a condition and then writes without a lock. It fails only on proof: two winners. */
    private static CompletableFuture<Optional<String>> verifyRaces(ObjectStore store, String key) {
        return raceWrites("putIfAbsent", key, writer -> store.putIfAbsent(key, createBody(writer)))
                .thenCompose(token -> token.isEmpty()
                        ? CompletableFuture.completedFuture(token)
                        : raceWrites(
                                "compareAndSwap",
                                key,
                                writer ->
                                        store.compareAndSwap(key, token.get(), createBody(WRITERS_PER_RACE + writer))));
    }

    /** Returns the token of the winner, if its reply arrived. */
    private static CompletableFuture<Optional<String>> raceWrites(
            String operation, String key, IntFunction<CompletableFuture<WriteResult>> write) {
        List<CompletableFuture<WriteResult>> writes =
                IntStream.range(0, WRITERS_PER_RACE).mapToObj(write).toList();
        return awaitAll(writes).thenApply(ignored -> {
            List<String> tokens = new ArrayList<>();
            for (CompletableFuture<WriteResult> result : writes) {
                if (result.join() instanceof WriteResult.Applied applied) {
                    tokens.add(applied.token());
                }
            }
            if (tokens.size() > 1) {
                throw new ConditionNotEnforcedException(
                        "The store does not enforce %s: it applied %d of %d concurrent writes to the key %s"
                                .formatted(operation, tokens.size(), WRITERS_PER_RACE, key));
            }
            return tokens.stream().findFirst();
        });
    }

    // A refusal is inconclusive too: a store may apply a write and still answer "condition failed".
    private static String requireApplied(String operation, String key, WriteResult result) {
        if (result instanceof WriteResult.Applied applied) {
            return applied.token();
        }
        throw createInconclusiveError(operation, key, result);
    }

    /** Inconclusive, because a duplicate of the swap has the same result. */
    private static StorageException createRefusedTokenError(String key, String token) {
        return new StorageException(
                "The store probe's compareAndSwap of " + key
                        + " failed its condition, although the store had just returned"
                        + " the token '" + token
                        + "'. If this recurs, the server may refuse a quoted ETag in If-Match, which HTTP"
                        + " requires, or a proxy may change ETags or repeat writes",
                null);
    }

    private static StorageException createInconclusiveError(String operation, String key, WriteResult result) {
        return result instanceof WriteResult.Unknown unknown
                ? StorageException.wrapFailure("The store probe's " + operation, unknown.toException())
                : new StorageException("The store probe's " + operation + " of " + key + " returned " + result, null);
    }

    private static <T> CompletableFuture<T> retryRequest(Supplier<CompletableFuture<T>> request, int attemptCount) {
        CompletableFuture<T> result = request.get();
        return attemptCount == 1
                ? result
                : result.exceptionallyCompose(failure -> retryRequest(request, attemptCount - 1));
    }

    /** Returns a future that succeeds when each of {@code futures} has succeeded or failed. */
    private static CompletableFuture<Void> awaitAll(List<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .exceptionally(failure -> null);
    }

    // Bodies differ because a token may be a content hash (R2).
    private static ByteBuffer createBody(int step) {
        return ByteBuffer.wrap(new byte[] {(byte) step});
    }
}
