package io.varve.engine.store;

import com.google.common.cache.CacheBuilder;
import io.varve.engine.format.ZonesFooter;
import io.varve.protocol.runtime.Environment;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import java.util.HashMap;
import java.util.Map;

/** A process's connections to zonal stores. Each has its own latency statistics and retry budget. Thread-safe. */
final class ZoneRegistry {
    private static final int MAX_CACHED_STREAM_COUNT = 16_384;

    final Map<Long, ZonesFooter> zonesByStream = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED_STREAM_COUNT)
            .<Long, ZonesFooter>build()
            .asMap();

    final ZoneOwnership ownership;

    private final ZoneOpener opener;
    private final WriteFailures mainFailures;
    private final Map<String, StoreClient> clientsByUri = new HashMap<>();
    private boolean isClosed;

    ZoneRegistry(ObjectStore mainStore, ObjectFormat format, ZoneOpener opener, WriteFailures mainFailures) {
        this.mainFailures = mainFailures;
        ownership = new ZoneOwnership(opener.getMainLocation(), format);
        this.opener = uri -> uri.equals(ZoneOpener.SUBSTITUTE_URI)
                ? new PrefixedStore(mainStore, ZoneOpener.SUBSTITUTE_PREFIX)
                : opener.openZone(uri);
    }

    synchronized StoreClient getClient(String uri, ObjectFormat format, Environment environment) {
        if (isClosed) {
            throw new StorageException("The store client is closed", null);
        }
        return clientsByUri.computeIfAbsent(
                uri,
                ignored -> new StoreClient(
                        new BoundedStore(opener.openZone(uri)),
                        format,
                        environment,
                        opener,
                        new WriteFailures(mainFailures)));
    }

    synchronized void closeStores() {
        isClosed = true;
        clientsByUri.values().forEach(client -> client.getStore().close());
        clientsByUri.clear();
    }
}
