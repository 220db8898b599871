package io.varve.cli.command;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import picocli.CommandLine.Mixin;

/** The base of commands that change a database, or the branch that {@code --branch} selects. */
public abstract class MutationCommand extends JobCommand {
    @Mixin
    private BranchOption branch = new BranchOption();

    @Override
    protected final Database getDatabase(VarveClient client) {
        return branch.getDatabase(client, getDatabaseName());
    }
}
