package io.varve.cli.table;

import picocli.CommandLine.Command;

@Command(
        name = "table",
        description = "Lists, describes, creates, extends and drops tables.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            TableListCommand.class,
            TableDescribeCommand.class,
            TableCreateCommand.class,
            TableAddColumnCommand.class,
            TableDropCommand.class
        })
public final class TableCommand {}
