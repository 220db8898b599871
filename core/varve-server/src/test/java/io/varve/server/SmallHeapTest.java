package io.varve.server;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.storage.filesystem.FilesystemObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process with a small heap replays a log that is larger than that heap. */
@Tag("slow")
class SmallHeapTest {
    private static final int SHARD_COUNT = 32;
    private static final int COMMITS_PER_DATABASE = 256;
    private static final int METADATA_BYTES = 16 << 10;

    @TempDir
    private static Path directory;

    private static Path storeDirectory;
    private static String database;

    /** Reads the latest version of the database {@code arguments[1]} in the store directory {@code arguments[0]}. */
    public static void main(String[] arguments) {
        try (ObjectStore store = new FilesystemObjectStore(Path.of(arguments[0]));
                StoreReader reader = StoreReader.open(store)) {
            Response response = reader.handle(Request.newBuilder()
                            .setDatabase(arguments[1])
                            .setGetSnapshot(GetSnapshot.getDefaultInstance())
                            .build())
                    .join();
            assertThat(response.getSnapshot().getVersion()).as("%s", response).isEqualTo(COMMITS_PER_DATABASE);
        }
    }

    @BeforeAll
    static void createStore() throws IOException {
        storeDirectory = Files.createDirectory(directory.resolve("store"));
        database = writeLog();
    }

    @Test
    void replaysLogWithoutCheckpoints() throws IOException, InterruptedException {
        verifyReplay("-Xmx96m", "-XX:G1HeapRegionSize=1m");
    }

    /** The region size is that of a node. */
    @Test
    void replaysLogWithTheSmallestHeap() throws IOException, InterruptedException {
        verifyReplay("-Xmx64m", "-XX:G1HeapRegionSize=8m");
    }

    @Test
    void refusesAHeapOfFewRegions() throws IOException, InterruptedException {
        assertThat(runReader("-Xmx32m", "-XX:G1HeapRegionSize=8m", 1))
                .contains("The maximum heap is 32 MiB; expected at least 64 MiB");
    }

    private static void verifyReplay(String heapOption, String regionOption) throws IOException, InterruptedException {
        runReader(heapOption, regionOption, 0);
    }

    /** Returns the output of {@link #main}. */
    private static String runReader(String heapOption, String regionOption, int expectedExitCode)
            throws IOException, InterruptedException {
        Path output = directory.resolve("output");
        List<String> command = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms16m",
                heapOption,
                regionOption,
                "-XX:+UseG1GC",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:ActiveProcessorCount=4",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapTest.class.getName(),
                storeDirectory.toString(),
                database);

        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            checkState(process.waitFor(5, TimeUnit.MINUTES), "The replay did not end within 5 minutes");
            assertThat(Files.readString(output)).doesNotContain("OutOfMemoryError");
            assertThat(process.exitValue()).as(Files.readString(output)).isEqualTo(expectedExitCode);
            return Files.readString(output);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** Commits to one database of each shard, and returns the name of the first. */
    private static String writeLog() {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, 1, SHARD_COUNT);
        VirtualProcess leader = cluster.getProcess(0);
        List<String> databases = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> cluster.createDatabase(0, cluster.findDatabaseName(other -> other == shard)))
                .toList();
        leader.isUnwritableKey = key -> key.startsWith("shards/");
        NewBlock.Builder block =
                BlockCodec.compressBlock(new byte[1]).setMetadata(ByteString.copyFrom(new byte[METADATA_BYTES]));
        for (int round = 0; round < COMMITS_PER_DATABASE; round++) {
            assertThat(cluster.environment.await(Futures.collectResults(databases.stream()
                            .map(name -> leader.node.handle(cluster.newCommit(name, block)))
                            .toList())))
                    .allMatch(Response::hasReceipt);
        }
        leader.kill();
        try (ObjectStore store = new FilesystemObjectStore(storeDirectory)) {
            for (String key : cluster.listKeys("")) {
                StoredObject object =
                        cluster.store.get(key, ByteRange.all()).join().orElseThrow();
                assertThat(store.putIfAbsent(key, object.bytes()).join()).isInstanceOf(WriteResult.Applied.class);
            }
        }
        return databases.get(0);
    }
}
