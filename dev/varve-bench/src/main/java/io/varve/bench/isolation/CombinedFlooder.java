package io.varve.bench.isolation;

import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends two floods at once, each to its own database. */
record CombinedFlooder(Flooder first, Flooder second) implements Flooder {
    @Override
    public long getStoredBytes() {
        return first.getStoredBytes() + second.getStoredBytes();
    }

    @Override
    public void prepareFlood(Deployment deployment, Path filePrefix) throws IOException {
        first.prepareFlood(deployment, Path.of(filePrefix + "-first"));
        second.prepareFlood(deployment, Path.of(filePrefix + "-second"));
    }

    @Override
    public Report runFlood() throws IOException {
        CompletableFuture<Report> secondReport = second.startFlood();
        return new Report().put("first", first.runFlood()).put("second", secondReport.join());
    }

    @Override
    public Report verifyDatabase(VarveClient reader, PrintWriter progress) {
        return new Report()
                .put(
                        "verifications",
                        List.of(first.verifyDatabase(reader, progress), second.verifyDatabase(reader, progress)));
    }

    @Override
    public void close() {
        first.close();
        second.close();
    }
}
