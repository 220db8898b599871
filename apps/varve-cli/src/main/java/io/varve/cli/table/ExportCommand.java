package io.varve.cli.table;

import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.command.ProgressBar;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.VarveClient;
import io.varve.sql.VarveSql;
import io.varve.sql.file.FileFormat;
import io.varve.table.TableSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "export", description = "Writes the rows of a table to stdout or to a file.")
public final class ExportCommand extends DatabaseReadCommand {
    @Mixin
    private TableArguments source = new TableArguments();

    @Mixin
    private ExportOptions output = new ExportOptions();

    @Mixin
    private SnapshotOptions snapshotOptions = new SnapshotOptions();

    @Override
    protected void runRead(VarveClient client) throws IOException {
        FileFormat format = output.selectFormat();
        TableSnapshot table =
                TableSnapshot.open(snapshotOptions.getSnapshot(getDatabase(client, source.database)), source.table);
        Fields result = new Fields().add("version", table.getVersion());
        Optional<Path> file = output.writeOutput(getInvocation(), format, target -> {
            try (ProgressBar progress = new ProgressBar(getInvocation(), "Exporting", ProgressBar.UNKNOWN_TOTAL)) {
                result.add("row_count", VarveSql.exportTable(table, target, progress::setProgress));
            }
        });
        if (file.isPresent()) {
            printResult(result.add("file", file.get()));
        }
    }
}
