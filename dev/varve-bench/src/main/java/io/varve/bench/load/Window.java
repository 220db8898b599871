package io.varve.bench.load;

/** A half-open interval of {@link RunClock} time. */
public record Window(long startMicros, long endMicros) {
    public boolean contains(long micros) {
        return micros >= startMicros && micros < endMicros;
    }

    /** Returns the part from {@code startSecond} to {@code endSecond}, both counted from this window's start. */
    public Window sliceSeconds(int startSecond, int endSecond) {
        return new Window(startMicros + startSecond * 1_000_000L, startMicros + endSecond * 1_000_000L);
    }

    public double getSeconds() {
        return (endMicros - startMicros) / 1e6;
    }
}
