package io.varve.cli.table;

import io.varve.cli.output.Fields;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.sql.internal.query.RowPredicate;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.RewriteResult;
import io.varve.table.RowBlock;
import io.varve.table.Table;
import io.varve.table.TableSnapshot;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "delete", description = "Deletes the rows that match a predicate, in one new version.")
public final class DeleteCommand extends TableMutationCommand {
    @Mixin
    private TableArguments target = new TableArguments();

    @Option(
            names = "--where",
            required = true,
            paramLabel = "PREDICATE",
            description = "An SQL condition on the columns of one row.")
    private String condition = "";

    @Option(names = "--dry-run", description = "Counts the matching rows, and changes nothing.")
    private boolean isDryRun;

    @Override
    protected Fields runMutation(VarveClient client) {
        CompletableFuture<SqlSession> pendingSession = SqlSession.openAsync();
        Database database = client.getDatabase(target.database);
        TableSnapshot table = TableSnapshot.open(database.getSnapshot(), target.table);
        try (SqlSession session = pendingSession.join()) {
            RowPredicate predicate = new RowPredicate(session, table, condition);
            if (isDryRun) {
                long rowCount = 0;
                for (RowBlock block : table.scanBlocks(predicate.getRanges())) {
                    rowCount += predicate.matchRows(block).cardinality();
                }
                return new Fields()
                        .add("version", table.getVersion())
                        .add("dry_run", true)
                        .add("row_count", rowCount);
            }
            RewriteResult result = new Table(database, target.table)
                    .deleteRows(
                            table.getSchema(),
                            predicate.getRanges(),
                            predicate::matchRows,
                            createWriteOptions(target.database, null, "Delete where " + condition));
            return describeRewrite(result).add("row_count", result.deletedRowCount());
        }
    }
}
