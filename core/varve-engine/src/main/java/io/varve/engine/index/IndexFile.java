package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.engine.format.IndexManifest;
import io.varve.engine.format.StoredSection;

/** The name of an index file. {@code directory} is relative to the shard prefix. */
record IndexFile(String directory, long number) {
    static IndexFile fromManifest(IndexManifest manifest, StoredSection section) {
        int index = section.getDirectoryIndex();
        checkArgument(index >= 0 && index < manifest.getDirectoriesCount(), "Unknown directory index %s", index);
        return new IndexFile(manifest.getDirectories(index), section.getFileNumber());
    }

    String getRelativeKey() {
        return directory + number;
    }
}
