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
        throw new IllegalArgumentException(
                uri.getScheme() == null
                        ? "The store URI has no scheme; expected one of " + schemes
                        : "The scheme '" + uri.getScheme() + "' of the store URI is not one of " + schemes);
    }
}
