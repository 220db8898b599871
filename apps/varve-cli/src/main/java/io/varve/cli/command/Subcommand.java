package io.varve.cli.command;

import io.varve.cli.output.Fields;
import io.varve.cli.output.OutputFormat;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The base of commands that print a result. */
@Command(sortOptions = false, sortSynopsis = false)
public abstract class Subcommand implements Callable<Integer> {
    @Spec
    private @Nullable CommandSpec spec;

    @Option(names = "--output", paramLabel = "FORMAT", description = "table or json. Default: table.")
    private OutputFormat format = OutputFormat.TABLE;

    private int exitCode = ExitCodes.SUCCESS;

    @Override
    public final Integer call() throws IOException {
        getInvocation().setFormat(format);
        runCommand();
        return exitCode;
    }

    /** For a command whose printed result itself describes a failure. */
    protected final void setExitCode(int value) {
        exitCode = value;
    }

    /** Reports a failure by throwing. Before a send, {@link IllegalArgumentException} means a usage error. */
    protected abstract void runCommand() throws IOException;

    protected final Invocation getInvocation() {
        return ((Invocation.Holder) Objects.requireNonNull(spec).root().userObject()).getInvocation();
    }

    protected final void printResult(Fields result) throws IOException {
        format.writeResult(result, getInvocation().getStdout());
    }
}
