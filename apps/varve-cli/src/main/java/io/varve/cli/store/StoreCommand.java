package io.varve.cli.store;

import picocli.CommandLine.Command;

/** The command {@code varve store}. It contacts no node. */
@Command(
        name = "store",
        description = "Tests an object store.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = StoreCheckCommand.class)
public final class StoreCommand {}
