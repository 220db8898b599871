package io.varve.bench.peer;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.varve.localcluster.JavaCommand;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** A system to compare with. Its driver is in {@code dev/peers/}, and only its own worker process has it on the class path. */
public enum Peer {
    SLATEDB(
            "io.varve.peer.slatedb.SlateDbDriver",
            "A durable put of the same compressed block, inside the one writer process: no RPC, version, manifest,"
                    + " precondition or request ledger. All tenants share one database, and get no reads."),
    ICEBERG(
            "io.varve.peer.iceberg.IcebergDriver",
            "An upload of the same compressed block as a data file, then a fast append that it shares with all waiting"
                    + " files, inside the one writer process: no RPC, version of its own, precondition or request ledger."
                    + " The catalog pointer is in memory and costs nothing. All tenants share one table, and get no reads.");

    private final String mainClassName;
    private final String operation;

    Peer(String mainClassName, String operation) {
        this.mainClassName = mainClassName;
        this.operation = operation;
    }

    /** Says how the peer's operation differs from a Varve commit. */
    public String getOperation() {
        return operation;
    }

    /** Fetches and builds the driver if needed, and returns a factory of its command by log file. */
    public Function<Path, JavaCommand> buildDriver(Map<String, String> settings) throws IOException {
        String home = System.getProperty("varve.home");
        checkArgument(
                home != null && Files.exists(Path.of(home, "dev", "peers", "build")),
                "--peer %s needs bin/varve of a source checkout; a release has no peer drivers",
                this);
        Process build = new ProcessBuilder(
                        "sh", Path.of(home, "dev", "peers", "build").toString(), toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String classPath = new String(build.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        int exitCode = build.onExit().join().exitValue();
        checkState(exitCode == 0, "dev/peers/build %s exited with code %s", this, exitCode);
        List<String> properties = settings.entrySet().stream()
                .map(setting -> "-D" + PeerDriver.SETTING_PREFIX + setting.getKey() + "=" + setting.getValue())
                .toList();
        // G1 processes the native binding's many cleaner references in pauses, which would count against the peer.
        // The peer runs inside this process, so it gets a node's heap and not a worker's.
        return logFile -> new JavaCommand(mainClassName, logFile)
                .addJvmOptions(List.of("-XX:+UseZGC", "-Xms4g", "-Xmx4g"))
                .appendClassPath(classPath)
                .addJvmOptions(properties);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
