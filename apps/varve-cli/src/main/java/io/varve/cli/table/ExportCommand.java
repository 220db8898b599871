package io.varve.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.io.MoreFiles;
import io.varve.cli.command.ProgressBar;
import io.varve.cli.command.ReadCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.cli.output.TerminalText;
import io.varve.client.VarveClient;
import io.varve.sql.internal.TemporaryDirectory;
import io.varve.sql.internal.query.Exporter;
import io.varve.sql.internal.query.FileFormat;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.TableSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Writes the rows of a table to stdout or to a file.")
public final class ExportCommand extends ReadCommand {
    @Mixin
    private TableArguments source = new TableArguments();

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv, json, jsonl, parquet or arrow. Default: from the extension of --file, or csv.")
    private @Nullable FileFormat requestedFormat;

    @Option(
            names = {"-o", "--file"},
            paramLabel = "FILE",
            description = "Creates or replaces this file once the export is complete.")
    private @Nullable Path file;

    @Option(
            names = "--exact-text",
            description = "CSV: adds no apostrophe to text that a spreadsheet would run as a formula, such as =1+1.")
    private boolean keepsExactText;

    @Mixin
    private SnapshotOptions snapshotOptions = new SnapshotOptions();

    @Override
    protected void runRead(VarveClient client) throws IOException {
        FileFormat format = Optional.ofNullable(requestedFormat)
                .or(() -> FileFormat.fromFileName(String.valueOf(file)))
                .orElse(FileFormat.CSV);
        checkArgument(
                file != null || !TerminalText.isStdoutTerminal() || !format.isBinary(),
                "--format %s is binary; pass --file or redirect stdout",
                Ascii.toLowerCase(format.name()));
        checkArgument(
                file == null || !Files.exists(file) || Files.isRegularFile(file),
                "--file '%s' is not a regular file",
                file);
        CompletableFuture<SqlSession> pendingSession = SqlSession.openAsync();
        TableSnapshot table =
                TableSnapshot.open(snapshotOptions.getSnapshot(client.getDatabase(source.database)), source.table);
        TableSnapshot.Size size = table.computeSize();
        try (SqlSession session = pendingSession.join();
                TemporaryDirectory staging = file == null ? null : createStagingDirectory(file)) {
            Path output = staging == null ? session.createTemporaryPath() : staging.resolvePath("rows");
            try (ProgressBar progress = new ProgressBar(getInvocation(), "Exporting", size.storedBytes())) {
                AtomicLong completedBytes = new AtomicLong();
                Exporter.exportTable(
                        session,
                        table,
                        format,
                        output,
                        keepsExactText,
                        block -> progress.setCompletedBytes(
                                completedBytes.addAndGet(block.getInfo().getStoredSize())));
            }
            if (file != null) {
                Files.move(output, file, StandardCopyOption.ATOMIC_MOVE);
                printResult(new Fields()
                        .add("version", table.getVersion())
                        .add("row_count", size.rowCount())
                        .add("file", file));
            } else if (TerminalText.isStdoutTerminal()) {
                TerminalText.writeEscaped(
                        MoreFiles.asByteSource(output), getInvocation().getStdout());
            } else {
                Files.copy(output, getInvocation().getStdout());
            }
        }
    }

    /** A rename is atomic only within one filesystem. */
    private static TemporaryDirectory createStagingDirectory(Path file) throws IOException {
        Path parent = file.toAbsolutePath().resolveSibling("");
        checkArgument(
                Files.isDirectory(parent) && Files.isWritable(parent),
                "Cannot write --file '%s': '%s' is not a writable directory",
                file,
                parent);
        return TemporaryDirectory.create(parent, ".varve-export-");
    }
}
