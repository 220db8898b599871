package io.varve.cli.table;

import com.google.common.base.Splitter;
import io.varve.cli.command.OffsetOptions;
import io.varve.cli.command.ProgressBar;
import io.varve.cli.command.SignalProbe;
import io.varve.cli.output.Fields;
import io.varve.client.Job;
import io.varve.sql.ImportResult;
import io.varve.sql.VarveSql;
import java.io.IOException;
import java.io.InterruptedIOException;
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

    @Parameters(index = "2..*", arity = "1..*", paramLabel = "FILE", description = "A file, or stdin for '-'.")
    private List<String> files = new ArrayList<>();

    @Mixin
    private ImportArguments options = new ImportArguments();

    @Option(
            names = "--upsert-key",
            paramLabel = "COLUMN,...",
            description = "Each row replaces the rows with equal values in these columns.")
    private List<String> upsertKey = new ArrayList<>();

    @Option(
            names = "--replace-where",
            paramLabel = "PREDICATE",
            description = "Deletes the rows that match this SQL condition, in the same version.")
    private @Nullable String replaceCondition;

    @Mixin
    private OffsetOptions offsets = new OffsetOptions();

    @Override
    protected Fields runMutation(Job job) throws IOException {
        List<Path> paths = files.stream().map(Path::of).toList();
        String names =
                paths.stream().map(path -> String.valueOf(path.getFileName())).collect(Collectors.joining(", "));
        ImportResult imported;
        try (SignalProbe signals = new SignalProbe(files);
                ProgressBar progress = new ProgressBar(getInvocation(), "Importing", ProgressBar.UNKNOWN_TOTAL)) {
            imported = VarveSql.importFiles(
                    job.getDatabase(),
                    target.table,
                    paths,
                    options.toOptions()
                            .upsertKey(upsertKey.stream()
                                    .flatMap(Splitter.on(',')::splitToStream)
                                    .toList())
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
        if (imported.blankRowCount() > 0) {
            result.add("skipped_blank_rows", imported.blankRowCount());
        }
        imported.createdSchema().ifPresent(schema -> TableDescribeCommand.addColumns(result, schema));
        return result;
    }
}
