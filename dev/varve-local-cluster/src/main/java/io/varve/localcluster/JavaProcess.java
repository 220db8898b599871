package io.varve.localcluster;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A child JVM that a {@link JavaCommand} started. */
public final class JavaProcess implements AutoCloseable {
    private static final int LOG_TAIL_BYTES = 4096;

    private final Process process;
    private final Path logFile;
    private final long logStartOffset;
    private volatile Duration lastCpuTime = Duration.ZERO;
    private volatile boolean isPaused;

    /** The bytes of {@code logFile} before {@code logStartOffset} belong to earlier processes. */
    JavaProcess(Process process, Path logFile, long logStartOffset) {
        this.process = process;
        this.logFile = logFile;
        this.logStartOffset = logStartOffset;
    }

    /**
     * Starts a watchdog that kills the child when its pipe from this process closes. Unlike a shutdown hook or a thread
     * in the child, it works if the parent gets SIGKILL while the child is paused.
     */
    void killOnParentExit() throws IOException {
        try {
            Process watchdog = startShell("trap '' HUP INT TERM; read -r line; kill -s KILL " + getPid());
            process.onExit().thenRun(watchdog::destroyForcibly);
        } catch (IOException e) {
            kill();
            throw e;
        }
    }

    public long getPid() {
        return process.pid();
    }

    public boolean isAlive() {
        return process.isAlive();
    }

    public boolean isPaused() {
        return isPaused;
    }

    /** Returns user plus system time. After the exit, returns the value at the last call or signal. */
    public Duration getCpuTime() {
        sampleCpuTime();
        return lastCpuTime;
    }

    /** Sends SIGKILL and waits for the exit. Output that the child already wrote stays readable. */
    public void kill() {
        sampleCpuTime();
        process.toHandle().destroyForcibly();
        process.onExit().join();
        // A killed JVM cannot delete the socket that it creates when jcmd attaches.
        new File("/tmp", ".java_pid" + getPid()).delete();
    }

    /** Sends SIGTERM and returns without waiting for the exit. */
    public void terminate() {
        sampleCpuTime();
        process.toHandle().destroy();
    }

    /** Sends SIGSTOP. */
    public void pause() {
        sendSignal("STOP");
        isPaused = true;
    }

    /** Sends SIGCONT. */
    public void resume() {
        sendSignal("CONT");
        isPaused = false;
    }

    /** Returns the exit code, or throws {@link IllegalStateException} after {@code timeout}. */
    public int waitForExit(Duration timeout) {
        process.onExit()
                .completeOnTimeout(process, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .join();
        checkState(!isAlive(), "Process %s did not exit within %s ms; see %s", getPid(), timeout.toMillis(), logFile);
        return process.exitValue();
    }

    /** Throws {@link IllegalStateException}, with the end of the log, if the process has exited. */
    public void checkAlive() {
        if (!isAlive()) {
            throw new IllegalStateException("Process %d exited with code %d. End of %s:%n%s"
                    .formatted(getPid(), process.exitValue(), logFile, readLogTail()));
        }
    }

    /** Blocks for the next line of a piped child's stdout. Returns null at the end of the stream. */
    public @Nullable String readLine() {
        try {
            return process.inputReader(UTF_8).readLine();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the stdout of process " + getPid(), e);
        }
    }

    /** Writes a line to a piped child's stdin. */
    public void writeLine(String line) {
        try {
            BufferedWriter writer = process.outputWriter(UTF_8);
            writer.write(line + "\n");
            writer.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write to the stdin of process " + getPid() + "; see " + logFile, e);
        }
    }

    public String readLogTail() {
        try (InputStream input = Files.newInputStream(logFile)) {
            input.skipNBytes(Math.max(logStartOffset, Files.size(logFile) - LOG_TAIL_BYTES));
            return new String(input.readNBytes(LOG_TAIL_BYTES), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + logFile, e);
        }
    }

    @Override
    public void close() {
        kill();
    }

    private void sampleCpuTime() {
        process.info().totalCpuDuration().ifPresent(cpuTime -> lastCpuTime = cpuTime);
    }

    private void sendSignal(String signalName) {
        checkAlive();
        try {
            int exitCode = startShell("kill -s " + signalName + " " + getPid())
                    .onExit()
                    .join()
                    .exitValue();
            checkState(exitCode == 0, "kill -s %s %s exited with code %s", signalName, getPid(), exitCode);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot send SIG" + signalName + " to process " + getPid(), e);
        }
    }

    private static Process startShell(String script) throws IOException {
        return new ProcessBuilder("sh", "-c", script)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
    }
}
