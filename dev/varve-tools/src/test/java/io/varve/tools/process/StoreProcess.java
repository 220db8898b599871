package io.varve.tools.process;

import io.varve.localcluster.Polling;
import io.varve.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** The process of a third-party store. */
final class StoreProcess implements AutoCloseable {
    private final Process process;

    /** Runs {@code command} in {@code directory}, which also receives its output. */
    StoreProcess(Path directory, Map<String, String> environment, String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
        builder.environment().putAll(environment);
        process = builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve("store.log").toFile())
                .start();
    }

    static void waitUntilListable(ObjectStore store) {
        Polling.waitUntil(
                "the store",
                Duration.ofMinutes(2),
                () -> store.list("", null)
                        .handle((page, error) -> error == null)
                        .join());
    }

    @Override
    public void close() {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().onExit().join();
    }
}
