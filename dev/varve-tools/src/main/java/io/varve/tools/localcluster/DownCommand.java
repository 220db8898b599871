package io.varve.tools.localcluster;

import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.localcluster.PidFile;
import io.varve.localcluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stops a local cluster and keeps its data.")
public final class DownCommand extends Subcommand {
    private static final Duration TERMINATE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

    @Mixin
    private DirectoryOptions directoryOptions = new DirectoryOptions();

    @Override
    protected void runCommand() throws IOException {
        List<PidFile> servers = PidFile.findRunning(directoryOptions.getDirectory());
        if (servers.isEmpty()) {
            getInvocation().printMessage("No cluster is running in " + directoryOptions.getDirectory() + ".");
        }
        // The nodes need the store to finish their writes.
        stopServers(servers.stream().filter(PidFile::isNode).toList());
        stopServers(servers);
        printResult(new Fields().add("stopped_process_count", servers.size()));
    }

    private static void stopServers(List<PidFile> servers) {
        findProcesses(servers).forEach(ProcessHandle::destroy);
        long startNanos = System.nanoTime();
        Polling.waitUntil("the exit of " + servers, EXIT_TIMEOUT, () -> {
            List<ProcessHandle> processes = findProcesses(servers);
            if (System.nanoTime() - startNanos > TERMINATE_TIMEOUT.toNanos()) {
                processes.forEach(ProcessHandle::destroyForcibly);
            }
            return processes.isEmpty();
        });
    }

    private static List<ProcessHandle> findProcesses(List<PidFile> servers) {
        return servers.stream().flatMap(server -> server.findProcess().stream()).toList();
    }
}
