package io.varve.bench.isolation;

import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;

/** Sends one {@link Flood}, from other processes than those of the neighbors. */
interface Flooder extends AutoCloseable {
    /** Returns about how many bytes the flood adds to the store. */
    long getStoredBytes();

    void prepareFlood(Deployment deployment, Path filePrefix) throws IOException;

    /** Returns the flooding database's own figures, once all its requests are answered. */
    Report runFlood() throws IOException;

    /** Compares the flooding database with the replies that it got. */
    Report verifyDatabase(VarveClient reader, PrintWriter progress);

    @Override
    default void close() {}
}
