package io.varve.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import io.varve.cli.command.ClusterOptions;
import io.varve.cli.command.ReadCommand;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.client.ClusterPolicies;
import io.varve.client.Policy;
import io.varve.client.PolicyInfo;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "policy",
        description = "Sets retention, automatic compaction, quotas and read-only mode, which the nodes enforce.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            PolicyCommand.SetCommand.class,
            PolicyCommand.ListCommand.class,
            PolicyCommand.RemoveCommand.class,
            PolicyCommand.PositionsCommand.class
        })
public final class PolicyCommand {
    abstract static class ChangeCommand extends Subcommand {
        @Parameters(arity = "0..1", paramLabel = "DB", description = "The database.")
        private @Nullable String databaseName;

        @Option(
                names = "--database-prefix",
                paramLabel = "PREFIX",
                description = "Instead of DB: each present or future database whose name starts with this.")
        private @Nullable String prefix;

        @Option(
                names = "--log-positions",
                paramLabel = "N",
                split = ",",
                description =
                        "The result of 'policy positions'. The change fails if a setting got another value since.")
        private @Nullable List<Long> logPositions;

        @Mixin
        private ClusterOptions cluster = new ClusterOptions();

        abstract void changePolicy(VarveClient client, ClusterPolicies policies, String name, boolean isPrefix);

        @Override
        protected final void runCommand() throws IOException {
            checkArgument((databaseName == null) != (prefix == null), "Expected either DB or --database-prefix");
            String name = requireNonNull(prefix == null ? databaseName : prefix);
            try (VarveClient client = cluster.openClient()) {
                ClusterPolicies policies = logPositions == null
                        ? client.getPolicies()
                        : client.getPolicies().withLogPositions(logPositions);
                getInvocation().runChange(() -> changePolicy(client, policies, name, prefix != null));
            }
            printResult(new Fields().add(prefix == null ? "database" : "database_prefix", name));
        }
    }

    @Command(name = "set", description = "Changes the given settings of a policy, and keeps its others.")
    static final class SetCommand extends ChangeCommand {
        @Mixin
        private PolicyOptions settings = new PolicyOptions();

        @Option(
                names = "--force",
                description =
                        "With --read-write: also for a copy that lacks its source's final version, whose later commits are then lost.")
        private boolean isForced;

        @Override
        void changePolicy(VarveClient client, ClusterPolicies policies, String name, boolean isPrefix) {
            Policy policy = settings.toPolicy();
            checkArgument(
                    !isForced || (!isPrefix && Objects.equals(policy.readOnly(), false)),
                    "--force requires DB and --read-write");
            if (isPrefix) {
                policies.setPrefixPolicy(name, policy);
            } else {
                // Fails for a misspelled name.
                client.getDatabase(name).getSnapshot();
                if (isForced) {
                    policies.forceSetPolicy(name, policy);
                } else {
                    policies.setPolicy(name, policy);
                }
            }
        }
    }

    @Command(name = "remove", description = "Removes a policy. Those of shorter prefixes then apply.")
    static final class RemoveCommand extends ChangeCommand {
        @Override
        void changePolicy(VarveClient client, ClusterPolicies policies, String name, boolean isPrefix) {
            // Success for a misspelled name would hide that versions continue to expire.
            checkState(
                    policies.listPolicies().stream()
                            .anyMatch(policy -> policy.name().equals(name) && policy.isPrefix() == isPrefix),
                    "%s '%s' has no policy of its own. See 'varve policy list'",
                    isPrefix ? "Prefix" : "Database",
                    name);
            if (isPrefix) {
                policies.removePrefixPolicy(name);
            } else {
                policies.removePolicy(name);
            }
        }
    }

    @Command(name = "positions", description = "Prints the log position of each shard, for --log-positions.")
    static final class PositionsCommand extends ReadCommand {
        @Override
        protected void runRead(VarveClient client) throws IOException {
            printResult(new Fields()
                    .add(
                            "log_positions",
                            Joiner.on(',').join(client.getPolicies().readLogPositions())));
        }
    }

    @Command(name = "list", description = "Lists the policies.")
    static final class ListCommand extends ReadCommand {
        @Override
        protected void runRead(VarveClient client) throws IOException {
            printResult(
                    new Fields().addRows("policies", client.getPolicies().listPolicies(), ListCommand::describePolicy));
        }

        private static Fields describePolicy(PolicyInfo policy) {
            Fields row = new Fields()
                    .add("database", policy.isPrefix() ? null : policy.name())
                    .add("database_prefix", policy.isPrefix() ? policy.name() : null);
            return PolicyOptions.addSettings(row, policy.policy()).add("complete", policy.isComplete());
        }
    }
}
