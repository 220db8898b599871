package io.varve.cli.transaction;

import picocli.CommandLine.Command;

@Command(
        name = "transaction",
        description = "Lists, describes and aborts transactions.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {TransactionListCommand.class, TransactionDescribeCommand.class, TransactionAbortCommand.class})
public final class TransactionCommand {}
