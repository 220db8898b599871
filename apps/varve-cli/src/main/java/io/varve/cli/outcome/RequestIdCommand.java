package io.varve.cli.outcome;

import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.cli.output.OutputFormat;
import io.varve.protocol.RequestId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.Command;

@Command(name = "request-id", description = "Prints a new request id, to save before a commit.")
public final class RequestIdCommand extends Subcommand {
    @Override
    protected void runCommand() throws IOException {
        RequestId requestId = RequestId.generate();
        if (getInvocation().getFormat() == OutputFormat.JSON) {
            printResult(new Fields().add("request_id", requestId));
        } else {
            getInvocation().getStdout().write((requestId + "\n").getBytes(StandardCharsets.UTF_8));
        }
    }
}
