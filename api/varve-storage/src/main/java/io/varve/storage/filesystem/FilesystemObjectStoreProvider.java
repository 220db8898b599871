package io.varve.storage.filesystem;

import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStoreProvider;
import java.net.URI;
import java.nio.file.Path;

/** Opens {@code file:///absolute/directory}. */
public final class FilesystemObjectStoreProvider implements ObjectStoreProvider {
    @Override
    public String getScheme() {
        return "file";
    }

    @Override
    public ObjectStore open(URI uri) {
        try {
            return new FilesystemObjectStore(Path.of(uri));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "A file store URI must have the form file:///absolute/directory: " + e.getMessage(), e);
        }
    }
}
