package io.varve.bench.isolation;

import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.LoadRun;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** Sends one {@link Flood}, from other processes than those of the neighbors. */
interface Flooder extends AutoCloseable {
    /** Returns about how many bytes the flood adds to the store. */
    long getStoredBytes();

    void prepareFlood(Deployment deployment, Path filePrefix) throws IOException;

    /** Returns the flooding database's own figures, once all its requests are answered. */
    Report runFlood() throws IOException;

    /** Calls {@link #runFlood} on a new thread. */
    default CompletableFuture<Report> startFlood() {
        return LoadRun.runInThread(() -> {
            try {
                return runFlood();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Compares the flooding database with the replies that it got. */
    Report verifyDatabase(VarveClient reader, PrintWriter progress);

    @Override
    default void close() {}
}
