package io.varve.storage;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a list of servers is one store, complete and in order. Otherwise existing keys would seem absent, and a log would
 * seem to end early.
 *
 * <p>Each server has a marker with the store's id, its index, the count and a generation. Each writing process raises the
 * generation, which an outdated copy of a server then lacks. The first server's marker is written first, as pending, and is completed last, so any process can finish the marking. Release 0.3.0 wrote empty markers, and 0.2.0 none.
 */
final class PartitionLayout {
    static final String MARKER_KEY = "partitioned";

    private static final String PENDING_SUFFIX = " pending";
    private static final Pattern MARKER_TEXT = Pattern.compile("\\S+ \\S+ (\\d{1,18})(" + PENDING_SUFFIX + ")?");
    private static final String CHANGE_MESSAGE =
            "A server was replaced, or the number or order of the partitions has changed";

    /** Any other prefix may hold another store, such as a backup, whose keys are distributed differently. */
    private static final List<String> OWN_PREFIXES = List.of("shards/", "streams/", "log/", "pages/");

    /** With this mean key count, the probability that hashing leaves a partition empty is below 1e-13. */
    private static final int CONCLUSIVE_MEAN_KEY_COUNT = 32;

    private final List<ObjectStore> partitions;

    /** The first server's marker when this process last found the marking complete. */
    private volatile @Nullable Marker verifiedMarker;

    PartitionLayout(List<ObjectStore> partitions) {
        this.partitions = partitions;
    }

    /** {@code token} is null if the marker is absent. */
    private record Marker(String text, @Nullable String token) {
        String getStoreId() {
            return text.split(" ", 2)[0];
        }

        /** Returns 0 for an absent or empty marker. */
        long getGeneration() {
            Matcher matcher = MARKER_TEXT.matcher(text);
            return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
        }

        boolean isComplete() {
            return !text.isEmpty() && !text.endsWith(PENDING_SUFFIX);
        }
    }

    /** Only reads. */
    CompletableFuture<?> verifyPartitions() {
        return readVerifiedMarker();
    }

    CompletableFuture<?> markPartitions() {
        return readVerifiedMarker().thenCompose(first -> {
            long generation = first.getGeneration() + (first.text.endsWith(PENDING_SUFFIX) ? 0 : 1);
            String storeId = first.text.isEmpty() ? UUID.randomUUID().toString() : first.getStoreId();
            return writeMarker(
                            0,
                            formatMarker(storeId, 0, generation) + PENDING_SUFFIX,
                            marker -> marker.getGeneration() < generation)
                    .thenCompose(pending -> completeMarkers(pending.getStoreId(), generation));
        });
    }

    /** Checks that a server is still the one that was verified. */
    CompletableFuture<Void> checkServer(int index) {
        Marker first = verifiedMarker;
        return first == null
                ? CompletableFuture.allOf()
                : readMarker(index).thenAccept(marker -> {
                    if (!isMarkerOf(first.getStoreId(), index, marker)
                            || marker.getGeneration() < first.getGeneration()) {
                        throw new VerifiedServer.ReplacedServerException(MARKER_KEY);
                    }
                });
    }

    private CompletableFuture<Marker> readVerifiedMarker() {
        return readMarker(0)
                .thenCompose(first -> verifyAgainst(first)
                        .thenApply(ignored -> {
                            if (first.isComplete()) {
                                verifiedMarker = first;
                            }
                            return first;
                        })
                        // Another process may have marked the store between the reads.
                        .exceptionallyCompose(failure -> readMarker(0)
                                .thenCompose(current -> current.equals(first)
                                        ? CompletableFuture.failedFuture(failure)
                                        : readVerifiedMarker())));
    }

    private CompletableFuture<Void> completeMarkers(String storeId, long generation) {
        String text = formatMarker(storeId, 0, generation);
        return mapPartitions(index -> writeMarker(
                                index,
                                formatMarker(storeId, index, generation),
                                marker -> marker.getGeneration() < generation)
                        .thenApply(marker -> checkMarker(storeId, index, marker, generation, Long.MAX_VALUE)))
                .thenCompose(ignored -> writeMarker(0, text, marker -> marker.text.equals(text + PENDING_SUFFIX)))
                .thenRun(() -> verifiedMarker = new Marker(text, null));
    }

    /** Writes {@code text} if the marker {@code isOutdated}, and returns the marker, whoever wrote it. */
    private CompletableFuture<Marker> writeMarker(int index, String text, Predicate<Marker> isOutdated) {
        ObjectStore partition = partitions.get(index);
        ByteBuffer bytes = StandardCharsets.UTF_8.encode(text);
        return readMarker(index).thenCompose(marker -> {
            if (!isOutdated.test(marker)) {
                return CompletableFuture.completedFuture(marker);
            }
            CompletableFuture<WriteResult> write = marker.token == null
                    ? partition.putIfAbsent(MARKER_KEY, bytes)
                    : partition.compareAndSwap(MARKER_KEY, marker.token, bytes);
            return write.thenCompose(result -> result instanceof WriteResult.Unknown unknown
                    ? CompletableFuture.failedFuture(unknown.toException())
                    : readMarker(index));
        });
    }

    private CompletableFuture<Void> verifyAgainst(Marker first) {
        long completeGeneration = first.isComplete() ? first.getGeneration() : Math.max(0, first.getGeneration() - 1);
        return mapPartitions(this::readMarker).thenCompose(markers -> {
            String storeId = markers.stream()
                    .map(Marker::getStoreId)
                    .filter(id -> !id.isEmpty())
                    .findFirst()
                    .orElse("");
            if (!storeId.isEmpty()) {
                checkMarker(storeId, 0, first, 1, Long.MAX_VALUE);
            }
            for (int index = 0; index < markers.size(); index++) {
                if (completeGeneration > 0 || !markers.get(index).text.isEmpty()) {
                    checkMarker(storeId, index, markers.get(index), completeGeneration, first.getGeneration());
                }
            }
            return completeGeneration > 0
                    ? CompletableFuture.allOf()
                    : mapPartitions(this::verifyKeys).thenAccept(keyCounts -> checkNoneIsEmpty(markers, keyCounts));
        });
    }

    private boolean isMarkerOf(String storeId, int index, Marker marker) {
        return marker.text.startsWith(formatMarker(storeId, index, marker.getGeneration()));
    }

    private Marker checkMarker(String storeId, int index, Marker marker, long minGeneration, long maxGeneration) {
        if (!isMarkerOf(storeId, index, marker)
                || marker.getGeneration() < minGeneration
                || marker.getGeneration() > maxGeneration) {
            throw new StorageException(
                    "The object '%s' of partition %d is %s; expected '%s'. %s"
                            .formatted(
                                    MARKER_KEY,
                                    index + 1,
                                    marker.token == null ? "absent" : "'%.80s'".formatted(marker.text),
                                    formatMarker(storeId, index, minGeneration),
                                    CHANGE_MESSAGE),
                    null);
        }
        return marker;
    }

    private void checkNoneIsEmpty(List<Marker> markers, List<Integer> keyCounts) {
        boolean isUsed = markers.stream().anyMatch(marker -> marker.token != null && marker.text.isEmpty())
                || keyCounts.stream().mapToInt(count -> count).sum() >= CONCLUSIVE_MEAN_KEY_COUNT * partitions.size();
        for (int index = 0; index < markers.size(); index++) {
            if (isUsed && markers.get(index).token == null && keyCounts.get(index) == 0) {
                throw new StorageException(
                        "Partition %d of %d is empty, unlike the others. %s"
                                .formatted(index + 1, partitions.size(), CHANGE_MESSAGE),
                        null);
            }
        }
    }

    /** Checks that a sample of the keys belongs to the partition, and returns its size. */
    private CompletableFuture<Integer> verifyKeys(int index) {
        CompletableFuture<Integer> keyCount = CompletableFuture.completedFuture(0);
        for (String prefix : OWN_PREFIXES) {
            keyCount = keyCount.thenCombine(partitions.get(index).list(prefix, null), (count, page) -> {
                page.entries().forEach(entry -> checkKey(index, entry.key()));
                return count + page.entries().size();
            });
        }
        return keyCount;
    }

    private void checkKey(int index, String key) {
        int expectedIndex = PartitionedObjectStore.getPartitionIndex(key, partitions.size());
        if (expectedIndex != index) {
            throw new StorageException(
                    "Key '%s' is in partition %d of %d; expected partition %d. %s"
                            .formatted(key, index + 1, partitions.size(), expectedIndex + 1, CHANGE_MESSAGE),
                    null);
        }
    }

    private String formatMarker(String storeId, int index, long generation) {
        return storeId + " " + (index + 1) + "/" + partitions.size() + " " + generation;
    }

    private CompletableFuture<Marker> readMarker(int index) {
        return partitions
                .get(index)
                .get(MARKER_KEY, ByteRange.all())
                .thenApply(stored -> stored.map(object -> new Marker(
                                StandardCharsets.UTF_8
                                        .decode(object.bytes().duplicate())
                                        .toString(),
                                object.token()))
                        .orElse(new Marker("", null)));
    }

    private <T> CompletableFuture<List<T>> mapPartitions(IntFunction<CompletableFuture<T>> request) {
        List<CompletableFuture<T>> results =
                IntStream.range(0, partitions.size()).mapToObj(request).toList();
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        ignored -> results.stream().map(CompletableFuture::join).toList());
    }
}
