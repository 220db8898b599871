package io.varve.storage.azure;

import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStoreProvider;
import io.varve.storage.PartitionedObjectStore;
import io.varve.storage.internal.ProgressTimeout;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** Opens {@code azure://account/container/optional/prefix?endpoint=URL}. */
public final class AzureObjectStoreProvider implements ObjectStoreProvider {
    @Override
    public String getScheme() {
        return "azure";
    }

    /** Opens the store with the credentials of this process. */
    @Override
    public ObjectStore open(URI uri) {
        AzureLocation location = AzureLocation.parseUri(uri);
        ObjectStore store =
                new AzureObjectStore(location, BlobClients.createClient(location), ProgressTimeout.DEFAULT_DURATION);
        // R30: another endpoint can switch to a server without the data.
        return location.isManaged() ? store : new PartitionedObjectStore(List.of(store));
    }

    /** Opens the store with an account key. */
    public static ObjectStore open(URI uri, String accountKey) {
        return open(uri, accountKey, ProgressTimeout.DEFAULT_DURATION);
    }

    /** Opens the store with an account key. A request fails after {@code requestTimeout} without progress. */
    public static ObjectStore open(URI uri, String accountKey, Duration requestTimeout) {
        AzureLocation location = AzureLocation.parseUri(uri);
        return new AzureObjectStore(location, BlobClients.createClient(location, accountKey), requestTimeout);
    }
}
