package io.varve.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.varve.cli.command.ReadCommand;
import io.varve.cli.output.Fields;
import io.varve.client.DatabaseActivity;
import io.varve.client.DatabaseUsage;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "usage",
        description =
                "Shows the stored bytes, commits and block reads of each database, or with --since its recent activity.")
public final class UsageCommand extends ReadCommand {
    private enum SortKey {
        NAME,
        STORED_BYTES,
        COMMIT_COUNT,
        READ_COUNT,
        WRITTEN_BYTES,
        READ_BYTES,
        CPU_SECONDS
    }

    @Parameters(
            arity = "0..1",
            paramLabel = "DB",
            description = "One database, with the policy in effect for it. Default: all.")
    private @Nullable String databaseName;

    @Option(
            names = "--sort",
            paramLabel = "COLUMN",
            description =
                    "name, or from the largest: stored_bytes, commit_count or read_count; with --since also written_bytes, read_bytes or cpu_seconds. Default: name.")
    private SortKey sortKey = SortKey.NAME;

    @Option(
            names = "--since",
            paramLabel = "DURATION",
            description =
                    "Shows the commits, bytes written and read, and node CPU time of this last period, such as 24h. Its start is rounded down, and printed.")
    private @Nullable Duration age;

    @Option(names = "--limit", paramLabel = "N", description = "Shows only the first N databases.")
    private long limit = Long.MAX_VALUE;

    @Override
    protected void runRead(VarveClient client) throws IOException {
        checkArgument(limit >= 0, "--limit is %s; expected at least 0", limit);
        if (age == null) {
            Comparator<DatabaseUsage> order = getUsageOrder();
            printRows(
                    databaseName == null ? client.listUsage() : List.of(client.getUsage(databaseName)),
                    order,
                    this::describeUsage);
        } else {
            Comparator<DatabaseActivity> order = getActivityOrder();
            printRows(
                    databaseName == null ? client.listActivity(age) : List.of(client.getActivity(databaseName, age)),
                    order,
                    UsageCommand::describeActivity);
        }
    }

    private <T> void printRows(List<T> databases, Comparator<T> order, Function<T, Fields> describer)
            throws IOException {
        printResult(new Fields()
                .addRows(
                        "databases",
                        databases.stream().sorted(order).limit(limit).toList(),
                        describer));
    }

    private Comparator<DatabaseUsage> getUsageOrder() {
        return switch (sortKey) {
            case NAME -> Comparator.comparing(DatabaseUsage::name);
            case STORED_BYTES ->
                Comparator.comparingLong(DatabaseUsage::storedBytes).reversed();
            case COMMIT_COUNT ->
                Comparator.comparingLong(DatabaseUsage::commitCount).reversed();
            case READ_COUNT ->
                Comparator.comparingLong(DatabaseUsage::readCount).reversed();
            case WRITTEN_BYTES, READ_BYTES, CPU_SECONDS ->
                throw new IllegalArgumentException("--sort " + Ascii.toLowerCase(sortKey.name()) + " requires --since");
        };
    }

    private Comparator<DatabaseActivity> getActivityOrder() {
        return switch (sortKey) {
            case NAME -> Comparator.comparing(DatabaseActivity::name);
            case STORED_BYTES -> throw new IllegalArgumentException("--sort stored_bytes excludes --since");
            case COMMIT_COUNT ->
                Comparator.comparingLong(DatabaseActivity::commitCount).reversed();
            case READ_COUNT ->
                Comparator.comparingLong(DatabaseActivity::readCount).reversed();
            case WRITTEN_BYTES ->
                Comparator.comparingLong(DatabaseActivity::writtenBytes).reversed();
            case READ_BYTES ->
                Comparator.comparingLong(DatabaseActivity::readBytes).reversed();
            case CPU_SECONDS -> Comparator.comparing(DatabaseActivity::cpuTime).reversed();
        };
    }

    private static Fields describeActivity(DatabaseActivity activity) {
        return new Fields()
                .add("name", activity.name())
                .add("since", activity.since())
                .add("commit_count", activity.commitCount())
                .add("written_bytes", activity.writtenBytes())
                .add("read_count", activity.readCount())
                .add("read_bytes", activity.readBytes())
                .add("cpu_seconds", activity.cpuTime().toMillis() / 1000.0);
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
