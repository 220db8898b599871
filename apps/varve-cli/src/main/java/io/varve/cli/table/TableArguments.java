package io.varve.cli.table;

import picocli.CommandLine.Parameters;

/** The first two arguments of a command on one table. */
final class TableArguments {
    @Parameters(index = "0", paramLabel = "DB", description = "The database.")
    String database = "";

    @Parameters(index = "1", paramLabel = "TABLE", description = "The table.")
    String table = "";
}
