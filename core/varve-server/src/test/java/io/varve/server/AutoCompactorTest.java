package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.varve.client.BlockInfo;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.Policy;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.engine.shard.EngineOptions;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.CompactionStep;
import io.varve.table.MarkedRows;
import io.varve.table.Table;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import io.varve.table.WriteOptions;
import io.varve.testkit.InterceptedStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AutoCompactorTest {
    @Test
    void everyDatabaseGetsAStepWhileLargerBacklogsRemain() throws InterruptedException {
        CompactionQueue queue = new CompactionQueue();
        queue.updateDatabases(ImmutableMap.of("large", 9000L, "larger", 10_000L, "small", 40L, "idle", 5L));
        List<String> steps = new ArrayList<>();
        for (int count = 0; count < 6; count++) {
            CompactionQueue.Pass pass = queue.takePass(/* prefersBacklog= */ count % 2 == 0);
            steps.add(pass.database);
            queue.finishStep(pass, CompactionQueue.Continuation.NEXT_STEP);
        }
        assertThat(steps).containsExactly("larger", "large", "larger", "small", "larger", "large");
    }

    @Test
    void copiesOfAPassStartNoFurtherPass() throws InterruptedException {
        CompactionQueue queue = new CompactionQueue();
        queue.updateDatabases(ImmutableMap.of("idle", 1000L));
        CompactionQueue.Pass pass = queue.takePass(/* prefersBacklog= */ false);
        pass.recordStep(new CompactionStep(100, 50, false));
        queue.finishStep(pass, CompactionQueue.Continuation.FINISHED);
        queue.updateDatabases(ImmutableMap.of("idle", 1050L, "other", 40L));
        assertThat(queue.takePass(/* prefersBacklog= */ true).database).isEqualTo("other");
    }

    @Test
    @Tag("slow")
    @Timeout(120)
    void databaseWithManyTablesDoesNotDelayAnother() throws InterruptedException {
        int tableCount = 1000;
        try (EmbeddedVarve varve = EmbeddedVarve.open(
                new MemoryObjectStore(), NodeOptions.builder().shardCount(1).build())) {
            VarveClient client = varve.getClient();
            Database tenant = createTables(client, "tenant", tableCount, 2);
            Database other = createTables(client, "other", 1, 64);
            long firstVersion = tenant.getSnapshot().getVersion();
            client.getPolicies().setPrefixPolicy("", Policy.EMPTY.withAutoCompaction(true));
            while (other.getSnapshot().listBlocks("t0").toList().size() > 1) {
                Thread.sleep(10);
            }
            assertThat(tenant.getSnapshot().getVersion() - firstVersion).isLessThan(tableCount / 2);
        }
    }

    @Test
    @Tag("slow")
    @Timeout(120)
    void compactionThatTheQuotaRefusedContinuesAfterAnExpiry() throws InterruptedException {
        NodeOptions options = NodeOptions.builder()
                .shardCount(1)
                .engineOptions(EngineOptions.DEFAULT.withSweepInterval(Duration.ofMillis(250)))
                .build();
        try (EmbeddedVarve varve = EmbeddedVarve.open(new MemoryObjectStore(), options)) {
            Database tenant = createTables(varve.getClient(), "tenant", 1, 64);
            byte[] content = new byte[1 << 16];
            new Random(1).nextBytes(content);
            long blockId = tenant.newCommit().addBlock("raw", content).commit().firstBlockId();
            for (int count = 0; count < 3; count++) {
                blockId = tenant.newCommit()
                        .removeBlock("raw", blockId)
                        .addBlock("raw", content)
                        .commit()
                        .firstBlockId();
            }
            varve.getClient()
                    .getPolicies()
                    .setPolicy("tenant", Policy.EMPTY.withAutoCompaction(true).withMaxBytes(1));
            while (varve.getClient().getUsage("tenant").readCount() < 64) {
                Thread.sleep(10);
            }
            // The step commits after its reads.
            Thread.sleep(2000);
            assertThat(tenant.getSnapshot().listBlocks("t0").toList()).hasSize(64);

            tenant.expireVersions(ExpiryRule.keepVersions(1));

            while (tenant.getSnapshot().listBlocks("t0").toList().size() > 1) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    @Tag("slow")
    @Timeout(120)
    void retentionAppliesOnlyTheMarksThatItHasExpired() throws InterruptedException {
        try (EmbeddedVarve varve = EmbeddedVarve.open(
                new MemoryObjectStore(), NodeOptions.builder().shardCount(1).build())) {
            Database tenant = createTables(varve.getClient(), "tenant", 1, 3);
            List<BlockInfo> blocks = tenant.getSnapshot().listBlocks("t0").toList();
            BitSet firstRow = BitSet.valueOf(new long[] {1});
            long horizon = tenant.newCommit()
                    .markRows("t0", blocks.get(0).getId(), firstRow)
                    .commit()
                    .version();
            tenant.newCommit().markRows("t0", blocks.get(1).getId(), firstRow).commit();
            varve.getClient().getPolicies().setPolicy("tenant", Policy.EMPTY.withRetention(Duration.ofDays(1)));

            tenant.expireVersions(ExpiryRule.beforeVersion(horizon));

            while (tenant.getSnapshot().getVersion() == horizon + 1) {
                Thread.sleep(10);
            }
            assertThat(tenant.getSnapshot().listBlocks("t0").toList())
                    .extracting(BlockInfo::getId)
                    .containsExactly(blocks.get(1).getId(), blocks.get(2).getId());
        }
    }

    @Test
    @Tag("slow")
    @Timeout(120)
    void retentionAppliesTheMarksThatADroppedBranchHasShared() throws InterruptedException {
        try (EmbeddedVarve varve = EmbeddedVarve.open(
                new MemoryObjectStore(), NodeOptions.builder().shardCount(1).build())) {
            Database tenant = createTables(varve.getClient(), "tenant", 1, 1);
            tenant.createBranch("report");
            markFirstRow(tenant, "t0");
            appendRows(tenant, "unshared", 2);
            markFirstRow(tenant, "unshared");
            varve.getClient().getPolicies().setPolicy("tenant", Policy.EMPTY.withRetention(Duration.ofDays(1)));
            tenant.expireVersions(ExpiryRule.keepVersions(1));
            // The pass visits the tables in the order of their names.
            awaitMarkedBlockCount(tenant, 1);

            varve.getClient().dropDatabase(tenant.getBranch("report").getName());

            awaitMarkedBlockCount(tenant, 0);
        }
    }

    @Test
    @Tag("slow")
    @Timeout(120)
    void retentionAppliesTheMarksOfMoreTablesThanTheRateQuotaAdmits() throws InterruptedException {
        try (EmbeddedVarve varve = EmbeddedVarve.open(
                new MemoryObjectStore(), NodeOptions.builder().shardCount(1).build())) {
            varve.getClient().createDatabase("tenant");
            Database tenant = varve.getClient().getDatabase("tenant");
            for (int index = 0; index < 5; index++) {
                appendRows(tenant, "t" + index, 2);
                markFirstRow(tenant, "t" + index);
            }
            varve.getClient()
                    .getPolicies()
                    .setPolicy(
                            "tenant",
                            Policy.EMPTY.withRetention(Duration.ofDays(1)).withMaxCommitRate(1));

            tenant.expireVersions(ExpiryRule.keepVersions(1));

            awaitMarkedBlockCount(tenant, 0);
            // The rewrites have left the tenant's quota unused.
            tenant.newCommit().addBlock("raw", new byte[1]).commit();
        }
    }

    @Test
    @Tag("slow")
    @Timeout(120)
    void retentionAppliesMarksAfterAStepHasTimedOut() throws InterruptedException {
        CountDownLatch readStart = new CountDownLatch(1);
        CompletableFuture<Void> recovery = new CompletableFuture<>();
        ObjectStore store = new InterceptedStore() {
            @Override
            public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
                if (!key.contains("/data/")) {
                    return super.get(key, range);
                }
                readStart.countDown();
                return recovery.thenCompose(ignored -> super.get(key, range));
            }
        };
        Duration stepTimeout = Duration.ofSeconds(3);
        try (PlanningFixture fixture = new PlanningFixture(
                        store,
                        NodeOptions.builder()
                                .shardCount(1)
                                .blockCacheBytes(0)
                                .engineOptions(EngineOptions.DEFAULT.withInlineCommitBytes(0))
                                .build());
                VarveClient client = VarveClient.connect(fixture.node)) {
            fixture.appendRows("t", 1, 200_000, row -> new SplittableRandom(row).nextLong());
            markFirstRow(fixture.database, "t");
            client.getPolicies().setPolicy("tenant", Policy.EMPTY.withRetention(Duration.ofDays(1)));
            fixture.database.expireVersions(ExpiryRule.keepVersions(1));

            try (AutoCompactor unused =
                    new AutoCompactor(fixture.node, fixture.flowControl, fixture.environment, stepTimeout)) {
                readStart.await();
                Thread.sleep(stepTimeout.plusSeconds(1).toMillis());
                recovery.complete(null);
                awaitMarkedBlockCount(fixture.database, 0);
            }
            assertThat(TableSnapshot.open(fixture.database.getSnapshot(), "t")
                            .computeSize()
                            .rowCount())
                    .isEqualTo(199_999);
        }
    }

    private static void markFirstRow(Database database, String table) {
        long blockId = database.getSnapshot().listBlocks(table).toList().get(0).getId();
        database.newCommit()
                .markRows(table, blockId, BitSet.valueOf(new long[] {1}))
                .commit();
    }

    private static void awaitMarkedBlockCount(Database database, long count) throws InterruptedException {
        while (MarkedRows.countMarkedBlocks(database.getSnapshot()) > count) {
            Thread.sleep(10);
        }
    }

    private static void appendRows(Database database, String table, int rowCount) {
        TableSchema schema = TableSchema.of(new Column("id", ColumnType.BIGINT));
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = VectorSchemaRoot.create(schema.toArrowSchema(), allocator)) {
            rows.setRowCount(rowCount);
            new Table(database, table).append(rows, WriteOptions.DEFAULT);
        }
    }

    private static Database createTables(VarveClient client, String name, int tableCount, int blockCount) {
        client.createDatabase(name);
        Database database = client.getDatabase(name);
        appendRows(database, "source", 1);
        Snapshot snapshot = database.getSnapshot();
        BlockInfo block = snapshot.listBlocks("source").toList().get(0);
        byte[] content = snapshot.readBlock("source", block.getId());
        byte[] metadata = snapshot.getTable("source").getMetadata();
        CommitBuilder commit = database.newCommit();
        for (int table = 0; table < tableCount; table++) {
            commit.setRequiredTableMetadata("t" + table, metadata);
            for (int count = 0; count < blockCount; count++) {
                commit.addBlock("t" + table, content, block.getMetadata());
            }
        }
        commit.commit();
        return database;
    }
}
