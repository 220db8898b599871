package io.varve.bench.summary;

import static java.util.Objects.requireNonNull;

import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.report.Report;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;
import org.HdrHistogram.HistogramLogWriter;

/** A mergeable histogram of latencies, exact to three digits. */
public final class Latencies {
    /** One hour stands for infinity, which neither a histogram nor a JSON number can hold. */
    public static final long INFINITE_MICROS = 3_600_000_000L;

    private final Histogram micros = new Histogram(3);

    /** Records the time from the schedule to the success. A conflict is left out; any other result is infinite. */
    public void recordOperation(LoggedOperation operation) {
        if (operation.getResult() == Result.SUCCEEDED) {
            recordMicros(operation.getCompletionMicros() - operation.getScheduledMicros());
        } else if (operation.getResult() != Result.CONFLICT) {
            recordMicros(INFINITE_MICROS);
        }
    }

    public void recordMicros(long value) {
        micros.recordValue(value);
    }

    public long getCount() {
        return micros.getTotalCount();
    }

    /** Returns NaN if the histogram is empty. */
    public double getMillis(double percentile) {
        return getCount() == 0 ? Double.NaN : Math.min(INFINITE_MICROS, micros.getValueAtPercentile(percentile)) / 1e3;
    }

    public Report toReport(String name) {
        return new Report()
                .put(name + "_p50_ms", getMillis(50))
                .put(name + "_p99_ms", getMillis(99))
                .put(name + "_p999_ms", getMillis(99.9));
    }

    /** Writes an HdrHistogram log with one interval, in microseconds. */
    public void writeFile(Path file) throws IOException {
        try (PrintStream output = new PrintStream(Files.newOutputStream(file), false, StandardCharsets.UTF_8)) {
            new HistogramLogWriter(output).outputIntervalHistogram(0, 0, micros);
            if (output.checkError()) {
                throw new IOException("Cannot write the histogram " + file);
            }
        }
    }

    public void mergeFile(Path file) throws IOException {
        try (HistogramLogReader reader = new HistogramLogReader(file.toFile())) {
            micros.add((Histogram) requireNonNull(reader.nextIntervalHistogram()));
        } catch (RuntimeException e) {
            throw new IllegalArgumentException(file + " is not a histogram that --histogram wrote", e);
        }
    }
}
