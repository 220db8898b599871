package io.varve.simulator;

/** The quantities that determine a request's latency. */
record Workload(Operation operation, long byteCount, int keyCount) {
    static final Workload HEAD = new Workload(Operation.HEAD, 0, 0);
}
