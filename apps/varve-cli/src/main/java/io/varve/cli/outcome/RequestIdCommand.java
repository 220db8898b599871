package io.varve.cli.outcome;

import io.varve.cli.command.ClusterOptions;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.cli.output.OutputFormat;
import io.varve.protocol.RequestId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "request-id",
        description =
                "Prints a new request id, to save before a commit. It names the cluster if the options do, and contacts no node.")
public final class RequestIdCommand extends Subcommand {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    protected void runCommand() throws IOException {
        RequestId requestId =
                RequestId.generate().withClusterId(cluster.getConnectionString().clusterId());
        if (getInvocation().getFormat() == OutputFormat.JSON) {
            printResult(new Fields().add("request_id", requestId));
        } else {
            getInvocation().getStdout().write((requestId + "\n").getBytes(StandardCharsets.UTF_8));
        }
    }
}
