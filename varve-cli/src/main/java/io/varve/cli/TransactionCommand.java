package io.varve.cli;

import picocli.CommandLine.Command;

@Command(
        name = "transaction",
        description = "Lists, describes and aborts transactions.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {TransactionListCommand.class, TransactionDescribeCommand.class, TransactionAbortCommand.class})
final class TransactionCommand {}
