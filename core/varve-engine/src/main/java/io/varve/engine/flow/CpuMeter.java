package io.varve.engine.flow;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Sums the time of each owner's turns until it is reported. Without a listener it records nothing. Thread-safe. */
public final class CpuMeter {
    private final Map<String, Long> nanosByOwner = new ConcurrentHashMap<>();
    private final AtomicBoolean hasNotified = new AtomicBoolean();
    private volatile @Nullable Runnable listener;

    /** {@code newListener} runs at the first record after each {@link #takeTimes}. */
    public void setListener(Runnable newListener) {
        listener = newListener;
    }

    public void recordTime(String owner, long nanos) {
        Runnable current = listener;
        if (current != null && nanos > 0) {
            nanosByOwner.merge(owner, nanos, Long::sum);
            if (!hasNotified.get() && hasNotified.compareAndSet(false, true)) {
                current.run();
            }
        }
    }

    /** Returns and forgets the nanoseconds of each owner. */
    public Map<String, Long> takeTimes() {
        hasNotified.set(false);
        Map<String, Long> times = new TreeMap<>();
        for (String owner : List.copyOf(nanosByOwner.keySet())) {
            Long nanos = nanosByOwner.remove(owner);
            if (nanos != null) {
                times.put(owner, nanos);
            }
        }
        return times;
    }
}
