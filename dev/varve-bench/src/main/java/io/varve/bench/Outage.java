package io.varve.bench;

import io.varve.localcluster.ServerProcess;

/** A way to make a node unavailable for a time. */
interface Outage {
    String name();

    /** Makes {@code node} unavailable, runs {@code waitForOutageEnd}, and then brings the node back. */
    void stopNode(ServerProcess node, Runnable waitForOutageEnd);
}
