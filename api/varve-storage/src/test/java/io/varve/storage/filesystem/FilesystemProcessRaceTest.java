package io.varve.storage.filesystem;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.ByteRange;
import io.varve.storage.Listings;
import io.varve.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FilesystemProcessRaceTest {
    private static final int PROCESS_COUNT = 3;

    @TempDir
    Path storeDirectory;

    @TempDir
    Path outputDirectory;

    private final List<Process> writers = new ArrayList<>();

    @AfterEach
    void killWriters() throws InterruptedException {
        for (Process writer : writers) {
            writer.destroyForcibly().waitFor();
        }
    }

    @Test
    void appliesEachWriteOnceWhileProcessesRaceStopAndDie() throws Exception {
        List<String> appliedWrites = new ArrayList<>();
        try (ObjectStore store = new FilesystemObjectStore(storeDirectory)) {
            store.putIfAbsent("counter", ByteBuffer.allocate(8)).join();
            startWriters();
            for (int round = 0; round < 30; round++) {
                signalWriters("STOP");
                runUntilSwapApplies(store, appliedWrites);
                signalWriters("CONT");
                Thread.sleep(20);
            }
        }
        killWriters();
        try (ObjectStore store = new FilesystemObjectStore(storeDirectory)) {
            runUntilSwapApplies(store, appliedWrites);
            for (int index = 0; index < PROCESS_COUNT; index++) {
                appliedWrites.addAll(Files.readAllLines(getOutputFile(index)));
            }
            long counter = store.get("counter", ByteRange.all())
                    .join()
                    .orElseThrow()
                    .bytes()
                    .getLong(0);
            assertThat(appliedWrites)
                    .allMatch(line -> line.matches("(put|swap) \\d+"))
                    .doesNotHaveDuplicates();
            // Each killed thread may have applied one swap without printing it.
            assertThat(appliedWrites.stream()
                            .filter(line -> line.startsWith("swap"))
                            .count())
                    .isBetween(counter - 2L * PROCESS_COUNT, counter);
            assertThat(Listings.listKeys(store)).hasSize((int) counter + 1);
        }
        assertThat(storeDirectory.resolve(".staging")).isEmptyDirectory();
    }

    private static void runUntilSwapApplies(ObjectStore store, List<String> appliedWrites) {
        List<String> writes;
        do {
            assertThat(Thread.currentThread().isInterrupted())
                    .as("test timeout")
                    .isFalse();
            writes = RacingWriter.runRound(store);
            appliedWrites.addAll(writes);
        } while (writes.stream().noneMatch(line -> line.startsWith("swap")));
    }

    private void startWriters() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        for (int index = 0; index < PROCESS_COUNT; index++) {
            writers.add(new ProcessBuilder(
                            java,
                            "-Xmx64m",
                            "-XX:-UsePerfData",
                            "-cp",
                            System.getProperty("java.class.path"),
                            RacingWriter.class.getName(),
                            storeDirectory.toString())
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .redirectOutput(getOutputFile(index).toFile())
                    .start());
        }
        for (int index = 0; index < PROCESS_COUNT; index++) {
            while (Files.size(getOutputFile(index)) == 0) {
                assertThat(writers).allMatch(Process::isAlive);
                Thread.sleep(10);
            }
        }
    }

    private Path getOutputFile(int index) {
        return outputDirectory.resolve("writer-" + index);
    }

    private void signalWriters(String signal) throws Exception {
        for (Process writer : writers) {
            assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + writer.pid())
                            .start()
                            .waitFor())
                    .isZero();
        }
    }
}
