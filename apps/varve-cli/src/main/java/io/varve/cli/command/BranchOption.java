package io.varve.cli.command;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects a branch. */
public final class BranchOption {
    @Option(names = "--branch", paramLabel = "NAME", description = "Uses this branch of the database.")
    private @Nullable String branch;

    public Database getDatabase(VarveClient client, String name) {
        Database database = client.getDatabase(name);
        return branch == null ? database : database.getBranch(branch);
    }
}
