package io.varve.cli.database;

import static java.util.Objects.requireNonNull;

import io.varve.cli.command.JobCommand;
import io.varve.cli.command.ReadCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.BranchInfo;
import io.varve.client.BranchOptions;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.PublishBuilder;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "branch",
        description =
                "Creates, lists, publishes and drops branches. A branch starts with a version of its database, and copies no block. Other commands select it with --branch.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            BranchCommand.CreateCommand.class,
            BranchCommand.ListCommand.class,
            BranchCommand.PublishCommand.class,
            BranchCommand.DropCommand.class
        })
public final class BranchCommand {
    public static Fields describeBranch(BranchInfo branch) {
        return new Fields()
                .add("name", branch.name())
                .add("fork_version", branch.forkVersion())
                .add("first_version", branch.firstVersion())
                .add("latest_version", branch.latestVersion())
                .add("stored_bytes", branch.storedBytes())
                .add("create_time", branch.createTime())
                .add(
                        "remaining_seconds",
                        branch.remainingTime().map(Duration::toSeconds).orElse(null));
    }

    @Command(name = "create", description = "Creates a branch, and prints its first version.")
    static final class CreateCommand extends JobCommand {
        @Parameters(index = "0", paramLabel = "DB", description = "The database.")
        private String databaseName = "";

        @Parameters(index = "1", paramLabel = "NAME", description = "The branch.")
        private String name = "";

        @Option(
                names = "--max-age",
                paramLabel = "DURATION",
                description = "Drops the branch at this age, such as 7d. Default: never.")
        private @Nullable Duration maxAge;

        @Mixin
        private SnapshotOptions snapshotOptions = new SnapshotOptions();

        private @Nullable Database parent;

        @Override
        protected String getDatabaseName() {
            return databaseName;
        }

        @Override
        protected Database getDatabase(VarveClient client) {
            parent = client.getDatabase(databaseName);
            return parent.getBranch(name);
        }

        @Override
        protected Fields runMutation(Job job) {
            BranchOptions options = BranchOptions.DEFAULT.withMaxAge(maxAge);
            if (snapshotOptions.isSpecified()) {
                snapshotOptions.runOnVersion(
                        job,
                        requireNonNull(parent),
                        List.of("branch", String.valueOf(maxAge)),
                        version -> job.createBranch(options.withForkVersion(version)));
            } else {
                job.createBranch(options);
            }
            return describeCommit(job.getCommit().orElseThrow());
        }
    }

    @Command(name = "list", description = "Lists the branches of a database.")
    static final class ListCommand extends ReadCommand {
        @Parameters(paramLabel = "DB", description = "The database.")
        private String databaseName = "";

        @Override
        protected void runRead(VarveClient client) throws IOException {
            printResult(new Fields()
                    .addRows(
                            "branches",
                            client.getDatabase(databaseName).listBranches(),
                            BranchCommand::describeBranch));
        }
    }

    @Command(
            name = "publish",
            description =
                    "Applies the branch's changes to the database as one version, with their idempotency keys and offsets. The database keeps its own changes since the fork, and a conflict with them has no effect. A repetition is replayed.")
    static final class PublishCommand extends JobCommand {
        @Parameters(index = "0", paramLabel = "DB", description = "The database.")
        private String databaseName = "";

        @Parameters(index = "1", paramLabel = "NAME", description = "The branch.")
        private String name = "";

        @Option(
                names = "--table",
                paramLabel = "TABLE",
                description = "A table to publish. Repeatable. Default: all that the branch has changed.")
        private List<String> tables = new ArrayList<>();

        @Option(
                names = "--branch-version",
                paramLabel = "N",
                description = "Fails unless the branch is at this version, such as the one that you checked.")
        private @Nullable Long branchVersion;

        @Option(
                names = {"-m", "--message"},
                paramLabel = "TEXT",
                description = "The message of the new version.")
        private String message = "";

        @Override
        protected String getDatabaseName() {
            return databaseName;
        }

        @Override
        protected Fields runMutation(Job job) {
            PublishBuilder publication = job.getDatabase().newPublication(name).message(message);
            tables.forEach(publication::addTable);
            if (branchVersion != null) {
                publication.expectBranchVersion(branchVersion);
            }
            return describeCommit(publication.commit());
        }
    }

    @Command(name = "drop", description = "Removes a branch permanently, and frees the blocks that only it needs.")
    static final class DropCommand extends DatabaseDropCommand {
        @Parameters(index = "1", paramLabel = "NAME", description = "The branch.")
        private String branchName = "";

        @Override
        protected Database getDatabase(VarveClient client) {
            return super.getDatabase(client).getBranch(branchName);
        }
    }
}
