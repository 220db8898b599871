package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Isolated("It changes Arrow's static empty buffer")
class NestedVectorTest {
    @AutoClose
    private final BufferAllocator allocator = new RootAllocator();

    @AfterEach
    void resetEmptyBuffer() {
        allocator.getEmpty().clear();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            MAP(STRUCT(a VARCHAR, b VARCHAR), BIGINT) | {{'a': x, 'b': y}=5}     | MAP(STRUCT(b VARCHAR, a VARCHAR), BIGINT)            | {{'a': x, 'b': y}=5}
            MAP(STRUCT(a VARCHAR, b VARCHAR), BIGINT) | {{'a': x, 'b': y}=5}     | MAP(STRUCT(c BOOLEAN, a VARCHAR, b VARCHAR), BIGINT) | {{'a': x, 'b': y}=5}
            STRUCT(value VARCHAR, key VARCHAR)[]      | [{'key': k, 'value': v}] | MAP(VARCHAR, VARCHAR)                                | {k=v}
            MAP(VARCHAR, VARCHAR)                     | {k=v}                    | STRUCT(value VARCHAR, key VARCHAR)[]                 | [{'key': k, 'value': v}]
            """)
    void matchesFieldsByName(String sourceType, String sourceText, String targetType, String expectedText) {
        try (VectorSchemaRoot source = parseRow(sourceType, sourceText);
                VectorSchemaRoot expected = parseRow(targetType, expectedText);
                VectorSchemaRoot actual = convertRows(source, targetType)) {
            assertThat(actual.contentToTSVString()).isEqualTo(expected.contentToTSVString());
        }
    }

    @Test
    void refusesUnionWhoseMembersHaveOtherTags() {
        try (VectorSchemaRoot source = parseRow("UNION(a BIGINT, b BIGINT)", "{'a': NULL}")) {
            assertThatThrownBy(() ->
                            convertRows(source, "UNION(b BIGINT, a BIGINT)").close())
                    .hasMessageContaining("Column 'x' has values of type UNION");
        }
    }

    @Test
    void loadsVectorWhileAnotherThreadSerializesEmptyList() {
        try (VectorSchemaRoot rows = parseRow("BIGINT", "7");
                FieldVector target = rows.getVector(0).getField().createVector(allocator)) {
            byte[] content = encodeBlock(rows, "BIGINT").content;
            allocator.getEmpty().writerIndex(Integer.BYTES);
            ArrowBlock.parseContent(content, content.length)
                    .getColumns()
                    .get("x")
                    .loadVector(target);
            assertThat(target.getObject(0)).isEqualTo(7L);
        }
    }

    /** The hash is that of release 0.3.0 on one thread, which its idempotency keys have stored. */
    @Test
    void keepsRowHashOfEmptyNestedList() {
        try (VectorSchemaRoot rows = parseRow("BIGINT[][]", "[]")) {
            assertThat(encodeBlock(rows, "BIGINT[][]").hashRows()).isEqualTo("1045145ba1a58d2e025cc8724b64de6b");
        }
    }

    @Test
    void encodesEqualBytesWhileAnotherThreadSerializesEmptyList() {
        Column column = new Column("x", new ColumnType("STRUCT(a BIGINT)"));
        BlockSchema schema = BlockSchema.ofColumns(List.of(column));
        try (FieldVector vector = column.toField().createVector(allocator)) {
            // The encoder asks for the row count after it has listed the buffers.
            VectorSchemaRoot interleaved = new VectorSchemaRoot(List.of(vector)) {
                @Override
                public int getRowCount() {
                    allocator.getEmpty().writerIndex(Integer.BYTES);
                    return super.getRowCount();
                }
            };
            byte[] expected = EncodedBlock.encodeRows(schema, VectorSchemaRoot.of(vector)).content;
            assertThat(EncodedBlock.encodeRows(schema, interleaved).content).isEqualTo(expected);
        }
    }

    @Test
    void callerCanSerializeEmptyListsWithoutChangingEmptyBuffer() {
        try (VectorSchemaRoot rows = parseRow("BIGINT[][]", "[]")) {
            assertThat(rows.getVector(0).getChildrenFromFields().get(0).getFieldBuffers())
                    .hasSize(2);
            assertThat(allocator.getEmpty().writerIndex()).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        UNION(n INTEGER, s VARCHAR) | {"n": 5}       | {'s': '{"n": 5}'}
        INTERVAL                    | -3000001:00:00 | -125000 days -01:00:00
        """)
    void readsSqlTextOfFirstRelease(String type, String storedText, String expectedText) {
        Column column = new Column("x", new ColumnType(type));
        try (VectorSchemaRoot stored = parseRow("VARCHAR", storedText);
                VectorSchemaRoot expected = parseRow(type, expectedText);
                FieldVector actual = column.toField().createVector(allocator)) {
            byte[] content = encodeBlock(stored, "VARCHAR").content;
            new DecodedBlock(ArrowBlock.parseContent(content, content.length))
                    .readColumn(StoredSchema.ofNewTable(TableSchema.of(column)), column, actual, new BitSet());
            actual.setValueCount(1);
            assertThat(actual.getObject(0)).isEqualTo(expected.getVector(0).getObject(0));
        }
    }

    @Test
    void refusesNullCountThatContradictsBitmap() {
        Column column = new Column("x", ColumnType.BIGINT);
        try (VectorSchemaRoot rows = parseRow("BIGINT", "7")) {
            rows.setRowCount(3);
            byte[] content = EncodedBlock.encodeRows(BlockSchema.ofColumns(List.of(column)), rows).content;
            content[Bytes.indexOf(content, new byte[] {3, 0, 0, 0, 0, 0, 0, 0, 2}) + Long.BYTES] = 3;
            assertThatThrownBy(() -> RowCodec.encodeRows(ByteString.EMPTY, ByteString.copyFrom(content)))
                    .hasMessageContaining("does not match its null count 3");
        }
    }

    private EncodedBlock encodeBlock(VectorSchemaRoot rows, String type) {
        return BlockBuilder.encodeBlocks(rows, List.of(new Column("x", new ColumnType(type))), allocator)
                .get(0);
    }

    private VectorSchemaRoot parseRow(String type, String text) {
        try (VarCharVector vector = new VarCharVector("x", allocator)) {
            vector.setSafe(0, text.getBytes(UTF_8));
            vector.setValueCount(1);
            return convertRows(VectorSchemaRoot.of(vector), type);
        }
    }

    private VectorSchemaRoot convertRows(VectorSchemaRoot rows, String type) {
        return ArrowRows.convertRows(
                rows, ArrowRows.NO_DICTIONARIES, TableSchema.of(new Column("x", new ColumnType(type))), allocator);
    }
}
