package io.varve.engine.stream;

/** When a segment's write started, when it was confirmed, and when all earlier segments were confirmed too. */
public record SegmentTimes(long startNanos, long confirmedNanos, long durableNanos) {}
