package io.varve.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.output.Fields;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.TableInfo;
import io.varve.client.UnavailableException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.table.RewriteResult;
import io.varve.table.Table;
import io.varve.table.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "compact", description = "Merges the small blocks of typed tables while appends continue.")
public final class CompactCommand extends TableMutationCommand {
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

    private RewriteResult total = new RewriteResult(0, 0, 0, 0);

    @Override
    protected Fields runMutation(VarveClient client) {
        checkArgument(interval.toMillis() > 0, "--interval is %s ms; expected at least 1 ms", interval.toMillis());
        Database database = client.getDatabase(databaseName);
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
        return describeRewrite(total);
    }

    private void runNextPass(Database database) {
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

    private void compactTables(Database database) {
        Snapshot snapshot = database.getSnapshot();
        addResult(new RewriteResult(snapshot.getVersion(), 0, 0, 0));
        List<String> names = tables.isEmpty()
                ? snapshot.listTables().stream()
                        .filter(table -> TableSchema.fromTable(table).isPresent())
                        .map(TableInfo::getName)
                        .toList()
                : tables;
        for (String name : names) {
            RewriteResult result;
            do {
                result = new Table(database, name).compactBlocks(createWriteOptions(databaseName, null, "Compact"));
                getInvocation().clearMutation();
                addResult(result);
                if (result.removedBlockCount() > 0) {
                    getInvocation()
                            .printMessage("Version %s: merged %s blocks of '%s' into %s"
                                    .formatted(
                                            result.version(),
                                            result.removedBlockCount(),
                                            name,
                                            result.addedBlockCount()));
                }
            } while (result.removedBlockCount() > Table.MAX_MERGED_BLOCKS / 2);
        }
    }

    private void addResult(RewriteResult result) {
        total = new RewriteResult(
                result.version(),
                0,
                total.removedBlockCount() + result.removedBlockCount(),
                total.addedBlockCount() + result.addedBlockCount());
    }
}
