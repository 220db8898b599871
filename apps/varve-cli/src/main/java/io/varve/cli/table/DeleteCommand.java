package io.varve.cli.table;

import io.varve.cli.output.Fields;
import io.varve.client.Job;
import io.varve.sql.internal.query.RowPredicate;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.RewriteResult;
import io.varve.table.RowBlock;
import io.varve.table.TableSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "delete", description = "Deletes the rows that match a predicate, in one new version.")
public final class DeleteCommand extends TableMutationCommand {

    @Option(
            names = "--where",
            required = true,
            paramLabel = "PREDICATE",
            description = "An SQL condition on the columns of one row.")
    private String condition = "";

    @Option(names = "--dry-run", description = "Counts the matching rows, and changes nothing.")
    private boolean isDryRun;

    /** The version in which the last attempt found no row to delete, unless the job has a commit. */
    private long latestVersion;

    @Override
    protected boolean isDryRun() {
        return isDryRun;
    }

    @Override
    protected Fields runMutation(Job job) {
        if (isDryRun) {
            return runWithPredicate(job, DeleteCommand::countRows);
        }
        job.runOnce(
                List.of("delete", target.table, condition),
                () -> latestVersion = runWithPredicate(
                                job,
                                (table, predicate) -> getTable(job)
                                        .deleteRows(
                                                table.getSchema(),
                                                List.of(),
                                                predicate,
                                                createWriteOptions("Delete rows")))
                        .version());
        RewriteResult result = RewriteResult.fromJob(job, latestVersion);
        return describeRewrite(result).add("row_count", result.deletedRowCount());
    }

    private <T> T runWithPredicate(Job job, BiFunction<TableSnapshot, RowPredicate, T> action) {
        CompletableFuture<SqlSession> pendingSession = SqlSession.openAsync();
        TableSnapshot table =
                job.getDatabase().readLatestVersion(snapshot -> TableSnapshot.open(snapshot, target.table));
        try (SqlSession session = pendingSession.join()) {
            return action.apply(table, new RowPredicate(session, target.table, table.getSchema(), condition));
        }
    }

    private static Fields countRows(TableSnapshot table, RowPredicate predicate) {
        long rowCount = 0;
        for (RowBlock block : table.scanBlocks(predicate.beginEvaluation())) {
            rowCount += predicate.apply(block).cardinality();
        }
        predicate.endEvaluation();
        return new Fields()
                .add("version", table.getVersion())
                .add("dry_run", true)
                .add("row_count", rowCount);
    }
}
