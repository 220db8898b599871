package io.varve.cli.command;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import picocli.CommandLine.Mixin;

/** The base of commands that read one database, or the branch that {@code --branch} selects. */
public abstract class DatabaseReadCommand extends ReadCommand {
    @Mixin
    private BranchOption branch = new BranchOption();

    protected final Database getDatabase(VarveClient client, String name) {
        return branch.getDatabase(client, name);
    }
}
