package io.varve.storage;

import java.net.URI;

/** Opens the stores of one URI scheme. Implementations are found through {@link java.util.ServiceLoader}. */
public interface ObjectStoreProvider {
    String getScheme();

    ObjectStore open(URI uri);
}
