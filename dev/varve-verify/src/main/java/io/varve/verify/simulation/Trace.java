package io.varve.verify.simulation;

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
final class Trace {
    private final LongSupplier clockNanos;
    private final @Nullable Consumer<String> printer;
    private final Map<String, Long> counters = new HashMap<>();
    private final List<String> violations = new ArrayList<>();
    private String currentProcess = "";
    private long digest;

    Trace(LongSupplier clockNanos, @Nullable Consumer<String> printer) {
        this.clockNanos = clockNanos;
        this.printer = printer;
    }

    /** Runs a task of {@code process}. A real process would only log an exception that escapes it. */
    void runTask(String process, Runnable task) {
        currentProcess = process;
        LogInterceptor.setTrace(this);
        try {
            task.run();
        } catch (RuntimeException | StackOverflowError e) {
            addViolation("UNEXPECTED_EXCEPTION", process + " threw " + Throwables.getStackTraceAsString(e));
        } finally {
            LogInterceptor.setTrace(null);
        }
    }

    String getCurrentProcess() {
        return currentProcess;
    }

    /** Adds the time and {@code hash} to the digest. {@code description} is evaluated only for printing. */
    void recordEvent(int hash, Supplier<String> description) {
        long nowNanos = clockNanos.getAsLong();
        digest = (Long.rotateLeft(digest, 23) + nowNanos + hash) * 0x9E3779B97F4A7C15L;
        if (printer != null) {
            printer.accept(String.format(Locale.ROOT, "%11.6f %s", (double) nowNanos / 1e9, description.get()));
        }
    }

    void addCount(String counter, long count) {
        counters.merge(counter, count, Long::sum);
    }

    void countEvent(String group, Enum<?> event) {
        addCount(getCounterName(group, event), 1);
    }

    static String getCounterName(String group, Enum<?> event) {
        return group + "." + event.name().toLowerCase(Locale.ROOT);
    }

    long getCount(String counter) {
        return counters.getOrDefault(counter, 0L);
    }

    void addViolation(String kind, String message) {
        String violation = kind + ": " + message;
        violations.add(violation);
        recordEvent(kind.hashCode(), () -> "violation " + violation);
    }

    List<String> getViolations() {
        return violations;
    }

    SortedMap<String, Long> getCounters() {
        return new TreeMap<>(counters);
    }

    long getDigest() {
        return digest;
    }
}
