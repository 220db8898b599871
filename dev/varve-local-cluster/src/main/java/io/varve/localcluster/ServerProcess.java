package io.varve.localcluster;

import java.time.Duration;
import java.util.List;

/** A node or simulator of a {@link LocalCluster}. Its name and address stay the same across restarts. */
public final class ServerProcess {
    private final String name;
    private final int port;
    private final JavaCommand command;
    private final PidFile pidFile;
    private volatile JavaProcess process;
    private Duration earlierCpuTime = Duration.ZERO;

    ServerProcess(String name, int port, JavaCommand command, PidFile pidFile) {
        this.name = name;
        this.port = port;
        this.pidFile = pidFile;
        this.command = command.addJvmOptions(List.of(pidFile.getMarkerOption()))
                .addArguments(List.of("--listen", Ports.formatAddress(port)));
        this.process = startProcess();
    }

    /** Returns a name such as {@code node-0}, which is also the caller that the simulator's faults can select. */
    public String getName() {
        return name;
    }

    /** Returns HOST:PORT. */
    public String getAddress() {
        return Ports.formatAddress(port);
    }

    /** Returns the current process, to kill, terminate, pause or resume it. */
    public JavaProcess getProcess() {
        return process;
    }

    /** Whether the process is alive and not paused. */
    public boolean isRunning() {
        return process.isAlive() && !process.isPaused();
    }

    /** Returns the CPU time of the current process and of those before each restart. */
    public synchronized Duration getCpuTime() {
        return earlierCpuTime.plus(process.getCpuTime());
    }

    /** Kills the process if it is alive, starts a new one and waits until it listens. */
    public synchronized void restart() {
        process.kill();
        earlierCpuTime = getCpuTime();
        process = startProcess();
        waitUntilListening();
    }

    /** Like {@link #restart()}, and adds {@code arguments} to the command line of this and each later start. */
    public synchronized void restart(List<String> arguments) {
        command.addArguments(arguments);
        restart();
    }

    void waitUntilListening() {
        Polling.waitUntil(name + " to listen on " + getAddress(), LocalCluster.START_TIMEOUT, () -> {
            process.checkAlive();
            return Ports.isListening(port);
        });
    }

    private JavaProcess startProcess() {
        JavaProcess started = command.start();
        try {
            pidFile.writePid(started.getPid());
        } catch (RuntimeException e) {
            started.kill();
            throw e;
        }
        return started;
    }
}
