package io.varve.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.command.CommitCommandBase;
import io.varve.cli.output.Fields;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.Snapshot;
import io.varve.client.TableInfo;
import io.varve.client.UnavailableException;
import io.varve.client.UncertainOutcomeException;
import io.varve.table.DroppedColumns;
import io.varve.table.MarkedRows;
import io.varve.table.RewriteResult;
import io.varve.table.Table;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "compact", description = "Merges or sorts the blocks of typed tables while appends continue.")
public final class CompactCommand extends CommitCommandBase {
    /** Each pass narrows overlapping blocks at least fourfold. The limit ends the command while appends continue. */
    private static final int MAX_SORT_PASS_COUNT = 16;

    @Parameters(index = "0", paramLabel = "DB", description = "The database.")
    private String databaseName = "";

    @Parameters(index = "1..*", paramLabel = "TABLE", description = "The tables. Default: all typed tables.")
    private List<String> tables = new ArrayList<>();

    @Option(names = "--continuous", description = "Repeats until it is interrupted.")
    private boolean isContinuous;

    @Option(
            names = "--interval",
            paramLabel = "DURATION",
            description = "The delay between passes of --continuous. Default: 10s.")
    private Duration interval = Duration.ofSeconds(10);

    @Option(
            names = "--dropped-columns",
            description = "Rewrites every block that still has a dropped column, instead of the small blocks.")
    private boolean removesDroppedColumns;

    @Option(
            names = "--marked-rows",
            description =
                    "Rewrites every block that still has a row which an upsert replaced, instead of the small blocks.")
    private boolean removesMarkedRows;

    @Option(
            names = "--order-by",
            split = ",",
            paramLabel = "COLUMN",
            description = "Rewrites all rows in the order of these columns, so that queries by the first skip blocks.")
    private List<String> orderColumns = new ArrayList<>();

    // The tables of the current job, unless it is repeatable.
    private List<String> jobTables = List.of();
    private RewriteResult total = new RewriteResult(0, 0, 0, 0, false, false);

    @Override
    protected String getDatabaseName() {
        return databaseName;
    }

    @Override
    protected Fields runMutation(Job job) {
        WriteOptions options = WriteOptions.DEFAULT.withMessage(getMessage("Compact"));
        List<String> arguments = orderColumns.isEmpty()
                ? Stream.concat(Stream.of("compact"), tables.stream()).toList()
                : Stream.concat(Stream.of("sort", tables.get(0)), orderColumns.stream())
                        .toList();
        job.runOnce(arguments, () -> {
            RewriteResult result = rewriteBlocks(job, options);
            recordVersion(result.version());
            return result;
        });
        addResult(RewriteResult.fromJob(job, total.version()));
        return TableMutationCommand.describeRewrite(total);
    }

    private RewriteResult rewriteBlocks(Job job, WriteOptions options) {
        Database database = job.getDatabase();
        if (!orderColumns.isEmpty()) {
            return new Table(database, tables.get(0)).sortRows(orderColumns, options);
        }
        if (removesMarkedRows) {
            return MarkedRows.removeRows(database, jobTables, options);
        }
        return removesDroppedColumns
                ? DroppedColumns.removeValues(database, jobTables.get(0), options)
                : Table.compactTables(
                        database,
                        job.isRepeatable() ? database.readLatestVersion(this::selectTables) : jobTables,
                        options);
    }

    /** A key or a request id names one version. Without one, each table is compacted by its own jobs. */
    @Override
    protected Fields runJobs(Database database) throws IOException {
        checkArgument(interval.toMillis() > 0, "--interval is %s ms; expected at least 1 ms", interval.toMillis());
        checkArgument(
                orderColumns.isEmpty() || (tables.size() == 1 && !isContinuous && !removesValues()),
                "--order-by takes exactly one TABLE, and none of --continuous, --dropped-columns and --marked-rows");
        checkArgument(
                !(removesDroppedColumns && removesMarkedRows),
                "--dropped-columns and --marked-rows exclude each other");
        Job job = newJob(database);
        if (job.isRepeatable() || !orderColumns.isEmpty()) {
            checkArgument(
                    !isContinuous && !removesValues(),
                    "%s can make many versions, so it takes no --idempotency-key or --request-id",
                    isContinuous ? "--continuous" : removesMarkedRows ? "--marked-rows" : "--dropped-columns");
            return runJob(job);
        }
        getInvocation().enableInterrupts();
        try {
            compactTables(database);
            while (isContinuous && !Thread.currentThread().isInterrupted()) {
                runNextPass(database);
            }
        } catch (RuntimeException e) {
            // An interrupt fails the current step, which is a client call or a read or write of an Arrow channel.
            if (!isContinuous || !Thread.currentThread().isInterrupted()) {
                throw e;
            }
        }
        boolean unused = Thread.interrupted();
        return TableMutationCommand.describeRewrite(total).add("replayed", false);
    }

    private boolean removesValues() {
        return removesDroppedColumns || removesMarkedRows;
    }

    private void runNextPass(Database database) throws IOException {
        try {
            Thread.sleep(interval.toMillis());
            compactTables(database);
        } catch (UnavailableException | UncertainOutcomeException e) {
            // A compaction changes no row, so the next pass is right whether or not this one committed.
            getInvocation().printMessage("varve: " + e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Opens every named table, so that a wrong name fails the command before its first commit. */
    private List<String> selectTables(Snapshot snapshot) {
        recordVersion(snapshot.getVersion());
        return tables.isEmpty()
                ? snapshot.listTables().stream()
                        .filter(this::hasValidSchema)
                        .map(TableInfo::getName)
                        .toList()
                : tables.stream()
                        .map(table -> TableSnapshot.open(snapshot, table).getName())
                        .toList();
    }

    private boolean hasValidSchema(TableInfo table) {
        try {
            return TableSchema.fromTable(table).isPresent();
        } catch (TableException e) {
            reportSkippedTable(table.getName(), e);
            return false;
        }
    }

    private void reportSkippedTable(String name, TableException cause) {
        getInvocation().printMessage("varve: Skipping table '" + name + "'. " + cause.getMessage());
    }

    private void compactTables(Database database) throws IOException {
        for (String name : database.readLatestVersion(this::selectTables)) {
            try {
                compactTable(database, name);
            } catch (TableException e) {
                // An invalid table fails only the commands that name it, or that promise to remove its values.
                if (!tables.isEmpty() || removesValues()) {
                    throw e;
                }
                reportSkippedTable(name, e);
            }
        }
    }

    private void compactTable(Database database, String name) throws IOException {
        jobTables = List.of(name);
        RewriteResult result;
        int remainingSortPassCount = !removesValues()
                        && database.readLatestVersion(snapshot ->
                                !TableSnapshot.open(snapshot, name).getSortKey().isEmpty())
                ? MAX_SORT_PASS_COUNT
                : 0;
        do {
            Job job = newJob(database);
            runJob(job);
            result = RewriteResult.fromJob(job, total.version());
            if (result.removedBlockCount() > 0) {
                getInvocation()
                        .printMessage("Version %s: merged %s blocks of '%s' into %s"
                                .formatted(
                                        result.version(), result.removedBlockCount(), name, result.addedBlockCount()));
            }
        } while ((result.removedBlockCount() > Table.MAX_MERGED_BLOCKS / 2
                        && (removesDroppedColumns || result.addedBlockCount() < result.removedBlockCount()))
                || (removesMarkedRows && result.removedBlockCount() == MarkedRows.MAX_REWRITTEN_BLOCKS)
                || (result.addedBlockCount() > 1 && --remainingSortPassCount > 0));
    }

    /** The command reports the last such {@code version} if no block had to change. */
    private void recordVersion(long version) {
        addResult(new RewriteResult(version, 0, 0, 0, false, false));
    }

    private void addResult(RewriteResult result) {
        total = new RewriteResult(
                result.version(),
                0,
                total.removedBlockCount() + result.removedBlockCount(),
                total.addedBlockCount() + result.addedBlockCount(),
                false,
                false);
    }
}
