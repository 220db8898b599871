package io.varve.cli.history;

import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.command.MutationCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.HoldInfo;
import io.varve.client.Job;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "hold",
        description =
                "Sets, lists and deletes holds. A hold keeps a version and all later ones from expiring, for a limited time.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {HoldCommand.SetCommand.class, HoldCommand.ListCommand.class, HoldCommand.DeleteCommand.class})
public final class HoldCommand {
    static Fields describeHold(HoldInfo hold) {
        return new Fields()
                .add("name", hold.name())
                .add("version", hold.version())
                .add("remaining_seconds", hold.remainingTime().toSeconds());
    }

    @Command(name = "set", description = "Creates a hold, or moves and renews it.")
    static final class SetCommand extends MutationCommand {
        @Parameters(index = "0", paramLabel = "DB", description = "The database.")
        private String databaseName = "";

        @Parameters(index = "1", paramLabel = "NAME", description = "The hold.")
        private String name = "";

        @Option(
                names = "--max-age",
                required = true,
                paramLabel = "DURATION",
                description = "The hold ends this long after it was last set, such as 1d.")
        private Duration maxAge = Duration.ZERO;

        @Mixin
        private SnapshotOptions snapshotOptions = new SnapshotOptions();

        @Override
        protected String getDatabaseName() {
            return databaseName;
        }

        @Override
        protected Fields runMutation(Job job) {
            long heldVersion = snapshotOptions.runOnVersion(
                    job,
                    List.of("hold", name, maxAge.toString()),
                    version -> job.getDatabase().setHold(name, version, maxAge));
            return new Fields().add("name", name).add("version", heldVersion);
        }
    }

    @Command(name = "list", description = "Lists the holds of a database that have not ended.")
    static final class ListCommand extends DatabaseReadCommand {
        @Parameters(paramLabel = "DB", description = "The database.")
        private String databaseName = "";

        @Override
        protected void runRead(VarveClient client) throws IOException {
            printResult(new Fields()
                    .addRows("holds", getDatabase(client, databaseName).listHolds(), HoldCommand::describeHold));
        }
    }

    @Command(name = "delete", description = "Ends a hold, if it exists. It expires no version.")
    static final class DeleteCommand extends MutationCommand {
        @Parameters(index = "0", paramLabel = "DB", description = "The database.")
        private String databaseName = "";

        @Parameters(index = "1", paramLabel = "NAME", description = "The hold.")
        private String name = "";

        @Override
        protected String getDatabaseName() {
            return databaseName;
        }

        @Override
        protected Fields runMutation(Job job) {
            job.getDatabase().deleteHold(name);
            return new Fields().add("name", name);
        }
    }
}
