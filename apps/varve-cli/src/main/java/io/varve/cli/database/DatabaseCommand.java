package io.varve.cli.database;

import picocli.CommandLine.Command;

@Command(
        name = "db",
        description = "Creates, lists, describes and drops databases.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            DatabaseCreateCommand.class,
            DatabaseListCommand.class,
            DatabaseDescribeCommand.class,
            DatabaseDropCommand.class
        })
public final class DatabaseCommand {}
