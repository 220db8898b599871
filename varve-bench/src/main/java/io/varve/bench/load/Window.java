package io.varve.bench.load;

/** A half-open interval of {@link RunClock} time. */
public record Window(long startMicros, long endMicros) {
    public boolean contains(long micros) {
        return micros >= startMicros && micros < endMicros;
    }

    public double getSeconds() {
        return (endMicros - startMicros) / 1e6;
    }
}
