package io.varve.testkit;

import com.google.common.base.Throwables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What happened in one run: a digest of all events, coverage counters and violations. */
public final class Trace {
    private static final ThreadLocal<@Nullable Trace> CURRENT = new ThreadLocal<>();

    private final LongSupplier clockNanos;
    private final @Nullable Consumer<String> printer;
    private final Map<String, Long> counters = new HashMap<>();
    private final List<String> violations = new ArrayList<>();
    private String currentProcess = "";
    private long digest;
    private boolean failsFast;

    public Trace(LongSupplier clockNanos, @Nullable Consumer<String> printer) {
        this.clockNanos = clockNanos;
        this.printer = printer;
    }

    /** Returns a trace that throws at the first violation, for a test that does not inspect it. */
    public static Trace createFailFast(LongSupplier clockNanos) {
        Trace trace = new Trace(clockNanos, null);
        trace.failsFast = true;
        return trace;
    }

    /** Returns the trace of the task that runs on this thread. */
    public static @Nullable Trace getCurrent() {
        return CURRENT.get();
    }

    /** Runs a task of {@code process}. A real process would only log an exception that escapes it. */
    public void runTask(String process, Runnable task) {
        currentProcess = process;
        CURRENT.set(this);
        try {
            task.run();
        } catch (RuntimeException | StackOverflowError e) {
            addViolation("UNEXPECTED_EXCEPTION", process + " threw " + Throwables.getStackTraceAsString(e));
        } finally {
            CURRENT.set(null);
        }
    }

    public String getCurrentProcess() {
        return currentProcess;
    }

    /** Adds the time and {@code hash} to the digest. {@code description} is evaluated only for printing. */
    public void recordEvent(int hash, Supplier<String> description) {
        long nowNanos = clockNanos.getAsLong();
        digest = (Long.rotateLeft(digest, 23) + nowNanos + hash) * 0x9E3779B97F4A7C15L;
        if (printer != null) {
            printer.accept(String.format(Locale.ROOT, "%11.6f %s", (double) nowNanos / 1e9, description.get()));
        }
    }

    public void addCount(String counter, long count) {
        counters.merge(counter, count, Long::sum);
    }

    public void countEvent(String group, Enum<?> event) {
        addCount(getCounterName(group, event), 1);
    }

    public static String getCounterName(String group, Enum<?> event) {
        return group + "." + event.name().toLowerCase(Locale.ROOT);
    }

    public long getCount(String counter) {
        return counters.getOrDefault(counter, 0L);
    }

    public void addViolation(String kind, String message) {
        String violation = kind + ": " + message;
        if (failsFast) {
            throw new AssertionError(violation);
        }
        violations.add(violation);
        recordEvent(kind.hashCode(), () -> "violation " + violation);
    }

    public List<String> getViolations() {
        return violations;
    }

    public SortedMap<String, Long> getCounters() {
        return new TreeMap<>(counters);
    }

    public long getDigest() {
        return digest;
    }
}
