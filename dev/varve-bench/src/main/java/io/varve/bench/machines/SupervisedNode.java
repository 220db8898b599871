package io.varve.bench.machines;

import io.varve.localcluster.JavaCommand;
import io.varve.localcluster.JavaProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A host's node, which is started again after any exit once {@link #enableRestarts} was called. Thread-safe. */
final class SupervisedNode implements AutoCloseable {
    private static final long POLL_MILLIS = 200;

    /** As on a preemptible machine, SIGKILL follows a SIGTERM after this time. */
    private static final long TERMINATION_GRACE_SECONDS = 30;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final JavaCommand command;
    private final List<Integer> unexpectedExitCodes = new ArrayList<>();
    private JavaProcess process;
    private Duration earlierCpuTime = Duration.ZERO;
    private boolean isPreempted;

    SupervisedNode(JavaCommand command) {
        this.command = command;
        process = command.start();
    }

    void enableRestarts() {
        timer.scheduleWithFixedDelay(this::restartIfExited, POLL_MILLIS, POLL_MILLIS, TimeUnit.MILLISECONDS);
    }

    synchronized void checkAlive() {
        process.checkAlive();
    }

    synchronized long getPid() {
        return process.getPid();
    }

    synchronized Duration getCpuTime() {
        return earlierCpuTime.plus(process.getCpuTime());
    }

    /** Returns the exit codes of the processes that {@link #preemptNode} did not stop. */
    synchronized List<Integer> getUnexpectedExitCodes() {
        return List.copyOf(unexpectedExitCodes);
    }

    synchronized void preemptNode(Preemption.Signal signal) {
        if (timer.isShutdown()) {
            return;
        }
        isPreempted = true;
        if (signal == Preemption.Signal.KILL) {
            process.kill();
        } else {
            process.terminate();
            timer.schedule(process::kill, TERMINATION_GRACE_SECONDS, TimeUnit.SECONDS);
        }
    }

    /** Sends SIGSTOP. A node that has just exited is restarted first. */
    synchronized void pauseNode() {
        restartIfExited();
        if (!timer.isShutdown()) {
            process.pause();
        }
    }

    @Override
    public synchronized void close() {
        timer.shutdownNow();
        process.kill();
    }

    private synchronized void restartIfExited() {
        if (!process.isAlive() && !timer.isShutdown()) {
            if (!isPreempted) {
                unexpectedExitCodes.add(process.waitForExit(Duration.ZERO));
            }
            isPreempted = false;
            earlierCpuTime = getCpuTime();
            process = command.start();
        }
    }
}
