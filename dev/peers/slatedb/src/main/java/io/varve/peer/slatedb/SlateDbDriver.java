package io.varve.peer.slatedb;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import com.sun.jna.Platform;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.Worker;
import io.varve.bench.peer.PeerDriver;
import io.varve.bench.report.Report;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Turns each commit into a durable put to one SlateDB database, which shares its log between all tenants. */
public final class SlateDbDriver extends PeerDriver {
    /** The best settings found; see journal/peers.md. */
    private static final Map<String, String> TUNED_SETTINGS = Map.of(
            "flush_interval", "\"1ms\"",
            "l0_sst_size_bytes", Integer.toString(16 << 20),
            "l0_max_ssts", "1024");

    private final String path = UUID.randomUUID().toString();
    private final UniffiLibrary library;
    private SlateDb database;

    private SlateDbDriver(String simulatorEndpoint, Path packageDirectory, String version) {
        super(version, TUNED_SETTINGS);
        String architecture = Platform.isARM() ? "arm64" : "x64";
        String platform = Platform.isMac() ? "darwin-" + architecture : "linux-" + architecture + "-gnu";
        SlateDb.configureStore(simulatorEndpoint);
        library = new UniffiLibrary(
                packageDirectory.resolve(Path.of("prebuilds", platform, System.mapLibraryName("slatedb_uniffi"))));
        database = new SlateDb(library, path, getSettings());
    }

    public static void main(String[] arguments) throws IOException {
        Path descriptor =
                Path.of(URI.create(Resources.getResource("package/package.json").toString()));
        String version =
                new ObjectMapper().readTree(descriptor.toFile()).path("version").asText();
        Worker.runProcess(
                (endpoint, spec) -> new SlateDbDriver(endpoint, requireNonNull(descriptor.getParent()), version));
    }

    /** One thread cannot make the native calls for 20,000 puts a second. */
    @Override
    public int getMinSenderCount() {
        return 4;
    }

    @Override
    protected CompletableFuture<?> writeBlock(LoggedOperation commit, ByteString block) {
        return database.putValue(createKey(commit), block);
    }

    @Override
    protected void reopenFromStore() {
        database.closeDatabase();
        database = new SlateDb(library, path, getSettings());
    }

    @Override
    protected CompletableFuture<Optional<ByteString>> readBlock(LoggedOperation commit) {
        return database.getValue(createKey(commit));
    }

    @Override
    protected Report describeDriver() {
        return new Report()
                .put("binding_delay_p50_ms", library.getDelayMillis(50))
                .put("binding_delay_p99_ms", library.getDelayMillis(99));
    }

    private static ByteString createKey(LoggedOperation commit) {
        return ByteString.copyFrom(ByteBuffer.allocate(8)
                .putInt(commit.getDatabaseIndex())
                .putInt(commit.getIndex())
                .flip());
    }
}
