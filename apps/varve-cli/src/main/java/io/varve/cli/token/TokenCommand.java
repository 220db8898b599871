package io.varve.cli.token;

import picocli.CommandLine.Command;

/** The command {@code varve token}. It edits a file and contacts no node. */
@Command(
        name = "token",
        description = "Creates, lists and revokes the tokens in a grants file.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {TokenCreateCommand.class, TokenListCommand.class, TokenRevokeCommand.class})
public final class TokenCommand {}
