package io.varve.cli.offset;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.command.CommitCommandBase;
import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "offset",
        description = "Lists and sets consumer offsets.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {OffsetCommand.ListCommand.class, OffsetCommand.SetCommand.class})
public final class OffsetCommand {
    @Command(name = "list", description = "Lists the offsets that are not zero.")
    static final class ListCommand extends DatabaseReadCommand {
        @Parameters(paramLabel = "DB", description = "The database.")
        private String databaseName = "";

        @Option(names = "--prefix", paramLabel = "TEXT", description = "Lists only the names that start with this.")
        private String prefix = "";

        @Mixin
        private SnapshotOptions snapshotOptions = new SnapshotOptions();

        @Override
        protected void runRead(VarveClient client) throws IOException {
            Snapshot snapshot = snapshotOptions.getSnapshot(getDatabase(client, databaseName));
            printResult(new Fields()
                    .add("version", snapshot.getVersion())
                    .addRows(
                            "offsets",
                            snapshot.listOffsets(prefix),
                            offset -> new Fields()
                                    .add("name", offset.name())
                                    .add("value", offset.value())
                                    .add("changed_version", offset.changedVersion())));
        }
    }

    @Command(
            name = "set",
            description = "Sets an offset in one new version, so that its consumer skips or repeats records.")
    static final class SetCommand extends CommitCommandBase {
        @Parameters(index = "0", paramLabel = "DB", description = "The database.")
        private String databaseName = "";

        @Parameters(index = "1", paramLabel = "NAME", description = "The offset.")
        private String name = "";

        @Parameters(index = "2", paramLabel = "VALUE", description = "The new value. Zero removes the offset.")
        private long value;

        @Option(
                names = "--expected-value",
                paramLabel = "N",
                description = "Refuses the change unless the offset has this value.")
        private @Nullable Long expectedValue;

        @Override
        protected String getDatabaseName() {
            return databaseName;
        }

        @Override
        protected Fields runMutation(Job job) {
            checkArgument(value >= 0, "VALUE is %s; expected at least 0", value);
            Database database = job.getDatabase();
            List<String> arguments = List.of("set-offset", name, String.valueOf(expectedValue), String.valueOf(value));
            return describeCommit(job.runOnce(
                            arguments,
                            () -> database.newCommit()
                                    .resetOffset(
                                            name,
                                            expectedValue == null
                                                    ? database.readLatestVersion(snapshot -> snapshot.getOffset(name))
                                                    : expectedValue,
                                            value)
                                    .message(getMessage("Set an offset"))
                                    .commit())
                    .orElseThrow());
        }
    }
}
