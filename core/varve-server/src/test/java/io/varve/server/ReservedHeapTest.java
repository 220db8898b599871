package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.client.BlockInfo;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.BlockRemoval;
import io.varve.protocol.v1.ColumnBounds;
import io.varve.protocol.v1.CopyRows;
import io.varve.protocol.v1.PlanChanges;
import io.varve.protocol.v1.PlanScan;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.storage.ObjectStore;
import io.varve.storage.filesystem.FilesystemObjectStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Finds memory that table work holds without a reservation, whatever structure has it. A process of its own collects its garbage again and again
 * during one request, and compares the growth of the live heap with that of the memory pool. Each input is large in one dimension.
 */
@Tag("slow")
class ReservedHeapTest {
    /** For classes that are loaded meanwhile, and for pooled buffers. */
    private static final long MAX_UNRESERVED_BYTES = 8 << 20;

    private static final long MAX_IDLE_MEMORY_TABLE_BYTES = 64 << 10;

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    enum Workload {
        UPSERT_OF_MANY_KEYS(fixture -> {
            fixture.appendRows("t", 1, 800_000, row -> row);
            return fixture.newUpsert("t", 1, 800_000);
        }),
        ORDERED_UPSERT_OF_MANY_KEYS(fixture -> {
            fixture.appendRows("t", 2, 200_000, row -> row);
            return fixture.newUpsert("t", 2, 200_000);
        }),
        ORDERED_UPSERT_OF_MANY_ROWS(fixture -> {
            fixture.appendRows("t", 2, 2_000_000, row -> row % 100);
            return fixture.newUpsert("t", 2, 100);
        }),
        UPSERT_INTO_MANY_BLOCKS(fixture -> {
            fixture.appendRows("t", 100, 2, row -> 2 * row - 1);
            for (int count = 0; count < 12; count++) {
                addCopies(fixture, 1000).commit();
            }
            return fixture.newUpsert("t", 1, 1);
        }),
        COPY_OF_A_FULL_BLOCK(fixture -> fixture.newRequest()
                .setCopyRows(CopyRows.newBuilder()
                        .setVersion(fixture.appendRows("t", 1, 440_000, row -> row * 0x9E3779B97F4A7C15L))
                        .setTable("t")
                        .setRemoval(
                                BlockRemoval.newBuilder().setBlockId(1).setDeletedRows(ByteString.copyFrom(new byte[] {1
                                }))))),
        CHANGES_OF_MANY_ROWS(fixture -> {
            fixture.appendRows("t", 1, 400_000, row -> row);
            CommitBuilder commit = addCopies(fixture, 5).removeBlock("t", 1);
            addCopies(fixture, 5).commit();
            List.of(2, 3, 4, 5, 6).forEach(blockId -> commit.removeBlock("t", blockId));
            return newChanges(fixture, 2, commit.commit().version());
        }),
        CHANGES_OF_MANY_VERSIONS(fixture -> {
            fixture.appendRows("t", 1, Limits.MAX_DECLARED_ROWS_PER_COMMIT, row -> 0);
            BitSet rows = new BitSet();
            rows.set(0, Limits.MAX_DECLARED_ROWS_PER_COMMIT - 1);
            for (long blockId = 1; blockId <= 200; blockId++) {
                addCopies(fixture, 1)
                        .removeBlock("t", blockId)
                        .declareDeletedRows("t", blockId, rows)
                        .commit();
            }
            return newChanges(fixture, 1, 201);
        }),
        PUBLICATION_OF_MANY_UPSERTS(fixture -> {
            fixture.database.createBranch("b");
            Database branch = fixture.database.getBranch("b");
            Random random = new Random(1);
            for (int count = 0; count < 60; count++) {
                long version = branch.getSnapshot().getVersion();
                CommitBuilder commit = branch.newCommit();
                for (String table : listTableNames(10)) {
                    List<ColumnBounds> bounds = List.of(ColumnBounds.newBuilder()
                            .setColumn("key")
                            .addAllHashes(random.ints(7000).boxed().toList())
                            .build());
                    commit.addBlock(table, new byte[1])
                            .declareInsertion(table, 1, bounds)
                            .expectNoInsertion(table, version, bounds);
                }
                commit.commit();
            }
            return fixture.newPublication("b");
        }),
        PUBLICATION_OF_LARGE_SCHEMAS(fixture -> {
            byte[] metadata = new byte[Limits.MAX_TABLE_METADATA_BYTES];
            List<String> tables = listTableNames(200);
            tables.forEach(table -> fixture.database
                    .newCommit()
                    .setRequiredTableMetadata(table, metadata)
                    .commit());
            fixture.database.createBranch("b");
            tables.forEach(table -> fixture.database
                    .getBranch("b")
                    .newCommit()
                    .expectTableMetadata(table, metadata)
                    .addBlock(table, new byte[1])
                    .commit());
            return fixture.newPublication("b");
        }),
        SCAN_OF_A_NESTED_PLAN(fixture -> fixture.newRequest()
                .setPlanScan(PlanScan.newBuilder()
                        .setVersion(fixture.appendRows("t", 1, 1, row -> row))
                        .setTable("t")
                        .setDuckdbPlan("[" + ("[".repeat(100) + "]".repeat(100) + ",").repeat(10_000) + "0]")));

        private final Function<PlanningFixture, Request.Builder> setUp;

        Workload(Function<PlanningFixture, Request.Builder> setUp) {
            this.setUp = setUp;
        }
    }

    /** Runs the workload {@code arguments[0]} on a store in the directory {@code arguments[1]}. */
    public static void main(String[] arguments) {
        NodeOptions options = NodeOptions.builder()
                .shardCount(1)
                .indexCacheBytes(1 << 20)
                .blockCacheBytes(0)
                .build();
        try (ObjectStore store = new FilesystemObjectStore(Path.of(arguments[1]));
                PlanningFixture fixture = new PlanningFixture(store, options)) {
            Request request = Workload.valueOf(arguments[0])
                    .setUp
                    .apply(fixture)
                    .setTimeoutMs((int) TimeUnit.MINUTES.toMillis(5))
                    .build();
            MemoryPool pool = fixture.flowControl.memoryPool();
            // A checkpoint of the set-up would first add its buffers to the heap, and then free bytes of the baseline.
            while (pool.getUsedBytes(Stage.MEMORY_TABLES) > MAX_IDLE_MEMORY_TABLE_BYTES) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
            }
            long idleBytes = measureLiveBytes();
            long maxUnreservedBytes = 0;
            CompletableFuture<Response> response = fixture.node.handle(request);
            while (!response.isDone()) {
                long earlierBytes = countReservedBytes(pool);
                long liveBytes = measureLiveBytes();
                long laterBytes = countReservedBytes(pool);
                // After a release, it is unknown what was reserved during the collection.
                if (laterBytes >= earlierBytes && !response.isDone()) {
                    maxUnreservedBytes = Math.max(maxUnreservedBytes, liveBytes - idleBytes - laterBytes);
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
            }
            assertThat(response.join().hasFailure())
                    .as("%s", response.join().getFailure())
                    .isFalse();
            assertThat(maxUnreservedBytes).isLessThan(MAX_UNRESERVED_BYTES);
        }
    }

    @ParameterizedTest
    @EnumSource
    void liveHeapIsReserved(Workload workload, @TempDir Path directory) throws IOException, InterruptedException {
        Path output = directory.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx1g",
                        "-XX:+UseSerialGC",
                        "-XX:MarkSweepAlwaysCompactCount=1",
                        "-XX:ActiveProcessorCount=2",
                        "--add-opens=java.base/java.nio=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ReservedHeapTest.class.getName(),
                        workload.name(),
                        Files.createDirectory(directory.resolve("store")).toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(10, TimeUnit.MINUTES)).isTrue();
            assertThat(process.exitValue()).as(Files.readString(output)).isZero();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private static long measureLiveBytes() {
        System.gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .map(MemoryPoolMXBean::getCollectionUsage)
                .filter(Objects::nonNull)
                .mapToLong(usage -> usage.getUsed())
                .sum();
    }

    private static long countReservedBytes(MemoryPool pool) {
        return Stream.of(Stage.values()).mapToLong(pool::getUsedBytes).sum();
    }

    /** Returns a commit that adds {@code count} copies of the table's first block. */
    private static CommitBuilder addCopies(PlanningFixture fixture, int count) {
        Snapshot first = fixture.database.getSnapshot(1);
        BlockInfo block = first.listBlocks("t").toList().get(0);
        byte[] content = first.readBlock("t", block.getId());
        CommitBuilder commit = fixture.database
                .newCommit()
                .expectTableMetadata("t", first.getTable("t").getMetadata());
        for (int index = 0; index < count; index++) {
            commit.addBlock("t", content, block.getMetadata());
        }
        return commit;
    }

    private static List<String> listTableNames(int count) {
        return IntStream.range(0, count).mapToObj(index -> "t" + index).toList();
    }

    private static Request.Builder newChanges(PlanningFixture fixture, long fromVersion, long toVersion) {
        return fixture.newRequest()
                .setPlanChanges(PlanChanges.newBuilder()
                        .setTable("t")
                        .setFromVersion(fromVersion)
                        .setToVersion(toVersion));
    }
}
