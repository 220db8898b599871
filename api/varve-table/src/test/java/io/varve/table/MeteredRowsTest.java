package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.ReadRows;
import io.varve.protocol.v1.RowPage;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.TinyIntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Test;

/** The table code reports what it uses, and can be aborted at any report. */
class MeteredRowsTest {
    private static final Column NESTED = new Column(
            "v", new ColumnType("STRUCT(m MAP(VARCHAR, DECIMAL(4,1)[2]), u UNION(b BOOLEAN, i UUID), s VARCHAR)[]"));

    /** Throws at the report with the index {@code failingReport}. */
    private static final class FailingMeter extends WorkMeter {
        private int remainingReportCount;

        FailingMeter(int failingReport) {
            remainingReportCount = failingReport;
        }

        <T> T run(Supplier<T> step) {
            return runMetered(step);
        }

        @Override
        protected void onCheckpoint() {
            if (remainingReportCount-- == 0) {
                throw new CancellationException();
            }
        }

        @Override
        protected void ensureReserved(long totalBytes) {
            onCheckpoint();
        }

        @Override
        protected void runInTurns(Runnable computation) {
            computation.run();
        }
    }

    @Test
    void abortedConversionLeaksNoNativeMemory() {
        ByteString table = ByteString.copyFrom(TableSchema.of(NESTED).toMetadata());
        ByteString rows = encodeText("[{'m': {k=[1.5, NULL]}, 'u': true, 's': x}, NULL]");
        byte[] content = decompressBlock(RowCodec.encodeRows(table, rows).getBlocks(0));
        ReadRows read = ReadRows.newBuilder().setTableMetadata(table).build();
        assertThat(countAborts(() -> RowCodec.encodeRows(table, rows))).isGreaterThan(20);
        assertThat(countAborts(() -> decodeRows(read, content))).isGreaterThan(20);
    }

    @Test
    void pagesOfWidenedColumnsConvertOnlyTheirOwnRows() {
        int rowCount = 3_000_000;
        Column narrow = new Column("v", new ColumnType("TINYINT"));
        byte[] content;
        try (BufferAllocator allocator = new RootAllocator();
                TinyIntVector values = new TinyIntVector("v", allocator)) {
            values.allocateNew(rowCount);
            IntStream.range(0, rowCount).forEach(row -> values.set(row, row % 101));
            values.setValueCount(rowCount);
            content = EncodedBlock.encodeRows(BlockSchema.ofColumns(List.of(narrow)), VectorSchemaRoot.of(values))
                    .content;
        }
        StoredSchema widened =
                StoredSchema.ofNewTable(TableSchema.of(narrow)).widenColumn("v", new ColumnType("HUGEINT"));
        ReadRows.Builder read = ReadRows.newBuilder().setTableMetadata(ByteString.copyFrom(widened.toMetadata()));
        for (int firstRow : List.of(1000, rowCount - 7)) {
            byte[] frame = decodeRows(read.setFirstRow(firstRow).build(), content)
                    .getCompressedRows()
                    .toByteArray();
            byte[] page = Zstd.decompress(frame, (int) Zstd.getFrameContentSize(frame));
            ArrowArray array =
                    ArrowBlock.parseContent(page, page.length).getColumns().get("v");
            assertThat(array.length()).isEqualTo(Math.min(rowCount - firstRow, 8 * BlockBuilder.TARGET_BYTES / 257));
            int last = array.length() - 1;
            assertThat(array.getBytes(last)[0]).isEqualTo((byte) ((firstRow + last) % 101));
        }
    }

    @Test
    void columnLookupsAreLinearInTheColumnCount() {
        assertThat(measureLookupBytes(4000)).isLessThan(8 * measureLookupBytes(1000));
    }

    private static RowPage decodeRows(ReadRows read, byte[] content) {
        return new PageReader(read.toBuilder().setBlockId(1).build())
                .decodeRows(
                        BlockDescriptor.getDefaultInstance(),
                        FetchedContent.ofWholeBlock(
                                content.length, target -> System.arraycopy(content, 0, target, 0, content.length)));
    }

    /** Names in upper case make each comparison allocate, so the bytes count the comparisons. */
    private static long measureLookupBytes(int columnCount) {
        TableSchema schema = new TableSchema(IntStream.range(0, columnCount)
                .mapToObj(index -> new Column("COLUMN" + index, ColumnType.DOUBLE))
                .toList());
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        List<Column> found = schema.columns().stream()
                .map(column -> schema.getColumn(column.name()))
                .toList();
        long byteCount = threads.getCurrentThreadAllocatedBytes() - startBytes;
        assertThat(found).isEqualTo(schema.columns());
        return byteCount;
    }

    /** An allocator that is closed with memory in use throws {@link IllegalStateException}. */
    private static int countAborts(Supplier<?> conversion) {
        for (int report = 0; ; report++) {
            FailingMeter meter = new FailingMeter(report);
            try {
                meter.run(conversion);
            } catch (RuntimeException e) {
                assertThat(Throwables.getStackTraceAsString(e)).doesNotContain("leaked");
            }
            if (meter.remainingReportCount >= 0) {
                return report;
            }
        }
    }

    private static byte[] decompressBlock(NewBlock block) {
        return BlockCodec.decompressContent(
                "Block", block.getData(), block.getUncompressedSize(), block.getContentHash());
    }

    private static ByteString encodeText(String value) {
        try (BufferAllocator allocator = new RootAllocator();
                VarCharVector text = new VarCharVector("v", allocator)) {
            text.setSafe(0, value.getBytes(UTF_8));
            text.setValueCount(1);
            return ByteString.copyFrom(EncodedBlock.encodeRows(
                            BlockSchema.ofColumns(List.of(new Column("v", ColumnType.VARCHAR))),
                            VectorSchemaRoot.of(text))
                    .content);
        }
    }
}
