package io.varve.cli.store;

import picocli.CommandLine.Command;

/** The command {@code varve store}. It contacts no node. */
@Command(
        name = "store",
        description = "Tests or repairs an object store, or declares that it has moved or is a copy.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            StoreCheckCommand.class,
            StoreRepairCommand.class,
            StoreIdentityCommand.AdoptCommand.class,
            StoreIdentityCommand.ForkCommand.class
        })
public final class StoreCommand {}
