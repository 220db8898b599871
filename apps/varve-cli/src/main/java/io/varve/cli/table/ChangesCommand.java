package io.varve.cli.table;

import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.output.Fields;
import io.varve.cli.output.OutputFormat;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.sql.VarveSql;
import io.varve.table.TableChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "changes",
        description = "Prints the rows of a typed table that a range of versions inserted and deleted.")
public final class ChangesCommand extends DatabaseReadCommand {
    @Mixin
    private TableArguments target = new TableArguments();

    @Option(
            names = "--from-version",
            required = true,
            paramLabel = "N",
            description = "Prints the changes after this version.")
    private long fromVersion;

    @Option(names = "--to-version", paramLabel = "N", description = "The last version to include. Default: the latest.")
    private @Nullable Long toVersion;

    @Option(
            names = "--delete-columns",
            split = ",",
            paramLabel = "COLUMN",
            description = "Reads only these columns of deleted rows, such as a key. The others are null. Default: all.")
    private List<String> deleteColumns = new ArrayList<>();

    @Mixin
    private ExportOptions output = new ExportOptions();

    @Override
    protected void runRead(VarveClient client) throws IOException {
        Database database = getDatabase(client, target.database);
        TableChanges allChanges = toVersion == null
                ? TableChanges.open(database, target.table, fromVersion)
                : TableChanges.open(database, target.table, fromVersion, toVersion);
        TableChanges changes = deleteColumns.isEmpty() ? allChanges : allChanges.withDeleteColumns(deleteColumns);
        Fields versions = new Fields().add("from_version", fromVersion).add("to_version", changes.getToVersion());
        if (output.isRequested()) {
            Optional<Path> file = output.writeOutput(
                    getInvocation(), output.selectFormat(), export -> VarveSql.exportChanges(changes, export));
            if (file.isPresent()) {
                printResult(versions.add("file", file.get()));
            }
            return;
        }
        boolean isJson = getInvocation().getFormat() == OutputFormat.JSON;
        VarveSql.queryChanges(
                changes,
                isJson,
                (columns, rows) -> printResult(
                        (isJson ? versions.add("columns", columns) : new Fields()).addGrid("rows", columns, rows)));
    }
}
