package io.varve.engine.stream;

import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.storage.ByteRange;
import io.varve.storage.StorageException;
import java.util.concurrent.CompletableFuture;

/** One zonal store of a stream. The zone has kept the stream's data for as long as it has the object of {@code marker}. */
record Zone(String uri, StoreClient store, long marker) {
    /** The zone answers, but has lost its data. */
    static final class LostException extends StorageException {
        LostException(String uri) {
            super("The log store '" + uri + "' has lost its data", null);
        }
    }

    String getMarkerKey() {
        return StreamLayout.getMarkerKey(marker);
    }

    /** S8: returns {@code reply} if a read that starts now finds the marker, and fails otherwise. */
    <T> CompletableFuture<T> verifyReply(T reply) {
        return store.readObject(getMarkerKey(), ByteRange.all(), Priority.FOREGROUND, object -> reply)
                .thenApply(verified -> verified.orElseThrow(() -> new LostException(uri)));
    }
}
