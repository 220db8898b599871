package io.varve.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.command.ReadCommand;
import io.varve.cli.output.Fields;
import io.varve.client.DatabaseUsage;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "usage", description = "Shows the stored bytes, commits and block reads of each database.")
public final class UsageCommand extends ReadCommand {
    private enum SortKey {
        NAME,
        STORED_BYTES,
        COMMIT_COUNT,
        READ_COUNT
    }

    @Parameters(
            arity = "0..1",
            paramLabel = "DB",
            description = "One database, with the policy in effect for it. Default: all.")
    private @Nullable String databaseName;

    @Option(
            names = "--sort",
            paramLabel = "COLUMN",
            description = "name, or from the largest: stored_bytes, commit_count or read_count. Default: name.")
    private SortKey sortKey = SortKey.NAME;

    @Option(names = "--limit", paramLabel = "N", description = "Shows only the first N databases.")
    private long limit = Long.MAX_VALUE;

    @Override
    protected void runRead(VarveClient client) throws IOException {
        checkArgument(limit >= 0, "--limit is %s; expected at least 0", limit);
        List<DatabaseUsage> databases =
                databaseName == null ? client.listUsage() : List.of(client.getUsage(databaseName));
        printResult(new Fields()
                .addRows(
                        "databases",
                        databases.stream().sorted(getComparator()).limit(limit).toList(),
                        this::describeUsage));
    }

    private Comparator<DatabaseUsage> getComparator() {
        return switch (sortKey) {
            case NAME -> Comparator.comparing(DatabaseUsage::name);
            case STORED_BYTES ->
                Comparator.comparingLong(DatabaseUsage::storedBytes).reversed();
            case COMMIT_COUNT ->
                Comparator.comparingLong(DatabaseUsage::commitCount).reversed();
            case READ_COUNT ->
                Comparator.comparingLong(DatabaseUsage::readCount).reversed();
        };
    }

    private Fields describeUsage(DatabaseUsage usage) {
        Fields row = new Fields()
                .add("name", usage.name())
                .add("stored_bytes", usage.storedBytes())
                .add("commit_count", usage.commitCount())
                .add("read_count", usage.readCount());
        return databaseName == null ? row : PolicyOptions.addSettings(row, usage.policy());
    }
}
