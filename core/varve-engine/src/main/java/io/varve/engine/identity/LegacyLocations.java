package io.varve.engine.identity;

import com.dynatrace.hash4j.hashing.Hashing;
import io.varve.engine.format.ClusterFooter;
import io.varve.engine.format.StoreIdentity;
import io.varve.engine.format.ZonesFooter;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.StoreLocation;
import io.varve.engine.stream.ZonalLog;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.FingerprintedStore;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * The locations at which nodes of release 0.4.0 used a store. Earlier releases recorded none.
 *
 * @param urisByKey each URI under the key that release 0.4.0 derived from it and from the fingerprint
 */
record LegacyLocations(Map<String, String> urisByKey) {
    private static final String KEY_PREFIX = "locations/";
    private static final Pattern KEY = Pattern.compile(KEY_PREFIX + "[0-9a-f]{16}");

    /** Returns the identity in {@code footer}, or else the initial one. */
    static CompletableFuture<StoreIdentity> readIdentity(StoreClient store, ClusterFooter footer) {
        return footer.hasIdentity()
                ? CompletableFuture.completedFuture(footer.getIdentity())
                : readInitialIdentity(store);
    }

    /** Returns the identity that a store of an earlier release starts from. Its {@code cluster} object must be unchanged. */
    static CompletableFuture<StoreIdentity> readInitialIdentity(StoreClient store) {
        return FingerprintedStore.readFingerprint(store.getStore(), ClusterIdentity.KEY)
                .thenCombine(
                        FingerprintedStore.readWriteTime(store.getStore(), ClusterIdentity.KEY),
                        (fingerprint, writeTime) -> {
                            StoreIdentity.Builder identity = StoreIdentity.newBuilder()
                                    .setClusterId(store.getFormat().clusterId())
                                    .setLegacyFingerprint(fingerprint);
                            writeTime.ifPresent(time -> identity.setLegacyWriteTimeMs(time.toEpochMilli()));
                            return identity.build();
                        });
    }

    /** Reads the records of the nodes, whose writes could fail, and those of the zonal streams. */
    static CompletableFuture<LegacyLocations> readLocations(StoreClient store) {
        return readNodeRecords(store).thenCombine(ZonalLog.readStreams(store), (records, log) -> {
            Map<String, String> urisByKey = new HashMap<>(records.urisByKey);
            for (ZonesFooter zones : log.getFooters()) {
                if (!zones.getOwnerUri().isEmpty()) {
                    urisByKey.put(computeKey(zones.getOwnerUri(), zones.getOwnerFingerprint()), zones.getOwnerUri());
                }
            }
            return new LegacyLocations(urisByKey);
        });
    }

    static CompletableFuture<LegacyLocations> readNodeRecords(StoreClient store) {
        Map<String, String> urisByKey = new HashMap<>();
        return store.listPages(
                        KEY_PREFIX,
                        page -> Futures.collectResults(page.entries().stream()
                                        .filter(entry ->
                                                KEY.matcher(entry.key()).matches())
                                        .map(entry -> store.readObject(
                                                entry.key(),
                                                ByteRange.all(),
                                                Priority.BACKGROUND,
                                                object -> Map.entry(
                                                        entry.key(),
                                                        StandardCharsets.UTF_8
                                                                .decode(object.bytes()
                                                                        .duplicate())
                                                                .toString())))
                                        .toList())
                                .thenAccept(entries -> entries.forEach(entry ->
                                        entry.ifPresent(found -> urisByKey.put(found.getKey(), found.getValue())))))
                .thenApply(ignored -> new LegacyLocations(urisByKey));
    }

    List<String> listUris() {
        return urisByKey.values().stream().distinct().sorted().toList();
    }

    /** Returns whether a node used the store that had {@code fingerprint} at {@code uri} or, if that is empty, at any URI. */
    boolean contains(String uri, String fingerprint) {
        return (uri.isEmpty() ? listUris() : List.of(uri))
                .stream().anyMatch(candidate -> urisByKey.containsKey(computeKey(candidate, fingerprint)));
    }

    /**
     * Returns whether the store that had {@code fingerprint} may be a copy on which release 0.4.0 ran. Such a copy has its own record and
     * that of its original. So has a store that was moved or rewritten under that release, and only the operator knows which it is.
     *
     * @param uri of {@code store}, or empty for an embedded node
     */
    CompletableFuture<Boolean> mayBeCopy(StoreClient store, String uri, String fingerprint) {
        if (hasOtherFingerprint(fingerprint)) {
            return CompletableFuture.completedFuture(true);
        }
        // A disk image has the fingerprint of its original.
        List<String> otherUris = listUris().stream()
                .filter(other -> !uri.isEmpty() && !StoreLocation.containsLocation(List.of(uri), other))
                .toList();
        return LocationProbe.probeLocations(store, otherUris).thenApply(LocationProbe::containsCopy);
    }

    boolean hasOtherFingerprint(String fingerprint) {
        return !listUrisWithOtherFingerprint(fingerprint).isEmpty();
    }

    List<String> listUrisWithOtherFingerprint(String fingerprint) {
        return urisByKey.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(computeKey(entry.getValue(), fingerprint)))
                .map(Map.Entry::getValue)
                .distinct()
                .sorted()
                .toList();
    }

    private static String computeKey(String uri, String fingerprint) {
        return KEY_PREFIX
                + HexFormat.of()
                        .toHexDigits(Hashing.xxh3_64()
                                .hashCharsToLong(StoreLocation.removeSettings(uri) + " " + fingerprint));
    }
}
