package io.varve.cli.table;

import io.varve.cli.command.ProgressBar;
import io.varve.cli.command.ReadCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.VarveClient;
import io.varve.sql.internal.query.Exporter;
import io.varve.sql.internal.query.FileFormat;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.TableSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "export", description = "Writes the rows of a table to stdout or to a file.")
public final class ExportCommand extends ReadCommand {
    @Mixin
    private TableArguments source = new TableArguments();

    @Mixin
    private ExportOptions output = new ExportOptions();

    @Mixin
    private SnapshotOptions snapshotOptions = new SnapshotOptions();

    @Override
    protected void runRead(VarveClient client) throws IOException {
        FileFormat format = output.selectFormat();
        CompletableFuture<SqlSession> pendingSession = SqlSession.openAsync();
        TableSnapshot table =
                TableSnapshot.open(snapshotOptions.getSnapshot(client.getDatabase(source.database)), source.table);
        TableSnapshot.Size size = table.computeSize();
        try (SqlSession session = pendingSession.join()) {
            Optional<Path> file = output.writeOutput(getInvocation(), session, path -> {
                try (ProgressBar progress = new ProgressBar(getInvocation(), "Exporting", size.storedBytes())) {
                    AtomicLong completedBytes = new AtomicLong();
                    Exporter.exportTable(
                            session,
                            table,
                            format,
                            path,
                            output.keepsExactText,
                            block -> progress.setCompletedBytes(
                                    completedBytes.addAndGet(block.getInfo().getStoredSize())));
                }
            });
            if (file.isPresent()) {
                printResult(new Fields()
                        .add("version", table.getVersion())
                        .add("row_count", size.rowCount())
                        .add("file", file.get()));
            }
        }
    }
}
