package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.protocol.v1.KeyFilter;
import io.varve.protocol.v1.KeyRange;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.FixedSizeBinaryVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Test;

class UuidKeysTest {
    private static final TableSchema SCHEMA =
            TableSchema.of(new Column("token", new ColumnType("UUID")), new Column("id", ColumnType.BIGINT));

    @Test
    void metadataWithoutUuidBoundsKeepsThoseOfLaterColumns() {
        byte[] metadata = encodeZeros().metadata;

        assertThat(BlockStatistics.parseMetadata(metadata).bounds()).containsOnlyKeys("token", "id");
        assertThat(BlockStatistics.parseMetadata(BlockStatistics.removeUuidBounds(metadata))
                        .bounds())
                .containsOnlyKeys("id");
    }

    @Test
    void filterSkipsOtherUuidsButNoTextOfAnEarlierRelease() {
        UUID token = new UUID(-1, 5);
        KeyFilter.Builder filter = KeyFilter.newBuilder().setStoredName("token");
        for (List<byte[]> keys :
                List.of(UuidKeys.getTextRange(), UuidKeys.encodeRange(new ColumnRange("token", token, token)))) {
            filter.addRanges(KeyRange.newBuilder()
                    .setLower(ByteString.copyFrom(keys.get(0)))
                    .setUpper(ByteString.copyFrom(keys.get(1))));
        }
        KeyMatcher matcher = KeyMatcher.ofFilter(filter.build());
        byte[] textKey = token.toString().substring(0, SortKeys.MAX_KEY_BYTES).getBytes(UTF_8);

        assertThat(matcher.isSelective()).isTrue();
        assertThat(matcher.mayMatch(BlockStatistics.parseMetadata(encodeZeros().metadata)))
                .isFalse();
        assertThat(matcher.mayMatch(new BlockStatistics(1, Map.of("token", List.of(textKey, textKey)))))
                .isTrue();
    }

    private static EncodedBlock encodeZeros() {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = VectorSchemaRoot.create(SCHEMA.toArrowSchema(), allocator)) {
            ((FixedSizeBinaryVector) rows.getVector(0)).setSafe(0, new byte[16]);
            ((BigIntVector) rows.getVector(1)).setSafe(0, 0);
            rows.setRowCount(1);
            return EncodedBlock.encodeRows(BlockSchema.ofColumns(SCHEMA.columns()), rows);
        }
    }
}
