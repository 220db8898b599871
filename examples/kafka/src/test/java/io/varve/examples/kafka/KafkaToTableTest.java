package io.varve.examples.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.OffsetInfo;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.Polling;
import io.varve.localcluster.ServerProcess;
import io.varve.simulator.LatencyProfile;
import io.varve.table.RowBlock;
import io.varve.table.Table;
import io.varve.table.TableSnapshot;
import io.varve.table.WriteOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VarBinaryVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class KafkaToTableTest {
    private static final String TOPIC = "events";
    private static final int PARTITION_COUNT = 6;
    private static final int ROUND_COUNT = Integer.getInteger("varve.kafka.rounds", 2);
    private static final List<Integer> BATCH_SIZES = List.of(3000, 37, 500, 211, 1024);
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private final SplittableRandom random = new SplittableRandom(1);
    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(2);
    private final AtomicLong sentCount = new AtomicLong();
    private final AtomicLong mergedBlockCount = new AtomicLong();
    private final List<JavaProcess> consumers = new ArrayList<>();
    private int startedCount;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AutoClose
    private KafkaBroker broker;

    @AutoClose
    private LocalCluster cluster;

    @AutoClose
    private VarveClient client;

    private Database database;

    @BeforeEach
    void startServers() throws Exception {
        broker = KafkaBroker.start(directory);
        cluster = LocalCluster.start(
                new ClusterConfig(directory).nodeCount(2).shardCount(1).profile(LatencyProfile.EXPRESS));
        client = VarveClient.connect(cluster.getEndpoints());
        client.createDatabase("acme");
        database = client.getDatabase("acme");
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", broker.address()))) {
            admin.createTopics(List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) 1)))
                    .all()
                    .get();
            // Only a leader answers this. An earlier first batch would be refused, overtaken, and then never accepted.
            admin.listOffsets(IntStream.range(0, PARTITION_COUNT)
                            .boxed()
                            .collect(Collectors.toMap(
                                    index -> new TopicPartition(TOPIC, index), index -> OffsetSpec.latest())))
                    .all()
                    .get();
        }
    }

    @AfterEach
    void stopTasks() {
        executor.shutdownNow();
    }

    @Test
    void storesEveryRecordExactlyOnce() throws Exception {
        try (Producer<byte[], byte[]> producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.address()), new ByteArraySerializer(), new ByteArraySerializer())) {
            Future<?> production =
                    executor.scheduleWithFixedDelay(() -> sendRecords(producer), 0, 10, TimeUnit.MILLISECONDS);
            for (int index = 0; index < 3; index++) {
                consumers.add(startConsumer("group"));
            }
            waitForProgress();
            Future<?> maintenance = executor.scheduleWithFixedDelay(this::compactAndExpire, 0, 1, TimeUnit.SECONDS);
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (Runnable fault : List.<Runnable>of(
                        this::replaceConsumer,
                        this::pauseConsumer,
                        this::killLeader,
                        this::runSecondGroup,
                        this::restoreVersion)) {
                    fault.run();
                    waitForProgress();
                }
            }
            for (Future<?> task : List.of(production, maintenance)) {
                if (!task.cancel(false)) {
                    task.get();
                }
            }
            executor.shutdown();
            assertThat(executor.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
        }
        waitForProgress();

        assertThat(readValues(database.getSnapshot()))
                .isEqualTo(LongStream.range(0, sentCount.get()).toArray());
        assertThat(mergedBlockCount).hasPositiveValue();
        assertThat(database.listHistoryFrom(0).limit(1).toList().get(0).version())
                .isPositive();
        System.out.printf(
                "%d records in %d versions; %d blocks merged%n",
                sentCount.get(), database.getSnapshot().getVersion(), mergedBlockCount.get());
    }

    private void replaceConsumer() {
        consumers.remove(random.nextInt(consumers.size())).kill();
        consumers.add(startConsumer("group"));
    }

    /** The others make progress on all partitions only after a rebalance, so the consumer is stale when it resumes. */
    private void pauseConsumer() {
        JavaProcess consumer = consumers.get(random.nextInt(consumers.size()));
        consumer.pause();
        waitForRecords(sentCount.get() + 1000);
        consumer.resume();
    }

    private void killLeader() {
        cluster.waitUntilSettled();
        ServerProcess leader = cluster.findLeader(0);
        leader.getProcess().kill();
        replaceConsumer();
        waitForProgress();
        leader.restart();
    }

    /** Kafka gives every partition to this consumer too, so only the offsets keep it from storing records twice. */
    private void runSecondGroup() {
        try (JavaProcess consumer = startConsumer("second-" + startedCount)) {
            Polling.waitUntil(
                    "an offset conflict", TIMEOUT, () -> consumer.readLogTail().contains("OffsetConflictException"));
            waitForRecords(sentCount.get() + 1000);
        }
    }

    private void restoreVersion() {
        long version = database.getSnapshot().getVersion();
        database.createTag("before", version);
        waitForRecords(sentCount.get() + 1000);
        database.newRestore(version).commit();
        database.deleteTag("before");
    }

    private void sendRecords(Producer<byte[], byte[]> producer) {
        for (int index = 0; index < 5 * PARTITION_COUNT; index++) {
            producer.send(new ProducerRecord<>(
                    TOPIC, index % PARTITION_COUNT, null, Longs.toByteArray(sentCount.getAndIncrement())));
        }
    }

    private void compactAndExpire() {
        mergedBlockCount.addAndGet(
                new Table(database, TOPIC).compactBlocks(WriteOptions.DEFAULT).removedBlockCount());
        database.expireVersions(ExpiryRule.keepVersions(200));
    }

    private JavaProcess startConsumer(String group) {
        int batchSize = BATCH_SIZES.get(startedCount++ % BATCH_SIZES.size());
        return cluster.startWorker(
                "consumer-" + startedCount,
                KafkaToTable.class,
                List.of("--add-opens=java.base/java.nio=ALL-UNNAMED", "-Xmx256m", "-XX:+UseSerialGC"),
                List.of(
                        cluster.getEndpoints(),
                        "acme",
                        broker.address(),
                        TOPIC,
                        "group.id=" + group,
                        "max.poll.records=" + batchSize,
                        "group.protocol=classic",
                        "session.timeout.ms=2000",
                        "heartbeat.interval.ms=300"));
    }

    private void waitForProgress() {
        waitForRecords(sentCount.get());
    }

    private void waitForRecords(long recordCount) {
        Polling.waitUntil("offsets that total " + recordCount, TIMEOUT, () -> {
            consumers.forEach(JavaProcess::checkAlive);
            return database.getSnapshot().listOffsets(TOPIC + "/").stream()
                            .mapToLong(OffsetInfo::value)
                            .sum()
                    >= recordCount;
        });
    }

    private static long[] readValues(Snapshot snapshot) {
        TableSnapshot table = TableSnapshot.open(snapshot, TOPIC);
        LongStream.Builder values = LongStream.builder();
        for (RowBlock block : table.scanBlocks(List.of())) {
            try (BufferAllocator allocator = new RootAllocator();
                    VectorSchemaRoot rows =
                            block.readRows(List.of(table.getSchema().getColumn("value")), allocator)) {
                for (int row = 0; row < rows.getRowCount(); row++) {
                    values.add(Longs.fromByteArray(((VarBinaryVector) rows.getVector(0)).get(row)));
                }
            }
        }
        return values.build().sorted().toArray();
    }
}
