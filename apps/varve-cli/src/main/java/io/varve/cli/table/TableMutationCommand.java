package io.varve.cli.table;

import com.google.common.base.Ascii;
import io.varve.cli.command.ClusterOptions;
import io.varve.cli.command.SentMutation;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.client.RequestIdentity;
import io.varve.client.VarveClient;
import io.varve.protocol.RequestId;
import io.varve.table.RewriteResult;
import io.varve.table.WriteOptions;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The base of commands that change tables. They may send several commits, so they take no {@code --request-id}. */
abstract class TableMutationCommand extends Subcommand {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = {"-m", "--message"},
            paramLabel = "TEXT",
            description = "The message that the history shows.")
    private @Nullable String message;

    abstract Fields runMutation(VarveClient client) throws IOException;

    @Override
    protected final void runCommand() throws IOException {
        try (VarveClient client = cluster.openClient()) {
            printResult(runMutation(client));
        }
    }

    /** Returns options that record each commit before it is sent, so that any later failure can print its id. */
    final WriteOptions createWriteOptions(String database, @Nullable String idempotencyKey, String defaultMessage) {
        return new WriteOptions(message == null ? Ascii.truncate(defaultMessage, 500, "...") : message, () -> {
            RequestId requestId = RequestId.generate();
            recordMutation(database, new RequestIdentity(requestId, idempotencyKey));
            return requestId;
        });
    }

    final void recordMutation(String database, RequestIdentity identity) {
        getInvocation().recordMutation(new SentMutation(cluster, database, identity));
    }

    static Fields describeRewrite(RewriteResult result) {
        return new Fields()
                .add("version", result.version())
                .add("removed_blocks", result.removedBlockCount())
                .add("added_blocks", result.addedBlockCount());
    }
}
