package io.varve.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.cli.output.OutputFormat;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.sql.VarveSql;
import io.varve.sql.file.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "sql", description = "Runs a read-only SQL query on the tables of one version.")
public final class SqlCommand extends DatabaseReadCommand {
    @Parameters(index = "0", paramLabel = "DB", description = "The database.")
    private String database = "";

    @Parameters(
            index = "1",
            paramLabel = "QUERY",
            description = "A query in DuckDB's dialect, or '-' to read it from stdin.")
    private String query = "";

    @Mixin
    private ExportOptions output = new ExportOptions();

    @Mixin
    private SnapshotOptions snapshotOptions = new SnapshotOptions();

    @Override
    protected void runRead(VarveClient client) throws IOException {
        String sql = query.equals("-") ? new String(System.in.readAllBytes(), UTF_8) : query;
        Snapshot snapshot = snapshotOptions.getSnapshot(getDatabase(client, database));
        boolean isJson = getInvocation().getFormat() == OutputFormat.JSON;
        AtomicLong scannedBytes = new AtomicLong();
        if (output.isRequested()) {
            FileFormat format = output.selectFormat();
            Optional<Path> file = output.writeOutput(
                    getInvocation(), format, target -> VarveSql.exportQuery(snapshot, sql, target, scannedBytes::set));
            if (file.isPresent()) {
                printResult(new Fields()
                        .add("version", snapshot.getVersion())
                        .add("file", file.get())
                        .add("scanned_bytes", scannedBytes.get()));
            }
            return;
        }
        VarveSql.runQuery(
                snapshot,
                sql,
                isJson,
                (columns, rows) -> {
                    Fields result = isJson
                            ? new Fields().add("version", snapshot.getVersion()).add("columns", columns)
                            : new Fields();
                    result.addGrid("rows", columns, rows);
                    printResult(isJson ? result.addFinalCount("scanned_bytes", scannedBytes::get) : result);
                },
                scannedBytes::set);
    }
}
