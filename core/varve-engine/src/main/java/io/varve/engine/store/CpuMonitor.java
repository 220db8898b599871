package io.varve.engine.store;

import io.varve.protocol.runtime.Environment;
import java.util.concurrent.TimeUnit;

/**
 * Detects that a process has no spare CPU time. Store requests that would otherwise lower latency then raise it, and cost
 * throughput (journal/overload.md). Thread-safe.
 */
public final class CpuMonitor {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final double SATURATED_UTILIZATION = 0.9;

    /** Suspending those requests lowers the utilization, so one lower sample does not end saturation. */
    private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Environment environment;
    private boolean hasSample;
    private long sampleNanos;
    private long sampleCpuNanos;
    private long remainingHoldNanos;

    CpuMonitor(Environment environment) {
        this.environment = environment;
    }

    public synchronized boolean isSaturated(long nowNanos) {
        if (!hasSample || nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
            long cpuNanos = environment.getCpuNanosPerProcessor();
            long elapsedNanos = hasSample ? nowNanos - sampleNanos : Long.MAX_VALUE;
            remainingHoldNanos = cpuNanos - sampleCpuNanos > SATURATED_UTILIZATION * elapsedNanos
                    ? HOLD_NANOS
                    : Math.max(0, remainingHoldNanos - elapsedNanos);
            hasSample = true;
            sampleNanos = nowNanos;
            sampleCpuNanos = cpuNanos;
        }
        return remainingHoldNanos > 0;
    }
}
