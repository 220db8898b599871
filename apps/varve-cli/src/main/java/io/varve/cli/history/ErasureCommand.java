package io.varve.cli.history;

import static com.google.common.base.Preconditions.checkState;

import io.varve.cli.command.ReadCommand;
import io.varve.cli.output.Fields;
import io.varve.client.Erasure;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "erasure",
        description =
                "Shows whether the expired and dropped versions of a database are erased from the object store, or waits until they are.")
public final class ErasureCommand extends ReadCommand {
    @Parameters(paramLabel = "DB", description = "The database. It may have been dropped.")
    private String databaseName = "";

    @Option(
            names = "--wait",
            paramLabel = "DURATION",
            description = "Waits at most this long, such as 10m, and fails if the erasure is then incomplete.")
    private @Nullable Duration waitTimeout;

    @Override
    protected void runRead(VarveClient client) throws IOException {
        Erasure erasure = client.getDatabase(databaseName).getErasure();
        if (waitTimeout != null) {
            try {
                checkState(
                        erasure.awaitCompletion(waitTimeout),
                        "The erasure of database '%s' is incomplete after %s s, and continues in the background",
                        databaseName,
                        waitTimeout.toSeconds());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException("Interrupted; the erasure continues in the background", e);
            }
        }
        printResult(new Fields().add("complete", waitTimeout != null || erasure.isComplete()));
    }
}
