package io.varve.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(name = "completion", description = "Prints a completion script for bash or zsh: source <(varve completion)")
final class CompletionCommand extends AutoComplete.GenerateCompletion {}
