package io.varve.server;

import io.varve.testkit.Message;
import io.varve.testkit.ProcessEnvironment;
import io.varve.testkit.ProcessEnvironment.TaskKind;
import io.varve.testkit.VirtualCpu;

/** Charges one node's tasks, messages and bytes to a core of its own. A node has a tenth of a real one's load. */
final class CpuModel {
    private static final long TASK_NANOS = 40_000;
    private static final long MESSAGE_NANOS = 100_000;

    /** The rate of probes and timers does not depend on the load, so their cost is not scaled with it. */
    private static final long CONTROL_NANOS = 10_000;

    private static final long STORE_REQUEST_NANOS = 100_000;
    private static final long BYTE_NANOS = 15;

    /** The CPU time in which the extra cost of a new process falls by a factor of e. */
    private static final double COMPILATION_NANOS = 3e9;

    final VirtualCpu cpu;

    /** Multiplies all costs, as on a host that withholds CPU time. */
    double slowdown = 1;

    private final VirtualProcess process;
    private final double coldSlowdown;

    /** If false, probes and timers cost as much as other messages and tasks. */
    private final boolean hasCheapControl;

    private long messageNanos;
    private long chargedNanos;
    private long workNanos;

    /** {@code coldSlowdown} multiplies the costs at first, as before the code is compiled. */
    CpuModel(VirtualCluster cluster, VirtualProcess process, double coldSlowdown, boolean hasCheapControl) {
        this.hasCheapControl = hasCheapControl;
        this.process = process;
        this.coldSlowdown = coldSlowdown;
        cpu = new VirtualCpu(cluster.environment, 1);
        chargedNanos = computeIoNanos();
        ProcessEnvironment environment = process.getEnvironment();
        process.shareThreads();
        environment.setCpu(cpu);
        environment.setTaskCpuNanos(this::chargeTask);
        cluster.testbed.network().getFaults().addObserver(this::recordMessage);
    }

    /** Returns the CPU time that the tasks so far would have needed without any slowdown. */
    long getWorkNanos() {
        return workNanos;
    }

    private void recordMessage(Message message) {
        if (message.involves(process.address)) {
            int byteCount = message.isResponse()
                    ? message.response().getSerializedSize()
                    : message.request().getSerializedSize();
            boolean isControl =
                    message.request().hasPeer() && !message.request().getPeer().hasStandbyUpdate();
            messageNanos += (isControl && hasCheapControl ? CONTROL_NANOS : MESSAGE_NANOS) + BYTE_NANOS * byteCount;
        }
    }

    private long computeIoNanos() {
        return messageNanos
                + STORE_REQUEST_NANOS * process.store.getRequestCount()
                + BYTE_NANOS * process.store.getByteCount();
    }

    /** The I/O thread pays for the messages and store requests since its previous task. */
    private long chargeTask(TaskKind kind) {
        long nanos = kind == TaskKind.TIMER && hasCheapControl ? CONTROL_NANOS : TASK_NANOS;
        if (kind == TaskKind.IO) {
            nanos += computeIoNanos() - chargedNanos;
            chargedNanos = computeIoNanos();
        }
        workNanos += nanos;
        double coldShare = Math.exp((double) -process.getEnvironment().getUsedCpuNanos() / COMPILATION_NANOS);
        return (long) ((double) nanos * slowdown * (1 + (coldSlowdown - 1) * coldShare));
    }
}
