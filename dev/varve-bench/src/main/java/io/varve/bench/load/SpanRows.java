package io.varve.bench.load;

import static io.varve.bench.load.ContentFormat.SPAN_BYTES;

import com.google.common.hash.Hashing;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.TableSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.ExtensionTypeVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/** Converts between {@link ContentFormat#SPANS} and the rows of a typed table. */
final class SpanRows {
    private static final TableSchema SCHEMA = TableSchema.of(
            new Column("trace_id", new ColumnType("UUID")),
            new Column("request_id", new ColumnType("UUID")),
            new Column("span_id", ColumnType.BIGINT),
            new Column("parent_span_id", ColumnType.BIGINT),
            new Column("name", ColumnType.VARCHAR),
            new Column("start_time", ColumnType.TIMESTAMP_NS));
    private static final BufferAllocator ALLOCATOR = new RootAllocator();
    private static final ThreadLocal<VectorSchemaRoot> ROWS =
            ThreadLocal.withInitial(() -> VectorSchemaRoot.create(SCHEMA.toArrowSchema(), ALLOCATOR));

    private SpanRows() {}

    static byte[] roundToWholeRows(byte[] spans) {
        return Arrays.copyOf(spans, Math.max(1, spans.length / SPAN_BYTES) * SPAN_BYTES);
    }

    /** Returns a hash that is the sum of those of any partition of {@code spans}, so that compaction preserves a table's total. */
    static long sumRowHashes(byte[] spans) {
        long sum = 0;
        for (int offset = 0; offset < spans.length; offset += SPAN_BYTES) {
            sum += Hashing.farmHashFingerprint64()
                    .hashBytes(spans, offset, SPAN_BYTES)
                    .asLong();
        }
        return sum;
    }

    /** The result is valid until this thread's next call. */
    static VectorSchemaRoot convertToRows(byte[] spans) {
        VectorSchemaRoot rows = ROWS.get();
        ((VarCharVector) rows.getVector("name")).setLastSet(-1);
        for (int index = 0, offset = 0; offset < spans.length; index++) {
            for (FieldVector vector : rows.getFieldVectors()) {
                if (vector instanceof TimeStampVector times) {
                    times.setSafe(index, ByteBuffer.wrap(spans).getLong(offset));
                    offset += Long.BYTES;
                } else if (vector instanceof BaseFixedWidthVector values) {
                    int width = values.getTypeWidth();
                    values.setIndexDefined(index);
                    values.getDataBuffer().setBytes((long) index * width, spans, offset, width);
                    offset += width;
                } else {
                    ((VarCharVector) vector).setSafe(index, spans, offset, ContentFormat.SPAN_NAME.length());
                    offset += ContentFormat.SPAN_NAME_BYTES;
                }
            }
        }
        rows.setRowCount(spans.length / SPAN_BYTES);
        return rows;
    }

    /** Reads a typed block with Arrow's own reader. */
    static byte[] convertToSpans(byte[] block) {
        try (ArrowStreamReader reader = new ArrowStreamReader(new ByteArrayInputStream(block), ALLOCATOR)) {
            reader.loadNextBatch();
            VectorSchemaRoot rows = reader.getVectorSchemaRoot();
            byte[] spans = new byte[rows.getRowCount() * SPAN_BYTES];
            for (int index = 0, offset = 0; offset < spans.length; index++) {
                for (FieldVector vector : rows.getFieldVectors()) {
                    if (vector instanceof TimeStampVector times) {
                        ByteBuffer.wrap(spans).putLong(offset, times.get(index));
                        offset += Long.BYTES;
                    } else if (getStorageVector(vector) instanceof BaseFixedWidthVector values) {
                        int width = values.getTypeWidth();
                        values.getDataBuffer().getBytes((long) index * width, spans, offset, width);
                        offset += width;
                    } else {
                        byte[] name = ((VarCharVector) vector).get(index);
                        System.arraycopy(name, 0, spans, offset, name.length);
                        offset += ContentFormat.SPAN_NAME_BYTES;
                    }
                }
            }
            return spans;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static FieldVector getStorageVector(FieldVector vector) {
        return vector instanceof ExtensionTypeVector<?> extension ? extension.getUnderlyingVector() : vector;
    }
}
