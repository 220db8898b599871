package io.varve.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.varve.cli.command.BlockingInput;
import io.varve.cli.command.OffsetOptions;
import io.varve.cli.command.ProducerOutput;
import io.varve.cli.command.ProgressBar;
import io.varve.cli.command.SignalProbe;
import io.varve.cli.output.Fields;
import io.varve.client.Job;
import io.varve.sql.ImportResult;
import io.varve.sql.VarveSql;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = "Appends or upserts the rows of CSV, JSON, Parquet or Arrow files, in one new version.")
public final class ImportCommand extends TableMutationCommand {

    @Parameters(index = "2..*", arity = "0..*", paramLabel = "FILE", description = "A file, or stdin for '-'.")
    private List<String> files = new ArrayList<>();

    @Option(
            names = ProducerOutput.OPTION,
            paramLabel = "COMMAND",
            description =
                    "Imports the output of this bash command, and commits only if it exits with 0. It needs --format.")
    private @Nullable String producerCommand;

    @Mixin
    private ImportArguments options = new ImportArguments();

    @Option(
            names = "--upsert-key",
            paramLabel = "COLUMN,...",
            description = "Each row replaces the rows with equal values in these columns.")
    private List<String> upsertKey = new ArrayList<>();

    @Option(
            names = "--order-column",
            paramLabel = "COLUMN",
            description =
                    "With --upsert-key: a row is replaced only by one with a greater or equal value in this column. Older rows are skipped.")
    private @Nullable String orderColumn;

    @Option(
            names = "--replace-where",
            paramLabel = "PREDICATE",
            description = "Deletes the rows that match this SQL condition, in the same version.")
    private @Nullable String replaceCondition;

    @Mixin
    private OffsetOptions offsets = new OffsetOptions();

    @Override
    protected Fields runMutation(Job job) throws IOException {
        checkArgument(
                files.isEmpty() != (producerCommand == null), "Expected either FILE or %s", ProducerOutput.OPTION);
        try (SignalProbe signals = new SignalProbe(files, producerCommand != null)) {
            return producerCommand == null
                    ? importFiles(job, files.stream().map(Path::of).toList(), signals)
                    : importOutput(job, producerCommand, signals);
        }
    }

    /** An import reads its input more than once, so the output goes to a temporary file. */
    private Fields importOutput(Job job, String command, SignalProbe signals) throws IOException {
        checkArgument(options.toOptions().getFormat() != null, "%s needs --format", ProducerOutput.OPTION);
        job.beginRun();
        Path directory = Files.createTempDirectory("varve-import-");
        try (ProducerOutput producer = new ProducerOutput(command)) {
            Path file = directory.resolve("command-output");
            try (OutputStream output = Files.newOutputStream(file)) {
                BlockingInput.readInterruptibly(() -> producer.transferTo(output));
            }
            return importFiles(job, List.of(file), signals);
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private Fields importFiles(Job job, List<Path> paths, SignalProbe signals) throws IOException {
        String names =
                paths.stream().map(path -> String.valueOf(path.getFileName())).collect(Collectors.joining(", "));
        ImportResult imported;
        try (ProgressBar progress = new ProgressBar(getInvocation(), "Importing", ProgressBar.UNKNOWN_TOTAL)) {
            imported = VarveSql.importFiles(
                    job.getDatabase(),
                    target.table,
                    paths,
                    options.toOptions()
                            .upsertKey(upsertKey.stream()
                                    .flatMap(Splitter.on(',')::splitToStream)
                                    .toList())
                            .orderColumn(orderColumn)
                            .replaceWhere(replaceCondition),
                    offsets.applyTo(createWriteOptions("Import " + names)).withIdempotencyKey(getIdempotencyKey()),
                    (byteCount, totalBytes) -> {
                        // Progress begins when all pipes have been copied, and is reported at least once before the
                        // commit.
                        signals.checkNoSignal();
                        progress.setProgress(byteCount, totalBytes);
                    });
        } catch (InterruptedIOException e) {
            // After a signal, this throws the exception that names it.
            getInvocation().enableInterrupts();
            throw e;
        }
        Fields result = describeCommit(imported.commit()).add("row_count", imported.rowCount());
        if (!upsertKey.isEmpty() || replaceCondition != null) {
            result.add("replaced_row_count", imported.replacedRowCount());
        }
        if (orderColumn != null) {
            result.add("skipped_row_count", imported.skippedRowCount());
        }
        if (imported.blankRowCount() > 0) {
            result.add("skipped_blank_rows", imported.blankRowCount());
        }
        imported.createdSchema().ifPresent(schema -> TableDescribeCommand.addColumns(result, schema));
        return result;
    }
}
