package io.varve.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cli.CommandResult;
import io.varve.cli.VarveCommand;
import io.varve.localcluster.Ports;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class UpOptionsTest {
    @Test
    void nodesGetTheJvmOptionsOfTheEnvironment(@TempDir Path directory) throws Exception {
        Path gcLog = directory.resolve("gc.log");
        ProcessBuilder up = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        VarveCommand.class.getName(),
                        "up",
                        "--detach",
                        "--nodes=1",
                        "--shards=2",
                        "--store-profile=none",
                        "--dir=" + directory.resolve("cluster"),
                        "--base-port=" + (Ports.allocatePorts(2) + 1))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("up.log").toFile());
        up.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        up.environment().put("VARVE_JAVA_OPTS", " -Xmx600m  -Xlog:gc+init:" + gcLog);
        try {
            assertThat(up.start().waitFor()).isZero();
            assertThat(gcLog).content().contains("Heap Max Capacity: 600M");
        } finally {
            CommandResult.runCommand(List.of(), "down", "--dir", directory.resolve("cluster"));
        }
    }
}
