package io.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that cannot work ends, so that its supervisor restarts it. Each case runs in a child JVM. */
@Tag("slow")
class UnusableProcessTest {
    private static final int DIRECT_MEBIBYTES = 32;

    @TempDir
    Path directory;

    /** Fills the direct memory, and keeps the buffers if its argument is true. */
    static final class DirectMemoryUser {
        private static final List<ByteBuffer> BUFFERS = new ArrayList<>();

        public static void main(String[] arguments) throws InterruptedException {
            for (int count = 1; count < DIRECT_MEBIBYTES; count++) {
                BUFFERS.add(ByteBuffer.allocateDirect(1 << 20));
            }
            boolean keepsBuffers = Boolean.parseBoolean(arguments[0]);
            if (!keepsBuffers) {
                BUFFERS.clear();
            }
            DirectMemoryWatchdog.startThread(Duration.ofMillis(200));
            Thread.sleep(keepsBuffers ? 50_000 : 5000);
        }
    }

    @Test
    void exhaustedDirectMemoryEndsTheProcess() throws Exception {
        assertThat(runJava("-XX:MaxDirectMemorySize=" + DIRECT_MEBIBYTES + "m", DirectMemoryUser.class, "true"))
                .isEqualTo(DirectMemoryWatchdog.EXIT_CODE);
        assertThat(readOutput()).contains("direct memory is exhausted");
    }

    @Test
    void unreachableDirectBuffersDoNotEndTheProcess() throws Exception {
        assertThat(runJava("-XX:MaxDirectMemorySize=" + DIRECT_MEBIBYTES + "m", DirectMemoryUser.class, "false"))
                .isZero();
    }

    @Test
    void nodeWithoutAUsableTemporaryDirectoryDoesNotStart() throws Exception {
        int exitCode = runJava(
                "-Djava.io.tmpdir=" + directory.resolve("absent"),
                NodeCommand.class,
                "--store=" + directory.resolve("store").toUri(),
                "--listen=127.0.0.1:0",
                "--shards=1");

        assertThat(exitCode).isEqualTo(1);
        assertThat(readOutput()).contains("zstd", "java.io.tmpdir").doesNotContain(NodeCommand.READY_PREFIX);
    }

    private int runJava(String jvmOption, Class<?> mainClass, String... arguments) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        jvmOption,
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("output").toFile());
        builder.command().addAll(List.of(arguments));
        Process process = builder.start();
        try {
            assertThat(process.waitFor(1, TimeUnit.MINUTES))
                    .as("the process has ended")
                    .isTrue();
            return process.exitValue();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private String readOutput() throws IOException {
        return Files.readString(directory.resolve("output"));
    }
}
