package io.varve.engine.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.primitives.Longs;
import io.varve.engine.store.Priority;
import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The objects under one prefix of a destination, and which of them are known to be intact. Confined to the transfer's event loop.
 *
 * <p>A run records a <b>fingerprint</b> of each object that it has written or read in full: a hash of its key, size and version token,
 * and of what the source expects it to contain. A next run that trusts the destination reuses an object with a recorded fingerprint without reading it. Any write
 * through the store changes the token, and a copy of the source that gives the key to other content changes the expectation.
 */
final class Inventory {
    private final Transfer transfer;
    private final Map<String, ListPage.Entry> listedByKey;
    private final long[] previousFingerprints;
    private final Map<String, Long> fingerprintsByKey = new HashMap<>();

    /** {@code previousFingerprints} are those of the published backup. */
    Inventory(Transfer transfer, Map<String, ListPage.Entry> listedByKey, List<Long> previousFingerprints) {
        this.transfer = transfer;
        this.listedByKey = listedByKey;
        this.previousFingerprints = Longs.toArray(previousFingerprints);
        Arrays.sort(this.previousFingerprints);
    }

    boolean isListed(String key) {
        return listedByKey.containsKey(key);
    }

    /** Returns whether this run has written or checked {@code key}. */
    boolean isVerified(String key) {
        return fingerprintsByKey.containsKey(key);
    }

    long getFingerprint(String key) {
        return requireNonNull(fingerprintsByKey.get(key));
    }

    /** Returns the fingerprints of this run, in ascending order. */
    List<Long> listFingerprints() {
        return fingerprintsByKey.values().stream().sorted().toList();
    }

    CompletableFuture<Void> writeObject(String key, long contentHash, ObjectContent content) {
        return transfer.writeObject(key, content)
                .thenAccept(token -> fingerprintsByKey.put(
                        key, computeFingerprint(new ListPage.Entry(key, content.computeSize(), token), contentHash)));
    }

    /** Returns whether the listed object {@code key} is intact. Only an object without a recorded fingerprint costs a call of {@code reader}. */
    CompletableFuture<Boolean> checkObject(
            String key, long contentHash, Supplier<CompletableFuture<ObjectContent>> reader) {
        return describeObject(requireNonNull(listedByKey.get(key))).thenCompose(entry -> {
            long fingerprint = computeFingerprint(entry, contentHash);
            CompletableFuture<Boolean> check = Arrays.binarySearch(previousFingerprints, fingerprint) >= 0
                    ? completedFuture(true)
                    : ObjectContent.findIntact(reader.get()).thenApply(Optional::isPresent);
            return check.thenApply(isIntact -> {
                if (isIntact) {
                    fingerprintsByKey.put(key, fingerprint);
                }
                return isIntact;
            });
        });
    }

    /** Reads the token from the object if the adapter does not list it. */
    private CompletableFuture<ListPage.Entry> describeObject(ListPage.Entry listed) {
        return listed.token().isEmpty()
                ? transfer.destination()
                        .readObject(
                                listed.key(),
                                new ByteRange.Suffix(1),
                                Priority.BACKGROUND,
                                object -> new ListPage.Entry(listed.key(), object.objectSize(), object.token()))
                        .thenApply(entry -> entry.orElse(listed))
                : completedFuture(listed);
    }

    private static long computeFingerprint(ListPage.Entry entry, long contentHash) {
        return Hashing.xxh3_64()
                .hashStream()
                .putString(entry.key())
                .putLong(entry.size())
                // Stores differ in whether a listing quotes an ETag.
                .putString(entry.token().replace("\"", ""))
                .putLong(contentHash)
                .getAsLong();
    }
}
