package io.varve.cli.command;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Shows on stderr how many bytes are processed: redrawn on a terminal, and otherwise as an occasional line. */
public final class ProgressBar implements AutoCloseable {
    public static final long UNKNOWN_TOTAL = -1;
    private static final int WIDTH = 30;

    private final PrintWriter stderr;
    private final String label;
    private long totalBytes;
    private final boolean isTerminal = isTerminal();
    private final long intervalNanos = TimeUnit.MILLISECONDS.toNanos(isTerminal ? 100 : 5000);
    private final long startNanos = System.nanoTime();
    private long lastDrawNanos = startNanos;
    private long byteCount;

    public ProgressBar(Invocation invocation, String label, long totalBytes) {
        this.stderr = invocation.getStderr();
        this.label = label;
        this.totalBytes = totalBytes;
    }

    public synchronized void setProgress(long completedBytes, long newTotalBytes) {
        totalBytes = newTotalBytes;
        addBytes(completedBytes - byteCount);
    }

    public void addBytes(long addedBytes) {
        byteCount += addedBytes;
        if (System.nanoTime() - lastDrawNanos >= intervalNanos) {
            drawLine(isTerminal ? "\r" : System.lineSeparator());
        }
    }

    @Override
    public void close() {
        if (byteCount > 0 || totalBytes != UNKNOWN_TOTAL) {
            drawLine(System.lineSeparator());
        }
    }

    private void drawLine(String terminator) {
        lastDrawNanos = System.nanoTime();
        String bar = "";
        if (totalBytes > 0) {
            int percentage = (int) Math.min(100, 100 * byteCount / totalBytes);
            int filledWidth = percentage * WIDTH / 100;
            bar = " [%s%s] %3d%%".formatted("#".repeat(filledWidth), " ".repeat(WIDTH - filledWidth), percentage);
        }
        double seconds = (lastDrawNanos - startNanos) / 1e9;
        stderr.printf(
                Locale.ROOT,
                "%s%s %8.1f MB %7.1f MB/s%s",
                label,
                bar,
                byteCount / 1e6,
                byteCount / 1e6 / seconds,
                terminator);
    }

    // Java 22 to 24 have a console without a terminal too, which costs only more frequent output.
    @SuppressWarnings("SystemConsoleNull")
    private static boolean isTerminal() {
        return System.console() != null;
    }
}
