package io.varve.cli;

import com.google.common.collect.Iterables;
import io.varve.cli.admin.BackupCommand;
import io.varve.cli.admin.FsckCommand;
import io.varve.cli.admin.StatusCommand;
import io.varve.cli.block.BlocksCommand;
import io.varve.cli.block.CatCommand;
import io.varve.cli.block.CommitCommand;
import io.varve.cli.command.Arguments;
import io.varve.cli.command.ErrorReporter;
import io.varve.cli.command.Invocation;
import io.varve.cli.command.Plugins;
import io.varve.cli.command.SignalHook;
import io.varve.cli.database.BranchCommand;
import io.varve.cli.database.DatabaseCommand;
import io.varve.cli.history.DiffCommand;
import io.varve.cli.history.ErasureCommand;
import io.varve.cli.history.ExpireCommand;
import io.varve.cli.history.HistoryCommand;
import io.varve.cli.history.HoldCommand;
import io.varve.cli.history.RestoreCommand;
import io.varve.cli.history.TagCommand;
import io.varve.cli.history.WatchCommand;
import io.varve.cli.offset.OffsetCommand;
import io.varve.cli.outcome.OutcomeCommand;
import io.varve.cli.outcome.RequestIdCommand;
import io.varve.cli.outcome.ResolveCommand;
import io.varve.cli.policy.PolicyCommand;
import io.varve.cli.policy.UsageCommand;
import io.varve.cli.store.StoreCommand;
import io.varve.cli.table.ChangesCommand;
import io.varve.cli.table.CompactCommand;
import io.varve.cli.table.DeleteCommand;
import io.varve.cli.table.ExportCommand;
import io.varve.cli.table.ImportCommand;
import io.varve.cli.table.SqlCommand;
import io.varve.cli.table.TableCommand;
import io.varve.cli.token.TokenCommand;
import io.varve.cli.transaction.TransactionCommand;
import io.varve.node.NodeCommand;
import io.varve.node.options.DurationConverter;
import io.varve.protocol.RequestId;
import io.varve.storage.StoreUris;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.OptionSpec;

/** The entry point of {@code bin/varve}. */
@Command(
        name = "varve",
        description = "A versioned database engine on an object store.",
        mixinStandardHelpOptions = true,
        synopsisSubcommandLabel = "COMMAND",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:Success, including a replayed one",
            "1:Failed with no effect",
            "2:Usage error",
            "3:Version conflict, no effect",
            "4:Uncertain outcome",
            "5:The key or request id was already used for other content",
            "6:Another run superseded this one, which had no effect; run it again"
        })
public final class VarveCommand implements Invocation.Holder {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            StatusCommand.class,
            DatabaseCommand.class,
            TableCommand.class,
            ImportCommand.class,
            ExportCommand.class,
            SqlCommand.class,
            ChangesCommand.class,
            DeleteCommand.class,
            CompactCommand.class,
            CommitCommand.class,
            BlocksCommand.class,
            CatCommand.class,
            HistoryCommand.class,
            BranchCommand.class,
            TagCommand.class,
            HoldCommand.class,
            OffsetCommand.class,
            DiffCommand.class,
            RestoreCommand.class,
            WatchCommand.class,
            ExpireCommand.class,
            ErasureCommand.class,
            PolicyCommand.class,
            UsageCommand.class,
            TransactionCommand.class,
            OutcomeCommand.class,
            ResolveCommand.class,
            RequestIdCommand.class,
            FsckCommand.class,
            BackupCommand.class,
            StoreCommand.class,
            TokenCommand.class,
            NodeCommand.class);

    private final Invocation invocation;

    private VarveCommand(Invocation invocation) {
        this.invocation = invocation;
    }

    public static void main(String[] arguments) {
        // Unlike System.out, this stream reports a closed pipe or a full disk.
        Invocation invocation = new Invocation(new FileOutputStream(FileDescriptor.out), System.err);
        invocation.useProcessAge();
        CompletableFuture<Integer> exitCode = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new SignalHook(invocation, exitCode));
        exitCode.complete(executeCommand(invocation, List.of(arguments)));
        System.exit(exitCode.join());
    }

    /** Runs one command line and returns its exit code. */
    static int executeCommand(Invocation invocation, List<String> arguments) {
        ErrorReporter reporter = new ErrorReporter(invocation);
        try {
            String commandName = Arguments.findCommandName(arguments);
            CompletableFuture<Void> libraries = LibraryLoader.startLoading(commandName);
            CommandLine commandLine = addSubcommands(new CommandLine(new VarveCommand(invocation)), commandName)
                    // A key or a message may start with "@".
                    .setExpandAtFiles(false)
                    .setCaseInsensitiveEnumValuesAllowed(true)
                    .registerConverter(Duration.class, new DurationConverter())
                    .registerConverter(URI.class, Arguments.createConverter(StoreUris::parseUri))
                    .registerConverter(RequestId.class, Arguments.createConverter(RequestId::parse))
                    .setExecutionStrategy(parseResult -> executeParsed(parseResult, libraries))
                    .setOut(new PrintWriter(invocation.getStdout(), true, StandardCharsets.UTF_8))
                    .setErr(invocation.getStderr())
                    .setParameterExceptionHandler((error, unused) -> reporter.reportUsageError(error))
                    .setExecutionExceptionHandler((error, command, parseResult) -> reporter.reportError(error));
            commandLine
                    .getCommandSpec()
                    .version("varve " + VarveCommand.class.getPackage().getImplementationVersion());
            addHelpOptions(commandLine);
            return commandLine.execute(Arguments.normalizeArguments(commandLine, arguments));
        } catch (RuntimeException | Error e) {
            // The JVM would exit with 1, which claims that a mutation had no effect.
            return reporter.reportError(e);
        }
    }

    @Override
    public Invocation getInvocation() {
        return invocation;
    }

    /** Adds only the subcommand {@code name} if there is one, because picocli takes 0.3 s to model all of them. */
    private static CommandLine addSubcommands(CommandLine root, String name) {
        Iterable<Class<?>> subcommands = Iterables.concat(SUBCOMMANDS, Plugins.getSubcommands());
        for (Class<?> subcommand : subcommands) {
            if (subcommand.getAnnotation(Command.class).name().equals(name)) {
                return root.addSubcommand(subcommand);
            }
        }
        subcommands.forEach(root::addSubcommand);
        return root.addSubcommand(CompletionCommand.class).addSubcommand(CommandLine.HelpCommand.class);
    }

    private static int executeParsed(CommandLine.ParseResult parseResult, CompletableFuture<Void> libraries) {
        libraries.join();
        for (CommandLine command : parseResult.asCommandLineList()) {
            Object storeUri = command.getParseResult().<Object>matchedOptionValue("--store", "");
            Plugins.prepareStore(storeUri.toString());
        }
        return new CommandLine.RunLast().execute(parseResult);
    }

    private static void addHelpOptions(CommandLine command) {
        if (command.getCommandSpec().findOption("--help") == null) {
            command.getCommandSpec()
                    .addOption(OptionSpec.builder("-h", "--help")
                            .usageHelp(true)
                            .description("Shows this help.")
                            .build());
        }
        command.getSubcommands().values().forEach(VarveCommand::addHelpOptions);
    }
}
