package io.varve.storage;

import java.net.URI;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeSet;

/** Opens a store by URI. */
public final class ObjectStores {
    private ObjectStores() {}

    /** Opens {@code uri} with the {@link ObjectStoreProvider} of its scheme. */
    public static ObjectStore open(URI uri) {
        Set<String> schemes = new TreeSet<>();
        for (ObjectStoreProvider provider : ServiceLoader.load(ObjectStoreProvider.class)) {
            if (provider.getScheme().equalsIgnoreCase(uri.getScheme())) {
                return provider.open(uri);
            }
            schemes.add(provider.getScheme());
        }
        throw new IllegalArgumentException("The scheme of store URI '" + uri + "' is not one of " + schemes);
    }
}
