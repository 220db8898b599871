package io.varve.examples.kafka;

import io.varve.client.Database;
import io.varve.client.OffsetConflictException;
import io.varve.client.UnavailableException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.client.VersionExpiredException;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.Table;
import io.varve.table.TableAppender;
import io.varve.table.TableSchema;
import io.varve.table.WriteOptions;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VarBinaryVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Copies a Kafka topic to the table of the same name, each record exactly once. Any number of these may run, pause or be
 * killed. Arguments: ENDPOINTS DATABASE BOOTSTRAP_SERVERS TOPIC [KAFKA_PROPERTY=VALUE]...
 */
public final class KafkaToTable implements ConsumerRebalanceListener {
    private static final TableSchema SCHEMA = TableSchema.of(
            new Column("kafka_partition", ColumnType.BIGINT),
            new Column("kafka_offset", ColumnType.BIGINT),
            new Column("value", ColumnType.BLOB));

    private final Database database;
    private final Table table;
    private final Consumer<byte[], byte[]> consumer;
    private final String topic;
    private final Map<String, Long> storedOffsets = new HashMap<>();

    private KafkaToTable(Database database, Consumer<byte[], byte[]> consumer, String topic) {
        this.database = database;
        this.table = new Table(database, topic);
        this.consumer = consumer;
        this.topic = topic;
    }

    public static void main(String[] arguments) {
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
        try (VarveClient client = VarveClient.connect(arguments[0]);
                Consumer<byte[], byte[]> consumer =
                        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            new KafkaToTable(client.getDatabase(arguments[1]), consumer, arguments[3]).copyRecords();
        }
    }

    private void copyRecords() {
        consumer.subscribe(List.of(topic), this);
        while (true) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofSeconds(10));
            if (records.isEmpty()) {
                // Without a commit, an idle consumer would not notice a restore or a reset.
                seekToStoredOffsets();
                continue;
            }
            try {
                commitRecords(records);
            } catch (OffsetConflictException | UncertainOutcomeException | UnavailableException e) {
                // An uncertain commit needs no resolve: if it lands later, the next one is refused.
                System.err.println("Continuing from the stored offsets after " + e);
                seekToStoredOffsets();
            }
        }
    }

    private void commitRecords(ConsumerRecords<byte[], byte[]> records) {
        Map<String, Long> nextOffsets = new HashMap<>();
        records.forEach(record -> nextOffsets.put(getOffsetName(record.partition()), record.offset() + 1));
        WriteOptions options = WriteOptions.DEFAULT;
        for (Map.Entry<String, Long> next : nextOffsets.entrySet()) {
            options = options.withOffset(next.getKey(), storedOffsets.getOrDefault(next.getKey(), 0L), next.getValue());
        }
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = convertRecords(records, allocator);
                TableAppender appender = table.newAppender(SCHEMA, null)) {
            appender.appendRows(rows);
            appender.commit(options);
        }
        storedOffsets.putAll(nextOffsets);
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
        readStoredOffsets();
        for (TopicPartition partition : consumer.assignment()) {
            Long offset = storedOffsets.get(getOffsetName(partition.partition()));
            if (offset == null) {
                consumer.seekToBeginning(List.of(partition));
            } else {
                consumer.seek(partition, offset);
            }
        }
    }

    private void readStoredOffsets() {
        while (true) {
            try {
                storedOffsets.clear();
                database.getSnapshot()
                        .listOffsets(topic + "/")
                        .forEach(offset -> storedOffsets.put(offset.name(), offset.value()));
                return;
            } catch (UnavailableException | VersionExpiredException e) {
                System.err.println("Reading the offsets again after " + e);
            }
        }
    }

    private String getOffsetName(int partition) {
        return topic + "/" + partition;
    }

    private static VectorSchemaRoot convertRecords(ConsumerRecords<byte[], byte[]> records, BufferAllocator allocator) {
        VectorSchemaRoot rows = VectorSchemaRoot.create(SCHEMA.toArrowSchema(), allocator);
        int row = 0;
        for (ConsumerRecord<byte[], byte[]> record : records) {
            ((BigIntVector) rows.getVector(0)).setSafe(row, record.partition());
            ((BigIntVector) rows.getVector(1)).setSafe(row, record.offset());
            if (record.value() != null) {
                ((VarBinaryVector) rows.getVector(2)).setSafe(row, record.value());
            }
            row++;
        }
        rows.setRowCount(row);
        return rows;
    }
}
