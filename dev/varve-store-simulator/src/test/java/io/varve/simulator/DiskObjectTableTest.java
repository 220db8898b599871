package io.varve.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskObjectTableTest {
    private static final int FILE_BYTES = 8_192;

    @TempDir
    Path directory;

    @AutoClose
    private final SlabAllocator allocator = new SlabAllocator(SlabAllocator.SLAB_BYTES, 1);

    @Test
    void compactionFreesGarbageAndPreservesContentsAcrossRestarts() throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        Map<String, byte[]> expected = new TreeMap<>();
        for (int restart = 0; restart < 5; restart++) {
            try (DiskObjectTable table = new DiskObjectTable(directory, FILE_BYTES)) {
                assertThat(table.getObjectCount()).isEqualTo(expected.size());
                expected.forEach((key, bytes) -> {
                    Body body = table.getObject("b/" + key).body();
                    assertThat(ByteBufUtil.getBytes(body.readRange(0, body.getSize())))
                            .isEqualTo(bytes);
                });
                List<CompletableFuture<Response>> results = new ArrayList<>();
                for (int step = 0; step < 400; step++) {
                    // Skewed keys leave old records live, which compaction must copy.
                    String key = "k" + random.nextInt(1 + random.nextInt(60));
                    if (random.nextInt(3) == 0) {
                        expected.remove(key);
                        results.add(executeRequest(table, new DeleteRequest("b/", key)));
                    } else {
                        expected.put(
                                key, SimulatorTestBase.createRandomBytes(random.nextInt(1_000), random.nextLong()));
                        results.add(putObject(table, key, expected.get(key)));
                    }
                }
                assertThat(results).allMatch(result -> result.join().getStatus() < 300);
                long liveBytes = expected.entrySet().stream()
                        .mapToLong(entry -> 28L + entry.getKey().length() + entry.getValue().length)
                        .sum();
                SimulatorTestBase.waitUntil(
                        () -> getDirectoryBytes() <= liveBytes + Math.max(FILE_BYTES, liveBytes / 2));
            }
        }
    }

    @Test
    void corruptionBeforeLastFileIsNotTreatedAsTornTail() throws Exception {
        try (DiskObjectTable table = new DiskObjectTable(directory, FILE_BYTES)) {
            putObject(table, "first", new byte[FILE_BYTES]).join();
            putObject(table, "second", new byte[1]).join();
        }
        Path file = directory.resolve("0000000000000000.objects");
        byte[] bytes = Files.readAllBytes(file);
        bytes[12]++;
        Files.write(file, bytes);
        assertThatThrownBy(() -> new DiskObjectTable(directory, FILE_BYTES))
                .hasMessage("Corrupt record in " + file + " at offset 0");
    }

    private long getDirectoryBytes() {
        return Arrays.stream(directory.toFile().listFiles((parent, name) -> name.endsWith(".objects")))
                .mapToLong(File::length)
                .sum();
    }

    private CompletableFuture<Response> putObject(ObjectTable table, String key, byte[] bytes) {
        SlabBody body = new SlabBody(allocator);
        body.appendBytes(bytes, bytes.length);
        return executeRequest(
                table,
                new PutRequest(
                        "b/", key, body, StoredObject.CONTENT_HASHER.hashBytesToLong(bytes), false, null, Map.of()));
    }

    private static CompletableFuture<Response> executeRequest(ObjectTable table, S3Request request) {
        return table.executeRequest(
                request, new FaultPlan(new LatencyModel(LatencyProfile.NONE), new SplittableRandom(0), 0));
    }

    @Test
    void damageToAnyByteOfASyncedRecordFailsTheStartAndChangesNothing() throws Exception {
        try (DiskObjectTable table = new DiskObjectTable(directory, FILE_BYTES)) {
            putObject(table, "first", new byte[4]).join();
            putObject(table, "second", new byte[4]).join();
        }
        Path file = directory.resolve("0000000000000000.objects");
        byte[] original = Files.readAllBytes(file);
        for (int index = 0; index < original.length; index++) {
            byte[] flipped = original.clone();
            flipped[index] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, index))) {
                Files.write(file, damaged);
                assertThatThrownBy(() -> new DiskObjectTable(directory, FILE_BYTES))
                        .hasMessageContaining(file.toString());
                assertThat(file).hasBinaryContent(damaged);
            }
        }
    }

    /** Releases before 0.4.0 did not record the synced size. */
    @Test
    void validRecordAfterDamageIsNoTornTailWithoutTheSyncedSize() throws Exception {
        try (DiskObjectTable table = new DiskObjectTable(directory, FILE_BYTES)) {
            putObject(table, "first", new byte[4]).join();
            putObject(table, "second", new byte[4]).join();
        }
        Files.deleteIfExists(directory.resolve("synced"));
        Path file = directory.resolve("0000000000000000.objects");
        byte[] bytes = Files.readAllBytes(file);
        bytes[4]++;
        Files.write(file, bytes);
        assertThatThrownBy(() -> new DiskObjectTable(directory, FILE_BYTES)).hasMessageContaining(file.toString());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void missingFileFailsTheStart(int fileNumber) throws Exception {
        try (DiskObjectTable table = new DiskObjectTable(directory, FILE_BYTES)) {
            for (int index = 0; index < 3; index++) {
                putObject(table, "key" + index, new byte[FILE_BYTES]).join();
            }
        }
        Path file = directory.resolve("%016x.objects".formatted(fileNumber));
        Files.delete(file);
        assertThatThrownBy(() -> new DiskObjectTable(directory, FILE_BYTES)).hasMessageContaining(file.toString());
    }
}
