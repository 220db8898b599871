package io.varve.bench.load;

import static com.google.common.base.Preconditions.checkState;

import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.report.Report;
import io.varve.localcluster.SimulatedStore;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.WriteResult;
import io.varve.storage.s3.S3ObjectStoreProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends single unhedged writes and reads straight to the simulator: the reference for commit and read latency. */
public final class StoreDriver implements Driver {
    private final ObjectStore store;
    private final String keyPrefix = "reference/" + UUID.randomUUID() + "/";
    private final String readKey = keyPrefix + "read";

    private StoreDriver(String storeUri, LoadSpec spec) {
        store = S3ObjectStoreProvider.open(URI.create(storeUri), "reference", SimulatedStore.SECRET_ACCESS_KEY);
        WriteResult result = store.putIfAbsent(
                        readKey, ByteBuffer.allocate(spec.traffic().blockSizes().lowBytes()))
                .join();
        checkState(result instanceof WriteResult.Applied, "Cannot write %s to %s: %s", readKey, storeUri, result);
    }

    public static void main(String[] arguments) throws IOException {
        Worker.runProcess(StoreDriver::new);
    }

    @Override
    public CompletableFuture<Result> sendCommit(LoggedOperation commit, byte[] content) {
        return store.putIfAbsent(keyPrefix + commit.getIndex(), ByteBuffer.wrap(content, 0, commit.getNominalBytes()))
                .thenApply(result -> result instanceof WriteResult.Applied ? Result.SUCCEEDED : Result.UNCERTAIN);
    }

    @Override
    public CompletableFuture<Result> sendRead(LoggedOperation read, @Nullable LoggedOperation lastCommit) {
        return store.get(readKey, ByteRange.all())
                .thenApply(object -> object.isPresent() ? Result.SUCCEEDED : Result.INCORRECT);
    }

    @Override
    public Report finishRun(OperationLog log) {
        store.close();
        return new Report();
    }
}
