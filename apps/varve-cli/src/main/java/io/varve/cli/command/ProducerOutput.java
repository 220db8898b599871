package io.varve.cli.command;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;

/** The stdout of {@code --from-command}. It reaches its end only if the command exits with 0, and fails otherwise. */
public final class ProducerOutput extends InputStream {
    public static final String OPTION = "--from-command";

    private final Process process;

    /** Starts {@code command}. */
    public ProducerOutput(String command) throws IOException {
        // Without these options, a failure in "dump | filter" or in "dump; dump" could exit with 0.
        // A stdin that cannot be read fails a filter, which would pass on an incomplete pipe, or an empty input.
        process = new ProcessBuilder("bash", "-o", "errexit", "-o", "pipefail", "-c", "exec 0>/dev/null; " + command)
                .redirectError(Redirect.INHERIT)
                .start();
    }

    @Override
    public int read() throws IOException {
        return checkEnd(process.getInputStream().read());
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        return checkEnd(process.getInputStream().read(buffer, offset, length));
    }

    /** Ends the command if it still runs. */
    @Override
    public void close() {
        List<ProcessHandle> descendants = process.descendants().toList();
        process.toHandle().destroy();
        descendants.forEach(ProcessHandle::destroy);
    }

    private int checkEnd(int readResult) throws IOException {
        try {
            if (readResult < 0 && process.waitFor() != 0) {
                throw new IllegalStateException(
                        OPTION + " exited with " + process.exitValue() + ", so this run commits none of its output");
            }
            return readResult;
        } catch (InterruptedException e) {
            throw new InterruptedIOException(Invocation.SIGNAL_MESSAGE);
        }
    }
}
