package io.varve.node;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.engine.identity.ClusterIdentity;
import io.varve.server.Startup;
import io.varve.storage.ByteRange;
import io.varve.storage.ConditionNotEnforcedException;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import io.varve.storage.StorageException;
import io.varve.storage.StoreProbe;
import io.varve.storage.StoreUris;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Refuses log stores that ignore write conditions or share their keys or their zone. A node must start during a zone's outage, so a store that fails passes. */
final class LogStoreCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogStoreCheck.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private static final Pattern DIRECTORY_BUCKET = Pattern.compile("^s3://[^/?]+--([a-z0-9-]+)--xa?-s3(?:[/?]|$)");
    private static final Pattern ENDPOINT = Pattern.compile("[?&]endpoint=([^&]*)");

    private LogStoreCheck() {}

    static void checkLogStores(String mainUri, ObjectStore mainStore, List<String> uris) {
        // The adapters refuse a URI with credentials, which the errors below would quote.
        uris.forEach(uri -> ObjectStores.open(StoreUris.parseUri(uri)).close());
        checkArgument(!uris.contains(mainUri), "--log-store '%s' is also --store", mainUri);
        checkFailureDomains(mainUri, uris);
        checkRemainingStores(Map.of(mainUri, mainStore), uris);
    }

    /** Refuses the URIs that show that one zone's failure can lose acknowledged commits. */
    static void checkFailureDomains(String mainUri, List<String> uris) {
        checkArgument(
                uris.isEmpty() || findZone(mainUri).isEmpty(),
                "--store '%s' is a directory bucket, so its zone's failure loses the data whatever --log-store is",
                mainUri);
        Map<String, String> urisByDomain = new HashMap<>();
        for (String uri : uris) {
            findZone(uri).or(() -> findBucket(uri)).ifPresent(domain -> {
                String otherUri = urisByDomain.put(domain, uri);
                checkArgument(
                        otherUri == null,
                        "--log-store '%s' and '%s' are both in %s; each needs its own zone",
                        otherUri,
                        uri,
                        domain);
            });
        }
    }

    private static Optional<String> findZone(String uri) {
        return DIRECTORY_BUCKET.matcher(uri).results().findFirst().map(match -> "zone " + match.group(1));
    }

    /** Equal bucket names on different endpoints are different buckets. */
    private static Optional<String> findBucket(String uri) {
        String endpoint = ENDPOINT.matcher(uri)
                .results()
                .map(match -> " at " + match.group(1))
                .findFirst()
                .orElse("");
        return Optional.ofNullable(URI.create(uri).getAuthority()).map(name -> "'" + name + "'" + endpoint);
    }

    private static void checkRemainingStores(Map<String, ObjectStore> checkedStores, List<String> uris) {
        if (uris.isEmpty()) {
            return;
        }
        String uri = uris.get(0);
        Map<String, ObjectStore> availableStores = new HashMap<>(checkedStores);
        try (ObjectStore store = ObjectStores.open(URI.create(uri))) {
            try {
                Startup.awaitResult(StoreProbe.verifyConditions(store, "probe/", new Random()), TIMEOUT);
                checkDistinct(uri, store, checkedStores);
                checkNoCluster(uri, store);
                availableStores.put(uri, store);
            } catch (ConditionNotEnforcedException e) {
                throw new IllegalArgumentException("--log-store '" + uri + "' is unsafe. " + e.getMessage(), e);
            } catch (StorageException e) {
                LOGGER.warn("The log store '{}' could not be checked: {}", uri, e.getMessage());
            }
            checkRemainingStores(availableStores, uris.subList(1, uris.size()));
        }
    }

    /** That cluster's nodes would take the segments for their own, and fail to collect them. */
    private static void checkNoCluster(String uri, ObjectStore store) {
        checkArgument(
                Startup.awaitResult(store.get(ClusterIdentity.KEY, ByteRange.all()), TIMEOUT)
                        .isEmpty(),
                "--log-store '%s' has the object 'cluster', so it is the main store of a cluster; use another bucket or prefix",
                uri);
    }

    private static void checkDistinct(String uri, ObjectStore store, Map<String, ObjectStore> otherStores) {
        String key = "probe/" + UUID.randomUUID();
        Startup.awaitResult(store.putIfAbsent(key, ByteBuffer.allocate(1)), TIMEOUT);
        try {
            otherStores.forEach((otherUri, other) -> checkArgument(
                    Startup.awaitResult(other.get(key, ByteRange.all()), TIMEOUT)
                            .isEmpty(),
                    "--log-store '%s' is the same store as '%s'",
                    uri,
                    otherUri));
        } finally {
            Startup.awaitResult(store.delete(List.of(key)), TIMEOUT);
        }
    }
}
