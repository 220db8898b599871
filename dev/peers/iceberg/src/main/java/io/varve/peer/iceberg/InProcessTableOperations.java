package io.varve.peer.iceberg;

import io.varve.bench.load.LoadSpec;
import org.apache.iceberg.BaseMetastoreTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** Keeps the catalog's pointer to the metadata file in memory, as a catalog with no latency would. One thread commits. */
final class InProcessTableOperations extends BaseMetastoreTableOperations {
    private final FileIO files;
    private volatile @Nullable String metadataLocation;

    InProcessTableOperations(FileIO files) {
        this.files = files;
    }

    @Override
    public FileIO io() {
        return files;
    }

    @Override
    protected String tableName() {
        return LoadSpec.TABLE;
    }

    @Override
    protected void doRefresh() {
        refreshFromMetadataLocation(metadataLocation);
    }

    @Override
    protected void doCommit(@Nullable TableMetadata base, TableMetadata metadata) {
        metadataLocation = writeNewMetadata(metadata, currentVersion() + 1);
    }
}
