package io.varve.bench;

import io.varve.localcluster.ServerProcess;

/** A way to stop a node. SIGSTOP is first because a resumed node, unlike a restarted one, needs no time to warm up. */
enum Signal implements Outage {
    SIGSTOP,
    SIGTERM,
    SIGKILL;

    @Override
    public void stopNode(ServerProcess node, Runnable waitForOutageEnd) {
        switch (this) {
            case SIGSTOP -> node.getProcess().pause();
            case SIGTERM -> node.getProcess().terminate();
            case SIGKILL -> node.getProcess().kill();
        }
        waitForOutageEnd.run();
        if (this == SIGSTOP) {
            node.getProcess().resume();
        } else {
            node.restart();
        }
    }
}
