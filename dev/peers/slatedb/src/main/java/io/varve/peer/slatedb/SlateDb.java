package io.varve.peer.slatedb;

import com.google.protobuf.ByteString;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import io.varve.localcluster.SimulatedStore;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One open SlateDB database on the store simulator. */
final class SlateDb {
    private final UniffiLibrary library;
    private final long handle;

    /** {@code settings} has JSON values by dotted path. */
    SlateDb(UniffiLibrary library, String path, Map<String, String> settings) {
        this.library = library;
        long store = library.callFunction("constructor_objectstore_from_env", Long.class, library.encodeAbsent());
        long builder = library.callFunction("constructor_dbbuilder_new", Long.class, library.encodeString(path), store);
        long options = library.callFunction("constructor_settings_default", Long.class);
        settings.forEach((name, value) -> library.callFunction(
                "method_settings_set",
                Void.class,
                cloneHandle("settings", options),
                library.encodeString(name),
                library.encodeString(value)));
        library.callFunction("method_dbbuilder_with_settings", Void.class, cloneHandle("dbbuilder", builder), options);
        handle = library.callAsync("method_dbbuilder_build", UniffiLibrary.HANDLE, builder)
                .join();
    }

    /** The library reads its store from the environment. Inherited variables must not select another one. */
    static void configureStore(String simulatorEndpoint) {
        NativeLibrary libc = NativeLibrary.getInstance(Platform.C_LIBRARY_NAME);
        System.getenv().keySet().stream()
                .filter(name -> name.startsWith("AWS_"))
                .forEach(name -> libc.getFunction("unsetenv").invokeInt(new Object[] {name}));
        Map.of(
                        "CLOUD_PROVIDER", "aws",
                        "AWS_ENDPOINT", simulatorEndpoint,
                        "AWS_ALLOW_HTTP", "true",
                        "AWS_BUCKET", "slatedb",
                        "AWS_REGION", "us-east-1",
                        "AWS_ACCESS_KEY_ID", "slatedb",
                        "AWS_SECRET_ACCESS_KEY", SimulatedStore.SECRET_ACCESS_KEY)
                .forEach((name, value) -> libc.getFunction("setenv").invokeInt(new Object[] {name, value, 1}));
    }

    /** Completes once the write-ahead log object is in the store: {@code await_durable} is the default. */
    CompletableFuture<?> putValue(ByteString key, ByteString value) {
        return library.callAsync(
                        "method_db_put",
                        UniffiLibrary.BUFFER,
                        cloneHandle("db", handle),
                        library.encodeBytes(key),
                        library.encodeBytes(value))
                .thenApply(library::consumeBuffer);
    }

    CompletableFuture<Optional<ByteString>> getValue(ByteString key) {
        return library.callAsync(
                        "method_db_get", UniffiLibrary.BUFFER, cloneHandle("db", handle), library.encodeBytes(key))
                .thenApply(library::consumeBuffer)
                .thenApply(encoded ->
                        encoded.byteAt(0) == 0 ? Optional.empty() : Optional.of(encoded.substring(1 + Integer.BYTES)));
    }

    void closeDatabase() {
        library.callAsync("method_db_shutdown", UniffiLibrary.VOID, handle).join();
    }

    private long cloneHandle(String type, long original) {
        return library.callFunction("clone_" + type, Long.class, original);
    }
}
