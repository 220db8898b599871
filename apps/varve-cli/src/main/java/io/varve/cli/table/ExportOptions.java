package io.varve.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.io.MoreFiles;
import io.varve.cli.command.Invocation;
import io.varve.cli.output.TerminalText;
import io.varve.sql.internal.TemporaryDirectory;
import io.varve.sql.internal.query.FileFormat;
import io.varve.sql.internal.query.SqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a command that writes rows in a file format, to a file or to stdout. */
final class ExportOptions {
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
    boolean keepsExactText;

    boolean isRequested() {
        return requestedFormat != null || file != null;
    }

    /** Also checks that the destination can take the format. */
    FileFormat selectFormat() {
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
        return format;
    }

    /** Passes a temporary path to {@code writer}, and then publishes its content. Returns the file, or empty for stdout. */
    Optional<Path> writeOutput(Invocation invocation, SqlSession session, Consumer<Path> writer) throws IOException {
        try (TemporaryDirectory staging = file == null ? null : createStagingDirectory(file)) {
            Path output = staging == null ? session.createTemporaryPath() : staging.resolvePath("rows");
            writer.accept(output);
            if (file != null) {
                Files.move(output, file, StandardCopyOption.ATOMIC_MOVE);
            } else if (TerminalText.isStdoutTerminal()) {
                TerminalText.writeEscaped(MoreFiles.asByteSource(output), invocation.getStdout());
            } else {
                Files.copy(output, invocation.getStdout());
            }
            return Optional.ofNullable(file);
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
