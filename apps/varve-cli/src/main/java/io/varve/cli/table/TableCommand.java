package io.varve.cli.table;

import picocli.CommandLine.Command;

@Command(
        name = "table",
        description = "Lists, describes, creates, alters and drops tables.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            TableListCommand.class,
            TableDescribeCommand.class,
            TableCreateCommand.class,
            TableAddColumnCommand.class,
            TableRenameColumnCommand.class,
            TableWidenColumnCommand.class,
            TableDropColumnCommand.class,
            TableSetSortKeyCommand.class,
            TableDropCommand.class
        })
public final class TableCommand {}
