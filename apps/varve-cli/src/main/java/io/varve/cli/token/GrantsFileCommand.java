package io.varve.cli.token;

import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.server.security.Grant;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The base of the token commands. */
abstract class GrantsFileCommand extends Subcommand {
    @Option(
            names = "--grants-file",
            required = true,
            paramLabel = "FILE",
            description = "The file of token hashes and rights, which nodes reload.")
    Path grantsFile = Path.of("");

    static Fields describeGrant(Grant grant) {
        return new Fields()
                .add("name", grant.name())
                .add("permission", grant.permission())
                .add("all_databases", grant.coversAllDatabases())
                .add("databases", grant.databases())
                .add("database_prefixes", grant.databasePrefixes())
                .add("trust_blocks", grant.trustsBlocks());
    }
}
