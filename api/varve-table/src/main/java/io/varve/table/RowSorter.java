package io.varve.table;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.varve.protocol.runtime.WorkMeter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.jspecify.annotations.Nullable;

/**
 * A stable external merge sort of rows, ascending and with nulls last. It sorts runs in memory, writes them to one temporary
 * file in chunks, and merges them with one chunk of each in memory. The file has no name while it is open.
 */
final class RowSorter implements AutoCloseable {
    private static final int MAX_BATCH_ROW_COUNT = 1 << 16;
    private static final int CHUNKS_PER_RUN = 256;
    /** The heap of one {@link Row} with a short key. */
    private static final int ROW_BYTES = 72;

    /** Recording the positions takes 8 bytes for each row. */
    private final long maxRecordedRowCount = Math.min(
            Integer.MAX_VALUE - 8,
            (WorkMeter.isMetered()
                            ? WorkMeter.getMaxBytes()
                            : Runtime.getRuntime().maxMemory())
                    / 64);

    private final TableSchema schema;
    private final int[] keyIndexes;
    private final long maxRunBytes;
    private final Consumer<VectorSchemaRoot> consumer;
    private final BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE);
    private final Set<Batch> batches = new HashSet<>();
    private final List<Row> rows = new ArrayList<>();
    private final List<Run> runs = new ArrayList<>();
    private long runBytes;
    private @Nullable FileChannel file;
    private long addedRowCount;
    private int passedRowCount;
    private int @Nullable [] positions;

    /** Rows in memory. It has identity semantics. */
    private static final class Batch {
        final VectorSchemaRoot vectors;
        final long meanRowBytes;

        Batch(VectorSchemaRoot vectors) {
            this.vectors = vectors;
            long byteCount = vectors.getFieldVectors().stream()
                    .mapToLong(FieldVector::getBufferSize)
                    .sum();
            meanRowBytes = ROW_BYTES + byteCount / vectors.getRowCount();
        }
    }

    /** {@code prefix} holds the first bytes of {@code key}, so that most comparisons need no second memory access. */
    private static final class Row implements Comparable<Row> {
        final long prefix;
        final byte[] key;
        final Batch batch;
        final int index;

        /** The number of rows that were added earlier, while positions are recorded. */
        int ordinal;

        Row(byte[] key, Batch batch, int index) {
            long bits = 0;
            for (int position = 0; position < Long.BYTES; position++) {
                bits = bits << 8 | (position < key.length ? key[position] & 0xff : 0);
            }
            prefix = bits;
            this.key = key;
            this.batch = batch;
            this.index = index;
        }

        @Override
        public int compareTo(Row other) {
            return prefix != other.prefix
                    ? Long.compareUnsigned(prefix, other.prefix)
                    : Arrays.compareUnsigned(key, other.key);
        }
    }

    /** The unread part of a run in the file. */
    private static final class Run {
        final int index;
        final Queue<Long> chunkOffsets = new ArrayDeque<>();
        final Queue<Row> loadedRows = new ArrayDeque<>();

        /** Those of the run's rows, in order. */
        int[] ordinals = {};

        int mergedRowCount;

        Run(int index) {
            this.index = index;
        }
    }

    /** {@code keyColumns} that {@code schema} lacks are null. {@code consumer} gets the sorted rows, and does not own them. */
    RowSorter(TableSchema schema, List<Column> keyColumns, long maxRunBytes, Consumer<VectorSchemaRoot> consumer) {
        this.schema = schema;
        keyIndexes = keyColumns.stream()
                .mapToInt(schema.columns()::indexOf)
                .filter(index -> index >= 0)
                .toArray();
        this.maxRunBytes = maxRunBytes;
        this.consumer = consumer;
    }

    /** A node's share for one database is smaller than a client's heap. */
    static long getDefaultRunBytes() {
        return WorkMeter.isMetered()
                ? Math.min(64 << 20, WorkMeter.getMaxBytes() / 8)
                : Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);
    }

    /** Copies {@code source}, which has the layouts of the schema. */
    void addRows(VectorSchemaRoot source) {
        for (int start = 0; start < source.getRowCount(); start += MAX_BATCH_ROW_COUNT) {
            int firstRow = start;
            int count = Math.min(MAX_BATCH_ROW_COUNT, source.getRowCount() - start);
            Batch batch = addBatch(ArrowRows.createRows(
                    schema.columns(),
                    count,
                    allocator,
                    (target, index) -> new VectorAppender(
                                    source.getVector(index),
                                    target,
                                    schema.columns().get(index).type(),
                                    ArrowRows.NO_DICTIONARIES)
                            .appendRange(firstRow, 0, count)));
            for (Row row : listRows(batch)) {
                row.ordinal = (int) addedRowCount++;
                rows.add(row);
            }
            runBytes += batch.meanRowBytes * count;
            if (runBytes >= maxRunBytes) {
                spillRun();
            }
        }
    }

    /** Passes all rows to the consumer. */
    void flushRows() {
        if (addedRowCount <= maxRecordedRowCount) {
            WorkMeter.reserveBytes(Integer.BYTES * addedRowCount);
            positions = new int[(int) addedRowCount];
        }
        if (runs.isEmpty()) {
            Arrays.stream(sortRun(consumer)).forEach(this::recordPosition);
        } else {
            spillRun();
            mergeRuns();
        }
    }

    /** After {@link #flushRows}, returns the position in the result of each row as it was added, or null if there were too many. */
    int @Nullable [] getPositions() {
        return positions;
    }

    private void recordPosition(int ordinal) {
        if (positions != null) {
            positions[ordinal] = passedRowCount++;
        }
    }

    @Override
    public void close() {
        List.copyOf(batches).forEach(this::releaseBatch);
        allocator.close();
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw describeFileError(e);
        }
    }

    private Batch addBatch(VectorSchemaRoot vectors) {
        Batch batch = new Batch(vectors);
        batches.add(batch);
        WorkMeter.reserveBytes((long) ROW_BYTES * vectors.getRowCount());
        return batch;
    }

    private void releaseBatch(Batch batch) {
        WorkMeter.releaseBytes((long) ROW_BYTES * batch.vectors.getRowCount());
        batches.remove(batch);
        batch.vectors.close();
    }

    private List<Row> listRows(Batch batch) {
        IntFunction<byte[]> encoder = SortKeys.createRowEncoder(Arrays.stream(keyIndexes)
                .mapToObj(index -> ArrowArray.ofVector(batch.vectors.getVector(index)))
                .toList());
        List<Row> result = new ArrayList<>(batch.vectors.getRowCount());
        for (int index = 0; index < batch.vectors.getRowCount(); index++) {
            WorkMeter.recordWork(0);
            result.add(new Row(encoder.apply(index), batch, index));
        }
        return result;
    }

    /** Returns the ordinals of the rows in their new order, or none if positions are not recorded. */
    private int[] sortRun(Consumer<VectorSchemaRoot> target) {
        Row[] sorted = rows.toArray(Row[]::new);
        if (WorkMeter.isMetered()) {
            Arrays.sort(sorted, (first, second) -> {
                WorkMeter.recordWork(0);
                return first.compareTo(second);
            });
        } else {
            Arrays.parallelSort(sorted);
        }
        List<Row> chunk = new ArrayList<>();
        long chunkBytes = 0;
        for (int index = 0; index < sorted.length; index++) {
            chunk.add(sorted[index]);
            chunkBytes += sorted[index].batch.meanRowBytes;
            if (chunkBytes >= maxRunBytes / CHUNKS_PER_RUN || index == sorted.length - 1) {
                gatherRows(chunk, target);
                chunkBytes = 0;
            }
        }
        List.copyOf(batches).forEach(this::releaseBatch);
        rows.clear();
        runBytes = 0;
        return addedRowCount <= maxRecordedRowCount
                ? Arrays.stream(sorted).mapToInt(row -> row.ordinal).toArray()
                : new int[0];
    }

    private void spillRun() {
        Run run = new Run(runs.size());
        runs.add(run);
        run.ordinals = sortRun(chunk -> {
            try (ArrowRecordBatch message = RecordBatches.unloadRows(chunk)) {
                if (file == null) {
                    file = FileChannel.open(Files.createTempFile("varve-sort", null), READ, WRITE, DELETE_ON_CLOSE);
                }
                run.chunkOffsets.add(file.position());
                MessageSerializer.serialize(new WriteChannel(file), message);
            } catch (IOException e) {
                throw describeFileError(e);
            }
        });
    }

    private void mergeRuns() {
        Queue<Run> heads = new PriorityQueue<>(
                Comparator.comparing((Run run) -> run.loadedRows.element()).thenComparingInt(run -> run.index));
        runs.stream().filter(this::loadChunk).forEach(heads::add);
        List<Row> chunk = new ArrayList<>();
        List<Batch> consumedBatches = new ArrayList<>();
        long chunkBytes = 0;
        for (Run run = heads.poll(); run != null; run = heads.poll()) {
            Row row = run.loadedRows.remove();
            if (positions != null) {
                recordPosition(run.ordinals[run.mergedRowCount++]);
            }
            chunk.add(row);
            chunkBytes += row.batch.meanRowBytes;
            if (run.loadedRows.isEmpty()) {
                consumedBatches.add(row.batch);
            }
            if (!run.loadedRows.isEmpty() || loadChunk(run)) {
                heads.add(run);
            }
            if (chunkBytes >= BlockBuilder.TARGET_BYTES || heads.isEmpty()) {
                gatherRows(chunk, consumer);
                consumedBatches.forEach(this::releaseBatch);
                consumedBatches.clear();
                chunkBytes = 0;
            }
        }
        runs.clear();
    }

    /** Returns false at the end of {@code run}. */
    private boolean loadChunk(Run run) {
        Long offset = run.chunkOffsets.poll();
        if (offset == null) {
            return false;
        }
        try (ArrowRecordBatch message = MessageSerializer.deserializeRecordBatch(
                new ReadChannel(requireNonNull(file).position(offset)), allocator)) {
            VectorSchemaRoot vectors = VectorSchemaRoot.create(schema.toArrowSchema(), allocator);
            new VectorLoader(vectors).load(message);
            RecordBatches.allocateOffsets(vectors.getFieldVectors());
            return run.loadedRows.addAll(listRows(addBatch(vectors)));
        } catch (IOException e) {
            throw describeFileError(e);
        }
    }

    /** Passes a copy of {@code chunk} to {@code target}, and clears it. */
    private void gatherRows(List<Row> chunk, Consumer<VectorSchemaRoot> target) {
        try (VectorSchemaRoot gathered = VectorSchemaRoot.create(schema.toArrowSchema(), allocator)) {
            IntStream columnIndexes = IntStream.range(0, schema.columns().size());
            (WorkMeter.isMetered() ? columnIndexes : columnIndexes.parallel())
                    .forEach(index -> gatherColumn(chunk, index, gathered.getVector(index)));
            gathered.setRowCount(chunk.size());
            RecordBatches.allocateOffsets(gathered.getFieldVectors());
            target.accept(gathered);
        }
        chunk.clear();
    }

    private void gatherColumn(List<Row> chunk, int columnIndex, FieldVector target) {
        ColumnType type = schema.columns().get(columnIndex).type();
        List<FieldVector> sources = Lists.transform(chunk, row -> row.batch.vectors.getVector(columnIndex));
        WorkMeter.recordWork(16L * chunk.size());
        if (!type.isNested()) {
            target.setInitialCapacity(chunk.size());
            target.allocateNew();
            for (int index = 0; index < chunk.size(); index++) {
                target.copyFromSafe(chunk.get(index).index, index, sources.get(index));
            }
            return;
        }
        IdentityHashMap<FieldVector, VectorAppender> appenders = new IdentityHashMap<>();
        for (int index = 0; index < chunk.size(); index++) {
            appenders
                    .computeIfAbsent(
                            sources.get(index),
                            source -> new VectorAppender(source, target, type, ArrowRows.NO_DICTIONARIES))
                    .appendRange(chunk.get(index).index, index, 1);
        }
    }

    private static UncheckedIOException describeFileError(IOException cause) {
        return new UncheckedIOException(
                "Cannot use a temporary file in '%s' to sort rows: %s"
                        .formatted(System.getProperty("java.io.tmpdir"), cause),
                cause);
    }
}
