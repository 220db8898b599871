package io.varve.cli.command;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;

/** The stdout of {@code --from-command}. It reaches its end only if the command exits with 0, and fails otherwise. */
public final class ProducerOutput extends InputStream {
    public static final String OPTION = "--from-command";

    private static final int SIGNAL_EXIT_CODE_BASE = 128;

    /**
     * Runs its first argument.
     *
     * <ul>
     *   <li>Without errexit and pipefail, a failure in {@code dump | filter} or in {@code dump; dump} could exit with 0.
     *   <li>A stdin that cannot be read fails a filter, which would pass on an incomplete pipe, or an empty input.
     *   <li>The JDK closes stdout when bash exits, although a child such as {@code >(gunzip)} may still write. cat waits for all.
     *   <li>bash discards the exit code of such a substitution, but runs the ERR trap in it. That trap misses {@code exit}, and
     *       the left side of {@code &&} or {@code ||}, so the inherited DEBUG trap gives each subshell an EXIT trap too.
     * </ul>
     */
    private static final String SCRIPT = """
            set -o errexit -o pipefail -o errtrace -o functrace
            shopt -s inherit_errexit 2>/dev/null || true
            exec 0>/dev/null
            varve_exit_code=0
            trap 'varve_exit_code=1' USR1
            varve_fail() { kill -s USR1 $$ 2>/dev/null; }
            {
                trap 'case $- in *e*) varve_fail ;; esac' ERR
                varve_depth=$BASH_SUBSHELL
                trap '((BASH_SUBSHELL == varve_depth)) || { varve_depth=$BASH_SUBSHELL; trap "((\\$? == 0)) || varve_fail" EXIT; }' DEBUG
                eval "shift; $1"
            } | command -p cat
            exit "$varve_exit_code"
            """;

    private final Process process;

    /** Starts {@code command}. */
    public ProducerOutput(String command) throws IOException {
        process = new ProcessBuilder("bash", "-c", SCRIPT, "bash", command)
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
                String cause = process.exitValue() > SIGNAL_EXIT_CODE_BASE ? ", as if interrupted by a signal" : "";
                throw new IllegalStateException(OPTION + " exited with " + process.exitValue() + cause
                        + ", so this run commits none of its output");
            }
            return readResult;
        } catch (InterruptedException e) {
            throw new InterruptedIOException(Invocation.SIGNAL_MESSAGE);
        }
    }
}
