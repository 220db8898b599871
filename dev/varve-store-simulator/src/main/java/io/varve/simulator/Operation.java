package io.varve.simulator;

/** The object operations that are delayed, counted and subject to faults. */
public enum Operation {
    PUT(5),
    GET(0.40),
    HEAD(0.40),
    LIST(5),
    /** DeleteObject and DeleteObjects. */
    DELETE(0);

    private final double usdPerMillionRequests;

    Operation(double usdPerMillionRequests) {
        this.usdPerMillionRequests = usdPerMillionRequests;
    }

    boolean isWrite() {
        return this == PUT || this == DELETE;
    }

    public double getUsdPerMillionRequests() {
        return usdPerMillionRequests;
    }
}
