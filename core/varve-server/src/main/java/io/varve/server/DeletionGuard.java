package io.varve.server;

import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.store.ObjectFormat;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import io.varve.storage.StoreDecorator;
import io.varve.storage.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes a shard's objects only while the store holds this cluster. A cluster that is restored into its bucket has the same keys. */
final class DeletionGuard extends StoreDecorator {
    private static final String SHARD_PREFIX = "shards/";

    private final ObjectFormat format;

    DeletionGuard(ObjectStore store, ObjectFormat format) {
        super(store);
        this.format = format;
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        if (keys.stream().noneMatch(key -> key.startsWith(SHARD_PREFIX))) {
            return super.delete(keys);
        }
        return get(ClusterIdentity.KEY, ByteRange.all()).thenCompose(stored -> {
            if (stored.isEmpty()
                    || !ObjectFormat.detectFormat(ClusterIdentity.KEY, stored.get())
                            .equals(format)) {
                throw new StorageException(
                        "Nothing is deleted, because the object 'cluster' is absent or lacks the cluster id %016x"
                                .formatted(format.clusterId()),
                        null,
                        WriteResult.Reason.REFUSED,
                        0);
            }
            return super.delete(keys);
        });
    }
}
