package io.varve.examples.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.JavaCommand;
import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.Polling;
import io.varve.simulator.LatencyProfile;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.RowBlock;
import io.varve.table.Table;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import io.varve.table.WriteOptions;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the stored position must identify. The cluster requires TLS and a token, which the consumer reads from its environment. */
@Tag("slow")
class KafkaPositionTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @TempDir
    private static Path directory;

    @AutoClose
    private static KafkaBroker broker;

    @AutoClose
    private static Admin admin;

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static VarveClient client;

    private static Database database;
    private static int topicCount;
    private static int consumerCount;

    private final String topic = "topic-" + topicCount++;
    private int partition;

    @BeforeAll
    static void startServers() throws Exception {
        broker = KafkaBroker.start(directory);
        admin = Admin.create(Map.of("bootstrap.servers", broker.address()));
        cluster = LocalCluster.start(new ClusterConfig(directory)
                .nodeCount(1)
                .shardCount(1)
                .secured(true)
                .profile(LatencyProfile.EXPRESS));
        client = VarveClient.builder()
                .endpoints(cluster.getEndpoints())
                .credentials(cluster.getCredentials())
                .build();
        client.createDatabase("acme");
        database = client.getDatabase("acme");
    }

    @BeforeEach
    void createTopic() throws InterruptedException, ExecutionException {
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(Map.of("retention.ms", "-1"))))
                .all()
                .get();
    }

    @Test
    void storesWholeRecordInTableWithFewerColumns() {
        new Table(database, topic).create(TableSchema.of(new Column("value", ColumnType.BLOB)), WriteOptions.DEFAULT);
        writeTransaction(1, true);
        try (JavaProcess consumer = startConsumer()) {
            waitForOffset(consumer, 2);
        }

        TableSnapshot table = TableSnapshot.open(database.getSnapshot(), topic);
        RowBlock block = table.scanBlocks(List.of()).iterator().next();
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = block.readRows(table.getSchema().columns(), allocator)) {
            assertThat((byte[]) rows.getVector("key").getObject(0))
                    .asString(UTF_8)
                    .isEqualTo("key");
            assertThat(rows.getVector("timestamp_ms").getObject(0)).isEqualTo(1234L);
            assertThat(rows.getVector("headers").getObject(0)).hasToString("[{\"key\":\"trace\",\"value\":\"AQ==\"}]");
        }
    }

    @Test
    void passesAbortedRecordsAndSurvivesDeletionOfMarkers() throws Exception {
        writeTransaction(10, true);
        writeTransaction(3000, false);
        try (JavaProcess consumer = startConsumer()) {
            waitForOffset(consumer, 3012);
        }
        admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(3012)))
                .all()
                .get();
        writeTransaction(10, true);

        try (JavaProcess consumer = startConsumer()) {
            waitForOffset(consumer, 3023);
        }
        assertThat(countRows()).isEqualTo(20);
    }

    @Test
    void startsAtFirstRetainedRecordAndRefusesLaterDeletionInNewPartition() throws Exception {
        writeTransaction(10, true);
        admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(4)))
                .all()
                .get();
        try (JavaProcess consumer = startConsumer()) {
            waitForOffset(consumer, 11);
        }
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
        partition = 1;
        writeTransaction(10, true);
        admin.deleteRecords(Map.of(new TopicPartition(topic, 1), RecordsToDelete.beforeOffset(4)))
                .all()
                .get();

        try (JavaProcess consumer = startConsumer()) {
            assertThat(consumer.waitForExit(TIMEOUT)).isOne();
            assertThat(consumer.readLogTail()).contains("OffsetOutOfRange");
        }
        assertThat(countRows()).isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesRecreatedTopic(boolean isRunning) throws Exception {
        writeTransaction(10, true);
        try (JavaProcess first = startConsumer()) {
            Polling.waitUntil("10 rows", TIMEOUT, () -> database.getSnapshot().getOffset(topic + "/0") >= 10);
            first.pause();
            admin.deleteTopics(List.of(topic)).all().get();
            createTopic();
            writeTransaction(25, true);
            if (isRunning) {
                first.resume();
            }

            try (JavaProcess consumer = isRunning ? first : startConsumer()) {
                assertThat(consumer.waitForExit(TIMEOUT)).isOne();
                assertThat(consumer.readLogTail()).contains("belong to another topic");
            }
        }
        assertThat(countRows()).isEqualTo(10);
    }

    @Test
    void refusesRecreatedTopicUntilAllOffsetsAreReset() {
        database.newCommit()
                .advanceOffset(topic + "/0", 0, 10)
                .advanceOffset("topic-id:" + topic, 0, 2)
                .commit();
        writeTransaction(25, true);
        resetOffset("topic-id:" + topic);
        try (JavaProcess consumer = startConsumer()) {
            assertThat(consumer.waitForExit(TIMEOUT)).isOne();
            assertThat(consumer.readLogTail()).contains("may belong to another topic");
        }

        resetOffset(topic + "/0");
        try (JavaProcess consumer = startConsumer()) {
            waitForOffset(consumer, 26);
        }
        assertThat(countRows()).isEqualTo(25);
    }

    @Test
    void runningConsumerStoresResetEpochAndTopicIdAgain() {
        writeTransaction(1, true);
        try (JavaProcess consumer = startConsumer()) {
            waitForOffset(consumer, 2);
            for (String name : List.of("leader-epoch:" + topic + "/0", "topic-id:" + topic)) {
                resetOffset(name);
                Polling.waitUntil(name, TIMEOUT, () -> {
                    consumer.checkAlive();
                    writeTransaction(1, true);
                    return database.getSnapshot().getOffset(name) > 0;
                });
            }
        }
    }

    @Test
    void runningConsumerRefusesRestoredOffsetsWithoutTopicId() {
        long version =
                database.newCommit().advanceOffset(topic + "/0", 0, 10).commit().version();
        resetOffset(topic + "/0");
        writeTransaction(25, true);
        try (JavaProcess consumer = startConsumer()) {
            waitForOffset(consumer, 26);
            database.newRestore(version).commit();
            assertThat(consumer.waitForExit(TIMEOUT)).isOne();
            assertThat(consumer.readLogTail()).contains("may belong to another topic");
        }
    }

    @Test
    void advancesOffsetsBehindAnInterceptorThatOmitsThem() {
        writeTransaction(10, true);
        try (JavaProcess consumer = startConsumer("interceptor.classes=" + RecordsOnlyInterceptor.class.getName())) {
            Polling.waitUntil("the table", TIMEOUT, () -> {
                consumer.checkAlive();
                return TableSnapshot.find(database.getSnapshot(), topic).isPresent();
            });
        }
        try (JavaProcess consumer = startConsumer()) {
            waitForOffset(consumer, 11);
        }
        assertThat(countRows()).isEqualTo(10);
    }

    @Test
    void copiesMorePartitionsThanOneCommitCanAdvance() throws Exception {
        int partitionCount = 1001;
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCount)))
                .all()
                .get();
        List<TopicPartition> partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
        try (Producer<String, String> producer = new KafkaProducer<>(
                Map.of(
                        "bootstrap.servers",
                        broker.address(),
                        "max.in.flight.requests.per.connection",
                        1,
                        "enable.idempotence",
                        false),
                new StringSerializer(),
                new StringSerializer())) {
            for (int round = 0; round < 2; round++) {
                for (Future<?> result : partitions.stream()
                        .map(target -> producer.send(new ProducerRecord<>(topic, target.partition(), "key", "value")))
                        .toList()) {
                    result.get();
                }
            }
        }
        admin.deleteRecords(Maps.toMap(partitions, unused -> RecordsToDelete.beforeOffset(1)))
                .all()
                .get();

        try (JavaProcess consumer = startConsumer("max.poll.records=5000")) {
            Polling.waitUntil("the end of each partition", TIMEOUT, () -> {
                consumer.checkAlive();
                return database.getSnapshot().listOffsets(topic + "/").stream()
                                .filter(offset -> offset.value() == 2)
                                .count()
                        == partitionCount;
            });
        }
        assertThat(countRows()).isEqualTo(partitionCount);
    }

    @Test
    void documentedClassPathHasTheCompressionLibraries() throws Exception {
        String manual = Files.readString(Path.of("../../docs/streaming.md"));
        for (String name :
                List.of(KafkaProducer.class.getName(), "net.jpountz.lz4.LZ4Factory", "org.xerial.snappy.Snappy")) {
            URL jar = Class.forName(name, false, getClass().getClassLoader())
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation();
            assertThat(manual).contains(":" + Path.of(jar.toURI()).getFileName());
        }
    }

    private static void resetOffset(String name) {
        database.newCommit()
                .resetOffset(name, database.getSnapshot().getOffset(name), 0)
                .commit();
    }

    private void writeTransaction(int recordCount, boolean isCommitted) {
        try (Producer<String, String> producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.address(), "transactional.id", topic),
                new StringSerializer(),
                new StringSerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            for (int index = 0; index < recordCount; index++) {
                producer.send(new ProducerRecord<>(
                        topic, partition, 1234L, "key", "x".repeat(1000), List.of(new RecordHeader("trace", new byte[] {
                            1
                        }))));
            }
            producer.flush();
            if (isCommitted) {
                producer.commitTransaction();
            } else {
                producer.abortTransaction();
            }
        }
    }

    private JavaProcess startConsumer(String... properties) {
        String name = "consumer-" + consumerCount++;
        return new JavaCommand(KafkaToTable.class.getName(), directory.resolve(name + ".log"))
                .credentials(cluster.getCredentials())
                .addJvmOptions(List.of("--add-opens=java.base/java.nio=ALL-UNNAMED", "-Xmx256m", "-XX:+UseSerialGC"))
                .addArguments(List.of(cluster.getEndpoints(), "acme", broker.address(), topic, "group.id=" + name))
                .addArguments(List.of(properties))
                .start();
    }

    private void waitForOffset(JavaProcess consumer, long expectedOffset) {
        Polling.waitUntil("offset " + expectedOffset, TIMEOUT, () -> {
            consumer.checkAlive();
            return database.getSnapshot().getOffset(topic + "/0") == expectedOffset;
        });
    }

    private long countRows() {
        return TableSnapshot.open(database.getSnapshot(), topic).computeSize().rowCount();
    }
}
