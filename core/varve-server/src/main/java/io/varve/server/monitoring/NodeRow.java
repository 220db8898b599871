package io.varve.server.monitoring;

import java.util.List;

/** One node on the status page. {@code absentSeconds} is the time since it was last a member. */
record NodeRow(
        String id,
        String address,
        String httpAddress,
        State state,
        List<String> failedChecks,
        int shardCount,
        long absentSeconds) {
    enum State {
        READY,
        NOT_READY,
        UNRESPONSIVE,
        /** It failed or was stopped, and no node has its address. */
        GONE
    }
}
