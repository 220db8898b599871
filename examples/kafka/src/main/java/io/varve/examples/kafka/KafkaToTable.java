package io.varve.examples.kafka;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.OffsetConflictException;
import io.varve.client.Snapshot;
import io.varve.client.UnavailableException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.client.VersionExpiredException;
import io.varve.protocol.security.Credentials;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.Table;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import io.varve.table.WriteOptions;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Copies a Kafka topic to the table of the same name, each record exactly once. Any number of these may run, pause or be
 * killed. Arguments: ENDPOINTS DATABASE BOOTSTRAP_SERVERS TOPIC [KAFKA_PROPERTY=VALUE]...
 */
public final class KafkaToTable implements ConsumerRebalanceListener {
    private static final ColumnType HEADER_TYPE =
            ColumnType.ofStruct(List.of(new Column("key", ColumnType.VARCHAR), new Column("value", ColumnType.BLOB)));
    private static final TableSchema SCHEMA = TableSchema.of(
            new Column("kafka_partition", ColumnType.BIGINT),
            new Column("kafka_offset", ColumnType.BIGINT),
            new Column("value", ColumnType.BLOB),
            new Column("key", ColumnType.BLOB),
            new Column("timestamp_ms", ColumnType.BIGINT),
            new Column("headers", ColumnType.ofList(HEADER_TYPE)));
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);

    /** A commit changes at most 1,000 offsets, and a partition has two. */
    private static final int MAX_PARTITIONS_PER_COMMIT = 500;

    // A position has three parts. Their offsets are TOPIC/PARTITION, leader-epoch:TOPIC/PARTITION and topic-id:TOPIC.
    private static final String EPOCH_PREFIX = "leader-epoch:";
    private static final String TOPIC_ID_PREFIX = "topic-id:";

    private final Database database;
    private Table table;
    private final Consumer<byte[], byte[]> consumer;
    private final Admin admin;
    private final String topic;
    private Map<String, Long> storedOffsets = new HashMap<>();
    private long topicIdHash;
    /** The version of the last read of the offsets. */
    private long readVersion;
    /** The last version that was seen with the id of this topic, or -1. */
    private long identifiedVersion = -1;

    private KafkaToTable(Database database, Consumer<byte[], byte[]> consumer, Admin admin, String topic) {
        this.database = database;
        this.table = new Table(database, topic);
        this.consumer = consumer;
        this.admin = admin;
        this.topic = topic;
    }

    public static void main(String[] arguments) throws InterruptedException, ExecutionException {
        Map<String, Object> properties = new HashMap<>(Map.of(
                "bootstrap.servers",
                arguments[2],
                "group.id",
                "varve-" + arguments[1],
                // The group only assigns partitions. The offsets are in Varve.
                "enable.auto.commit",
                false,
                // Fails, and skips nothing, if Kafka has deleted records that were not stored.
                "auto.offset.reset",
                "none",
                "isolation.level",
                "read_committed"));
        for (int index = 4; index < arguments.length; index++) {
            String[] property = arguments[index].split("=", 2);
            properties.put(property[0], property[1]);
        }
        try (VarveClient client = VarveClient.builder()
                        .endpoints(arguments[0])
                        .credentials(Credentials.fromEnvironment())
                        .build();
                Admin admin = Admin.create(properties);
                Consumer<byte[], byte[]> consumer =
                        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            new KafkaToTable(client.getDatabase(arguments[1]), consumer, admin, arguments[3]).copyRecords();
        }
    }

    private void copyRecords() throws InterruptedException, ExecutionException {
        topicIdHash = fetchTopicIdHash();
        consumer.subscribe(List.of(topic), this);
        long refreshNanos = System.nanoTime();
        while (true) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(REFRESH_INTERVAL);
            // Ids never repeat, so an unchanged id proves that the records came from the same log.
            checkTopicId(fetchTopicIdHash());
            try {
                commitRecords(records);
            } catch (OffsetConflictException | UncertainOutcomeException | UnavailableException e) {
                // An uncertain commit needs no resolve: if it lands later, the next one is refused.
                System.err.println("Continuing from the stored offsets after " + e);
                seekToStoredOffsets();
            }
            if (System.nanoTime() - refreshNanos > REFRESH_INTERVAL.toNanos()) {
                // No commit would notice a restore or a reset of an idle partition.
                refreshNanos = System.nanoTime();
                Map<String, Long> offsets = readStoredOffsets();
                if (consumer.assignment().stream()
                        .map(KafkaToTable::getOffsetName)
                        .flatMap(name -> Stream.of(name, EPOCH_PREFIX + name, TOPIC_ID_PREFIX + topic))
                        .anyMatch(name -> !Objects.equals(offsets.get(name), storedOffsets.get(name)))) {
                    seekToStoredOffsets();
                }
            }
        }
    }

    private void addMissingColumns() {
        for (Column column : SCHEMA.columns()) {
            try {
                if (lacksColumn(column)) {
                    table.addColumn(column, WriteOptions.DEFAULT);
                }
            } catch (TableException e) {
                // Another consumer may have added it.
                if (lacksColumn(column)) {
                    throw e;
                }
            }
        }
    }

    private boolean lacksColumn(Column column) {
        return TableSnapshot.find(database.getSnapshot(), topic)
                .filter(snapshot ->
                        snapshot.getSchema().findColumn(column.name()).isEmpty())
                .isPresent();
    }

    private void commitRecords(ConsumerRecords<byte[], byte[]> records) {
        // Aborted records and transaction markers advance a position without any record.
        Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>(records.nextOffsets());
        // An interceptor can return records without their next offsets.
        for (TopicPartition partition : records.partitions()) {
            for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
                positions.merge(
                        partition,
                        new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), ""),
                        BinaryOperator.maxBy(Comparator.comparingLong(OffsetAndMetadata::offset)));
            }
        }
        for (List<TopicPartition> partitions : Iterables.partition(positions.keySet(), MAX_PARTITIONS_PER_COMMIT)) {
            commitPartitions(
                    partitions.stream()
                            .flatMap(partition -> records.records(partition).stream())
                            .toList(),
                    Maps.filterKeys(positions, Set.copyOf(partitions)::contains));
        }
    }

    private void commitPartitions(
            List<ConsumerRecord<byte[], byte[]>> records, Map<TopicPartition, OffsetAndMetadata> positions) {
        Map<String, Long> nextOffsets = new HashMap<>();
        positions.forEach((partition, next) -> {
            nextOffsets.put(getOffsetName(partition), next.offset());
            // An absent offset is 0, so the stored value is one more than the epoch.
            next.leaderEpoch().ifPresent(epoch -> nextOffsets.put(EPOCH_PREFIX + getOffsetName(partition), epoch + 1L));
        });
        nextOffsets.entrySet().removeIf(next -> next.getValue() <= getStoredOffset(next.getKey()));
        if (!records.isEmpty()) {
            appendRecords(records, nextOffsets);
        } else if (!nextOffsets.isEmpty()) {
            CommitBuilder commit = database.newCommit();
            nextOffsets.forEach((name, value) -> commit.advanceOffset(name, getStoredOffset(name), value));
            commit.commit();
        }
        storedOffsets.putAll(nextOffsets);
    }

    private void appendRecords(List<ConsumerRecord<byte[], byte[]>> records, Map<String, Long> nextOffsets) {
        WriteOptions options = WriteOptions.DEFAULT;
        for (Map.Entry<String, Long> next : nextOffsets.entrySet()) {
            options = options.withOffset(next.getKey(), getStoredOffset(next.getKey()), next.getValue());
        }
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = convertRecords(records, allocator)) {
            try {
                table.append(rows, options);
            } catch (TableException e) {
                addMissingColumns();
                // A handle refuses a name that another column has taken, such as a dropped one that was added again.
                table = new Table(database, topic);
                table.append(rows, options);
            }
        }
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        seekToStoredOffsets();
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        // Each batch is committed before the next poll, so nothing is pending.
    }

    private void seekToStoredOffsets() {
        storedOffsets = readStoredOffsets();
        while (!storedOffsets.containsKey(TOPIC_ID_PREFIX + topic)) {
            storeTopicId();
            storedOffsets = readStoredOffsets();
        }
        checkTopicId(getStoredOffset(TOPIC_ID_PREFIX + topic));
        for (TopicPartition partition : consumer.assignment()) {
            String name = getOffsetName(partition);
            // With the epoch, the next poll fails if an unclean leader election has truncated the stored records.
            Optional<Integer> epoch =
                    Optional.ofNullable(storedOffsets.get(EPOCH_PREFIX + name)).map(value -> (int) (value - 1));
            consumer.seek(partition, new OffsetAndMetadata(getStoredOffset(name), epoch, ""));
        }
    }

    /** Makes one commit. The topic id comes last, and until then TOPIC/start says to which topic the stored beginnings belong. */
    private void storeTopicId() {
        String startName = TOPIC_ID_PREFIX + topic + "/start";
        try {
            Map<String, Long> beginnings = Map.of();
            if (getStoredOffset(startName) == topicIdHash
                    || storedOffsets.keySet().stream().allMatch(name -> name.startsWith(TOPIC_ID_PREFIX))) {
                beginnings = fetchMissingBeginnings();
            } else {
                checkOffsetOrigin();
            }
            boolean isLast = beginnings.size() <= MAX_PARTITIONS_PER_COMMIT;
            CommitBuilder commit = database.newCommit()
                    .expectNoRestoreAfter(readVersion)
                    .resetOffset(TOPIC_ID_PREFIX + topic, 0, isLast ? topicIdHash : 0)
                    .resetOffset(startName, getStoredOffset(startName), isLast ? 0 : topicIdHash);
            beginnings.entrySet().stream()
                    .limit(MAX_PARTITIONS_PER_COMMIT)
                    .forEach(beginning -> commit.advanceOffset(beginning.getKey(), 0, beginning.getValue()));
            commit.commit();
        } catch (OffsetConflictException
                | VersionConflictException
                | UncertainOutcomeException
                | UnavailableException e) {
            System.err.println("Reading the offsets again after " + e);
        }
    }

    /** Offsets without a topic id can be the rest of an unfinished reset, and would skip records of the new topic. */
    private void checkOffsetOrigin() {
        if (identifiedVersion < 0 || mayBeRestored()) {
            throw new IllegalStateException(
                    "The stored offsets have no topic id, and may belong to another topic named '%1$s'. To copy this one from its start, set the offsets %1$s/* and %2$s%1$s/* to 0. To continue from them, set %3$s%1$s to %4$s"
                            .formatted(topic, EPOCH_PREFIX, TOPIC_ID_PREFIX, topicIdHash));
        }
    }

    /** Returns false only if all versions since {@link #identifiedVersion} are retained, and none is a restore. */
    private boolean mayBeRestored() {
        if (readVersion <= identifiedVersion) {
            return true;
        }
        long commitCount = database.listHistory(identifiedVersion, readVersion).toList().stream()
                .filter(version -> version.version() == identifiedVersion
                        || version.restoredVersion().isEmpty())
                .count();
        return commitCount <= readVersion - identifiedVersion;
    }

    /** The first start stores where each partition began, so that no later deletion goes unnoticed. */
    private Map<String, Long> fetchMissingBeginnings() {
        Map<String, Long> beginnings = new HashMap<>();
        List<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                .map(info -> new TopicPartition(topic, info.partition()))
                .toList();
        consumer.beginningOffsets(partitions).forEach((partition, offset) -> {
            if (offset > 0 && !storedOffsets.containsKey(getOffsetName(partition))) {
                beginnings.put(getOffsetName(partition), offset);
            }
        });
        return beginnings;
    }

    private Map<String, Long> readStoredOffsets() {
        while (true) {
            try {
                Snapshot snapshot = database.getSnapshot();
                Map<String, Long> offsets = new HashMap<>();
                for (String prefix : List.of(topic + "/", EPOCH_PREFIX + topic + "/", TOPIC_ID_PREFIX + topic)) {
                    snapshot.listOffsets(prefix).forEach(offset -> offsets.put(offset.name(), offset.value()));
                }
                readVersion = snapshot.getVersion();
                if (offsets.containsKey(TOPIC_ID_PREFIX + topic)) {
                    identifiedVersion =
                            Objects.equals(offsets.get(TOPIC_ID_PREFIX + topic), topicIdHash) ? readVersion : -1;
                }
                return offsets;
            } catch (UnavailableException | VersionExpiredException e) {
                System.err.println("Reading the offsets again after " + e);
            }
        }
    }

    private long getStoredOffset(String name) {
        return storedOffsets.getOrDefault(name, 0L);
    }

    /** Returns a positive number, which an offset can hold. */
    private long fetchTopicIdHash() throws InterruptedException, ExecutionException {
        while (true) {
            try {
                Uuid id = admin.describeTopics(List.of(topic))
                        .allTopicNames()
                        .get()
                        .values()
                        .iterator()
                        .next()
                        .topicId();
                return (id.getMostSignificantBits() ^ id.getLeastSignificantBits()) >>> 1 | 1;
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof RetriableException)) {
                    throw e;
                }
                System.err.println("Reading the topic's id again after " + e.getCause());
                Thread.sleep(1000);
            }
        }
    }

    private void checkTopicId(long actualHash) {
        if (actualHash != topicIdHash) {
            throw new IllegalStateException(
                    "The stored offsets belong to another topic named '%1$s'. To copy this one from its start, set the offsets %1$s/*, %2$s%1$s/* and %3$s%1$s to 0"
                            .formatted(topic, EPOCH_PREFIX, TOPIC_ID_PREFIX));
        }
    }

    private static String getOffsetName(TopicPartition partition) {
        return partition.topic() + "/" + partition.partition();
    }

    private static VectorSchemaRoot convertRecords(
            List<ConsumerRecord<byte[], byte[]>> records, BufferAllocator allocator) {
        VectorSchemaRoot rows = VectorSchemaRoot.create(SCHEMA.toArrowSchema(), allocator);
        int row = 0;
        for (ConsumerRecord<byte[], byte[]> record : records) {
            ((BigIntVector) rows.getVector("kafka_partition")).setSafe(row, record.partition());
            ((BigIntVector) rows.getVector("kafka_offset")).setSafe(row, record.offset());
            ((BigIntVector) rows.getVector("timestamp_ms")).setSafe(row, record.timestamp());
            setBytes(rows.getVector("key"), row, record.key());
            setBytes(rows.getVector("value"), row, record.value());
            setHeaders(
                    (ListVector) rows.getVector("headers"),
                    row,
                    record.headers().toArray());
            row++;
        }
        rows.setRowCount(row);
        return rows;
    }

    private static void setHeaders(ListVector vector, int row, Header[] headers) {
        StructVector elements = (StructVector) vector.getDataVector();
        int index = vector.startNewValue(row);
        for (Header header : headers) {
            elements.setIndexDefined(index);
            setBytes(elements.getChild("key"), index, header.key().getBytes(StandardCharsets.UTF_8));
            setBytes(elements.getChild("value"), index++, header.value());
        }
        vector.endValue(row, headers.length);
    }

    private static void setBytes(FieldVector vector, int index, byte @Nullable [] bytes) {
        if (bytes != null) {
            ((BaseVariableWidthVector) vector).setSafe(index, bytes);
        }
    }
}
