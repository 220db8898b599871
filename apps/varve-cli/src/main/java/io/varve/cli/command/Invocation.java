package io.varve.cli.command;

import com.google.common.base.Stopwatch;
import com.google.common.io.CountingOutputStream;
import io.varve.cli.output.OutputFormat;
import io.varve.cli.output.TerminalText;
import io.varve.protocol.BranchNames;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The streams of one run of a command, and the state that decides how a failure or a signal ends it. */
public final class Invocation {
    /** The root command, from which subcommands get their invocation. */
    public interface Holder {
        Invocation getInvocation();
    }

    static final String SIGNAL_MESSAGE = "The command was interrupted by a signal";

    private final CountingOutputStream stdout;
    private final PrintWriter stderr;
    private Supplier<Duration> age = Stopwatch.createStarted()::elapsed;
    private OutputFormat format = OutputFormat.TABLE;
    private boolean isInterruptible;
    private boolean hasSignal;
    private volatile @Nullable SentMutation sentMutation;
    private volatile @Nullable SentMutation earlierMutation;
    private volatile @Nullable Path changedFile;
    private volatile boolean hasEffect;
    private volatile boolean hasPendingChange;

    public Invocation(OutputStream stdout, OutputStream stderr) {
        this.stdout = new CountingOutputStream(stdout);
        this.stderr = new PrintWriter(stderr, true, StandardCharsets.UTF_8);
    }

    /** Declares that the command began with its process. */
    public void useProcessAge() {
        age = () -> Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime());
    }

    Duration getAge() {
        return age.get();
    }

    /** Prints progress or a diagnostic to stderr. */
    public void printMessage(String message) {
        stderr.println(TerminalText.escapeLines(BranchNames.describeNames(message)));
    }

    /** From now on, SIGINT and SIGTERM interrupt the command, which then cleans up and selects the exit code. */
    public synchronized void enableInterrupts() {
        if (hasSignal) {
            throw new CancellationException(SIGNAL_MESSAGE);
        }
        isInterruptible = true;
    }

    /** Returns whether the command takes interrupts. It starts no attempt afterwards, so proof of no effect stays valid. */
    synchronized boolean recordSignal() {
        hasSignal = true;
        SentMutation current = sentMutation;
        if (current != null) {
            current.job().abortAttempts(SIGNAL_MESSAGE);
        }
        return isInterruptible;
    }

    /** Must precede the first send. Any later failure without proof of no effect is an uncertain outcome (P3). */
    public synchronized void recordMutation(SentMutation mutation) {
        earlierMutation = findEffectiveMutation();
        sentMutation = mutation;
        enableInterrupts();
    }

    /** Runs a {@code change} that is not a job, and whose exception states its outcome. Until it ends, that is uncertain. */
    public void runChange(Runnable change) {
        hasPendingChange = true;
        try {
            enableInterrupts();
            change.run();
            recordEffect();
        } finally {
            hasPendingChange = false;
        }
    }

    /** Like {@link CompletableFuture#join} for {@code change}. It continues after a signal, so its outcome is then uncertain. */
    public <T> T awaitChange(Supplier<CompletableFuture<T>> change, BooleanSupplier mayHaveEffect) {
        hasPendingChange = true;
        enableInterrupts();
        CompletableFuture<T> result = CompletableFuture.completedFuture(change)
                .thenCompose(Supplier::get)
                .whenComplete((value, error) -> {
                    if (mayHaveEffect.getAsBoolean()) {
                        recordEffect();
                    }
                    hasPendingChange = false;
                });
        try {
            return result.get();
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        } catch (InterruptedException e) {
            recordEffect();
            throw new CancellationException(
                    SIGNAL_MESSAGE + ", and may have changed its destination; run it again to resume");
        }
    }

    /** Records that the last mutation failed because of its arguments, which says nothing about its job. */
    public void discardMutation() {
        sentMutation = null;
    }

    /** Returns the command's last mutation that took effect or may have, or null with proof that there is none. */
    @Nullable
    SentMutation findEffectiveMutation() {
        SentMutation latest = sentMutation;
        return latest != null && latest.job().mayHaveEffect() ? latest : earlierMutation;
    }

    /** Records a change of the cluster that was not a job, so that a later failure does not claim no effect. */
    public void recordEffect() {
        hasEffect = true;
    }

    /** Records that the command has changed {@code file}, so that a later failure does not claim no effect. */
    public void recordChangedFile(Path file) {
        changedFile = file;
    }

    @Nullable
    Path getChangedFile() {
        return changedFile;
    }

    /** Returns the exit code of a failure that has no classification. */
    int getFailureExitCode() {
        return findEffectiveMutation() == null && !hasEffectBesidesLastMutation()
                ? ExitCodes.FAILED
                : ExitCodes.UNCERTAIN_OUTCOME;
    }

    /** Returns whether the command may have changed anything, apart from the job of its last mutation. */
    boolean hasEffectBesidesLastMutation() {
        return hasPendingChange || earlierMutation != null || changedFile != null || hasEffect;
    }

    public OutputFormat getFormat() {
        return format;
    }

    void setFormat(OutputFormat format) {
        this.format = format;
    }

    public OutputStream getStdout() {
        return stdout;
    }

    boolean hasOutput() {
        return stdout.getCount() > 0;
    }

    public PrintWriter getStderr() {
        return stderr;
    }
}
