package io.varve.cli.token;

import io.varve.cli.output.Fields;
import io.varve.server.security.GrantsFile;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "list", description = "Lists the names and rights of the tokens.")
final class TokenListCommand extends GrantsFileCommand {
    @Override
    protected void runCommand() throws IOException {
        printResult(new Fields()
                .addRows("tokens", GrantsFile.readGrants(grantsFile).values(), GrantsFileCommand::describeGrant));
    }
}
