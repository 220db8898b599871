package io.varve.cli.token;

import io.varve.cli.output.Fields;
import io.varve.server.security.GrantsFile;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "revoke", description = "Removes a token. A node refuses it as soon as it reloads the file.")
final class TokenRevokeCommand extends GrantsFileCommand {
    @Parameters(paramLabel = "NAME", description = "The token's name.")
    private String name = "";

    @Override
    protected void runCommand() throws IOException {
        GrantsFile.removeGrant(grantsFile, name);
        getInvocation().recordChangedFile(grantsFile);
        printResult(new Fields().add("revoked", name));
    }
}
