package io.varve.server;

import static com.google.common.base.Preconditions.checkState;

import io.varve.client.VarveClient;
import io.varve.engine.flow.FlowControl;
import io.varve.protocol.Failures;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.storage.ObjectStore;
import io.varve.storage.filesystem.FilesystemObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** A single node on a local directory, with a client, inside the calling process. It opens no socket. */
public final class EmbeddedVarve implements AutoCloseable {
    private static final String LOCK_FILE_NAME = ".embedded.lock";
    private static final String ADDRESS = "embedded";
    /** Closing a second channel on the lock file would release this process's lock, so none is opened. */
    private static final Set<Path> OPEN_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private static final Transport NO_TRANSPORT = new Transport() {
        @Override
        public CompletableFuture<Response> send(String address, Request request, long timeoutNanos) {
            return CompletableFuture.completedFuture(
                    Failures.newResponse(FailureCode.UNREACHABLE, "An embedded node cannot reach " + address));
        }

        @Override
        public void close() {}
    };

    private final Deque<Runnable> closeActions = new ArrayDeque<>();
    private final VarveClient client;

    private EmbeddedVarve(Function<EmbeddedVarve, ObjectStore> storeOpener, NodeOptions options) {
        try {
            ObjectStore store = storeOpener.apply(this);
            SystemEnvironment environment = Startup.newEnvironment("varve-embedded");
            closeActions.push(environment::close);
            FlowControl flowControl = new FlowControl(environment, options.getMemoryPoolBytes());
            Node node = Startup.awaitResult(
                    Node.open(new NodeRuntime(environment, store, NO_TRANSPORT, ADDRESS), options, flowControl));
            closeActions.push(() -> node.shutDown().join());
            Startup.awaitResult(node.joinCluster());
            closeActions.push(new AutoCompactor(node, flowControl, environment)::close);
            client = VarveClient.connect(node);
            closeActions.push(client::close);
        } catch (RuntimeException e) {
            closeActions.forEach(Runnable::run);
            throw e;
        }
    }

    /** Opens or initializes the store in {@code directory}. Only one instance may have a directory open at a time. */
    public static EmbeddedVarve open(Path directory) {
        return open(directory, NodeOptions.DEFAULT);
    }

    public static EmbeddedVarve open(Path directory, NodeOptions options) {
        return new EmbeddedVarve(varve -> varve.openDirectory(directory), options);
    }

    /** Opens or initializes {@code store}, which the caller closes afterwards. No other node may be using it. */
    public static EmbeddedVarve open(ObjectStore store, NodeOptions options) {
        return new EmbeddedVarve(varve -> store, options);
    }

    private ObjectStore openDirectory(Path directory) {
        ObjectStore store = new FilesystemObjectStore(directory);
        closeActions.push(store::close);
        lockDirectory(directory);
        return store;
    }

    // Two instances would be safe, but neither could forward requests to the other.
    private void lockDirectory(Path directory) {
        try {
            Path realPath = directory.toRealPath();
            checkState(OPEN_DIRECTORIES.add(realPath), "Directory '%s' is already open in this process", directory);
            closeActions.push(() -> OPEN_DIRECTORIES.remove(realPath));
            FileChannel channel = FileChannel.open(
                    realPath.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            closeActions.push(() -> closeChannel(channel));
            checkState(channel.tryLock() != null, "Directory '%s' is already open in another process", directory);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot lock directory '" + directory + "'", e);
        }
    }

    private static void closeChannel(FileChannel channel) {
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot close " + LOCK_FILE_NAME, e);
        }
    }

    /** Returns the client, which {@link #close} closes. */
    public VarveClient getClient() {
        return client;
    }

    @Override
    public synchronized void close() {
        while (!closeActions.isEmpty()) {
            closeActions.pop().run();
        }
    }
}
