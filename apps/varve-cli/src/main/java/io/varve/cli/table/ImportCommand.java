package io.varve.cli.table;

import io.varve.cli.command.ProgressBar;
import io.varve.cli.output.Fields;
import io.varve.client.Job;
import io.varve.sql.ImportResult;
import io.varve.sql.VarveSql;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Appends the rows of CSV, JSON, Parquet or Arrow files, in one new version.")
public final class ImportCommand extends TableMutationCommand {

    @Parameters(index = "2..*", arity = "1..*", paramLabel = "FILE", description = "A file, or stdin for '-'.")
    private List<String> files = new ArrayList<>();

    @Mixin
    private ImportArguments options = new ImportArguments();

    @Override
    protected Fields runMutation(Job job) throws IOException {
        List<Path> paths = files.stream().map(Path::of).toList();
        String names =
                paths.stream().map(path -> String.valueOf(path.getFileName())).collect(Collectors.joining(", "));
        ImportResult imported;
        try (ProgressBar progress = new ProgressBar(getInvocation(), "Importing", ProgressBar.UNKNOWN_TOTAL)) {
            imported = VarveSql.importFiles(
                    job.getDatabase(),
                    target.table,
                    paths,
                    options.toOptions(),
                    createWriteOptions("Import " + names).withIdempotencyKey(getIdempotencyKey()),
                    progress::setProgress);
        }
        Fields result = describeCommit(imported.commit()).add("row_count", imported.rowCount());
        if (imported.blankRowCount() > 0) {
            result.add("skipped_blank_rows", imported.blankRowCount());
        }
        imported.createdSchema().ifPresent(schema -> TableDescribeCommand.addColumns(result, schema));
        return result;
    }
}
