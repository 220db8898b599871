package io.varve.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.io.MoreFiles;
import io.varve.cli.command.Invocation;
import io.varve.cli.output.TerminalText;
import io.varve.sql.ExportTarget;
import io.varve.sql.file.FileFormat;
import io.varve.sql.internal.TemporaryDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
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
    private boolean keepsExactText;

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
        return format;
    }

    /** Runs {@code writer} for the file or for stdout. Returns the file, or empty for stdout. */
    Optional<Path> writeOutput(Invocation invocation, FileFormat format, TargetWriter writer) throws IOException {
        if (file != null) {
            writer.writeTarget(new ExportTarget(file, format, keepsExactText));
            invocation.recordChangedFile(file);
            return Optional.of(file);
        }
        try (TemporaryDirectory directory =
                TemporaryDirectory.create(Path.of(System.getProperty("java.io.tmpdir")), "varve-sql")) {
            Path output = directory.resolvePath("rows");
            writer.writeTarget(new ExportTarget(output, format, keepsExactText));
            if (TerminalText.isStdoutTerminal()) {
                TerminalText.writeEscaped(MoreFiles.asByteSource(output), invocation.getStdout());
            } else {
                Files.copy(output, invocation.getStdout());
            }
            return Optional.empty();
        }
    }

    interface TargetWriter {
        void writeTarget(ExportTarget target) throws IOException;
    }
}
