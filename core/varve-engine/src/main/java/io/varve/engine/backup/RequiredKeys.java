package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;

import com.dynatrace.hash4j.hashing.Hashing;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The objects that a transfer has written or found in its destination. It keeps 8 bytes for each. Thread-safe. */
final class RequiredKeys {
    private static final int PARALLEL_LISTING_COUNT = 16;
    private static final Pattern PREFIX = Pattern.compile("shards/\\d+/|[^/]+/");

    private final Map<String, LongStream.Builder> hashesByPrefix = new TreeMap<>();

    /** Ignores a {@code key} outside any directory, whose listing would cover the whole store. */
    synchronized void addKey(String key) {
        Matcher prefix = PREFIX.matcher(key);
        if (prefix.lookingAt()) {
            hashesByPrefix
                    .computeIfAbsent(prefix.group(), ignored -> LongStream.builder())
                    .add(hashKey(key));
        }
    }

    /** Fails unless {@code destination} still lists every added key, and forgets them. */
    synchronized CompletableFuture<Void> verifyStored(StoreClient destination) {
        Map<String, LongStream.Builder> required = new TreeMap<>(hashesByPrefix);
        hashesByPrefix.clear();
        return Futures.runConcurrently(
                List.copyOf(required.entrySet()),
                PARALLEL_LISTING_COUNT,
                entry -> verifyPrefix(
                        destination, entry.getKey(), entry.getValue().build()),
                destination.getEventLoop());
    }

    private static CompletableFuture<Void> verifyPrefix(StoreClient destination, String prefix, LongStream hashes) {
        Set<Long> missingHashes = hashes.boxed().collect(Collectors.toCollection(HashSet::new));
        return destination
                .listPages(prefix, page -> {
                    page.entries().forEach(entry -> missingHashes.remove(hashKey(entry.key())));
                    return CompletableFuture.completedFuture(null);
                })
                .thenRun(() -> checkState(
                        missingHashes.isEmpty(),
                        "The destination has lost %s objects under '%s' during the run; run the command again",
                        missingHashes.size(),
                        prefix));
    }

    private static long hashKey(String key) {
        return Hashing.xxh3_64().hashCharsToLong(key);
    }
}
