package io.varve.bench.verify;

import io.varve.client.Snapshot;
import io.varve.client.VarveException;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.simulator.BodySampling;
import io.varve.storage.ByteRange;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells a body that the simulator discarded from an object that is lost. A reader would repeat the failed request for
 * seconds, so it sees the object as absent instead. Its error then names the key, which must be a discarded one.
 */
public final class SampledStore extends ForwardingObjectStore implements BlockSource {
    private final Set<String> discardedKeys = ConcurrentHashMap.newKeySet();

    public SampledStore(ObjectStore simulator) {
        super(simulator);
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        return super.get(key, range).exceptionallyCompose(error -> {
            if (Futures.unwrapCause(error) instanceof StorageException failure
                    && failure.getHttpStatus() == BodySampling.ERROR_STATUS) {
                discardedKeys.add(key);
                return CompletableFuture.completedFuture(Optional.empty());
            }
            return CompletableFuture.failedFuture(error);
        });
    }

    @Override
    public Optional<byte[]> readBlock(Snapshot snapshot, long blockId) {
        try {
            return ALL.readBlock(snapshot, blockId);
        } catch (VarveException e) {
            if (e.getCode() == FailureCode.CORRUPT_DATA
                    && Arrays.stream(String.valueOf(e.getMessage()).split("'", -1))
                            .anyMatch(discardedKeys::contains)) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
