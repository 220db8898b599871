package io.varve.cli.token;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.output.OutputFormat;
import io.varve.protocol.security.Token;
import io.varve.server.security.Grant;
import io.varve.server.security.GrantsFile;
import io.varve.server.security.Permission;
import io.varve.server.security.SecretFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "create",
        description = "Generates a token, stores its hash and prints the token, which cannot be shown again.")
final class TokenCreateCommand extends GrantsFileCommand {
    @Parameters(paramLabel = "NAME", description = "Identifies the token in listings and error messages.")
    private String name = "";

    @Option(
            names = "--permission",
            required = true,
            paramLabel = "PERMISSION",
            description = "read, write, admin or node.")
    private String permissionName = "";

    @Option(names = "--database", paramLabel = "DB", description = "Covers this database. Repeatable.")
    private List<String> databases = new ArrayList<>();

    @Option(
            names = "--database-prefix",
            paramLabel = "PREFIX",
            description = "Covers each database whose name starts with PREFIX. Repeatable.")
    private List<String> databasePrefixes = new ArrayList<>();

    @Option(names = "--all-databases", description = "Covers every database, as a node token always does.")
    private boolean coversAllDatabases;

    // Saves a node the decompression of each raw block, which can cost more than the rest of a commit. It is off
    // because a faulty
    // caller could then store a block that cannot be read. Grant it to your own workers (journal/trusted-blocks.md).
    @Option(
            names = "--trust-blocks",
            description = "Nodes check the checksum of this token's raw blocks, and decompress only a sample of them.")
    private boolean trustsBlocks;

    @Option(
            names = "--secret-file",
            paramLabel = "FILE",
            description = "Writes the token to this new file, with mode 600, instead of printing it.")
    private @Nullable Path secretFile;

    @Override
    protected void runCommand() throws IOException {
        Grant grant = createGrant().withTrustedBlocks(trustsBlocks);
        Token token = Token.generate();
        if (secretFile != null) {
            SecretFiles.writeSecret(secretFile, token.getSecret());
            try {
                GrantsFile.addGrant(grantsFile, token, grant);
            } catch (IOException | RuntimeException e) {
                Files.delete(secretFile);
                throw e;
            }
            getInvocation().recordChangedFile(grantsFile);
            printResult(describeGrant(grant).add("secret_file", secretFile));
            return;
        }
        GrantsFile.addGrant(grantsFile, token, grant);
        getInvocation().recordChangedFile(grantsFile);
        if (getInvocation().getFormat() == OutputFormat.JSON) {
            printResult(describeGrant(grant).add("token", token.getSecret()));
        } else {
            getInvocation().getStdout().write((token.getSecret() + "\n").getBytes(StandardCharsets.UTF_8));
        }
    }

    private Grant createGrant() {
        Permission permission = Permission.parseName(permissionName);
        // An unset shell variable must not widen a token to every database.
        checkArgument(!databasePrefixes.contains(""), "--database-prefix is empty; use --all-databases");
        if (databases.isEmpty() && databasePrefixes.isEmpty()) {
            checkArgument(
                    coversAllDatabases || permission == Permission.NODE,
                    "Expected --database, --database-prefix or --all-databases");
            return Grant.forAllDatabases(name, permission);
        }
        checkArgument(!coversAllDatabases, "--all-databases excludes --database and --database-prefix");
        return new Grant(name, permission, databases, databasePrefixes);
    }
}
