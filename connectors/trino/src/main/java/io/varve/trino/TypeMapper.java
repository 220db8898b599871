package io.varve.trino;

import io.airlift.slice.Slices;
import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.Int128ArrayBlock;
import io.trino.spi.block.MapBlock;
import io.trino.spi.block.RowBlock;
import io.trino.spi.block.VariableWidthBlock;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.NumberType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimeWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import io.trino.spi.type.TypeUtils;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import io.varve.table.ArrowArray;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Maps each column type to Trino. docs/trino.md has the table. */
record TypeMapper(TypeOperators operators) {
    TypeMapping mapType(ColumnType type) {
        return switch (type.getKind()) {
            case BOOLEAN -> NumberMappings.BOOLEAN;
            case INTEGER, DECIMAL, FLOATING_POINT -> NumberMappings.mapNumber(type);
            case DATE, TIME, TIMESTAMP, INTERVAL -> TimeMappings.mapTime(type);
            // Trino's own JSON type reorders keys and drops duplicate ones.
            case VARCHAR, ENUM, JSON, NULL, UNSUPPORTED -> mapBytes(VarcharType.VARCHAR);
            case BLOB -> mapBytes(VarbinaryType.VARBINARY);
            // Both sides keep the 16 bytes in the order of the text.
            case UUID ->
                new TypeMapping(
                        UuidType.UUID,
                        (array, rows) ->
                                new Int128ArrayBlock(rows.getRowCount(), rows.getValidity(), rows.readLongs(array, 2)));
            case FORMATTED_TEXT ->
                switch (type.toSql()) {
                    case "BIGNUM" -> mapText(NumberType.NUMBER, NumberMappings::parseNumber);
                    case "TIME WITH TIME ZONE" ->
                        mapText(TimeWithTimeZoneType.TIME_TZ_MICROS, TimeMappings::parseTimeWithOffset);
                    default -> mapBytes(VarcharType.VARCHAR);
                };
            case LIST, ARRAY -> mapList(mapType(type.getChildType(0)));
            case MAP ->
                mapMap(
                        mapType(type.getChildType(0).getChildType(0)),
                        mapType(type.getChildType(0).getChildType(1)));
            case STRUCT, UNION -> mapStruct(type.getChildren());
        };
    }

    private static TypeMapping mapBytes(Type type) {
        return new TypeMapping(type, TypeMapper::convertBytes);
    }

    private static VariableWidthBlock convertBytes(ArrowArray array, RowSelection rows) {
        int[] offsets = rows.computeOffsets(array);
        return new VariableWidthBlock(
                rows.getRowCount(),
                Slices.wrappedBuffer(rows.readStrings(array, offsets)),
                offsets,
                rows.getValidity());
    }

    /** {@code parser} returns Trino's native form of the value with that text. */
    private static TypeMapping mapText(Type type, Function<String, Object> parser) {
        return new TypeMapping(type, (array, rows) -> {
            VariableWidthBlock texts = convertBytes(array, rows);
            BlockBuilder builder = type.createBlockBuilder(null, rows.getRowCount());
            for (int position = 0; position < rows.getRowCount(); position++) {
                TypeUtils.writeNativeValue(
                        type,
                        builder,
                        rows.isNull(position)
                                ? null
                                : parser.apply(texts.getSlice(position).toStringUtf8()));
            }
            return builder.build();
        });
    }

    private static TypeMapping mapList(TypeMapping element) {
        return new TypeMapping(
                new ArrayType(element.trinoType()),
                (array, rows) -> ArrayBlock.fromElementBlock(
                        rows.getRowCount(),
                        rows.getValidity(),
                        rows.computeOffsets(array),
                        element.convertArray(array.children().getFirst(), rows.selectElements(array))));
    }

    private TypeMapping mapMap(TypeMapping key, TypeMapping value) {
        MapType type = new MapType(key.trinoType(), value.trinoType(), operators);
        return new TypeMapping(type, (array, rows) -> {
            List<ArrowArray> fields = array.children().getFirst().children();
            RowSelection entries = rows.selectElements(array);
            return MapBlock.fromKeyValueBlock(
                    rows.getValidity(),
                    rows.computeOffsets(array),
                    key.convertArray(fields.get(0), entries),
                    value.convertArray(fields.get(1), entries),
                    type);
        });
    }

    private TypeMapping mapStruct(List<Column> fields) {
        List<TypeMapping> mappings =
                fields.stream().map(field -> mapType(field.type())).toList();
        return new TypeMapping(
                RowType.from(IntStream.range(0, fields.size())
                        .mapToObj(index -> RowType.field(
                                fields.get(index).name(), mappings.get(index).trinoType()))
                        .toList()),
                (array, rows) -> RowBlock.fromNotNullSuppressedFieldBlocks(
                        rows.getRowCount(),
                        rows.getValidity(),
                        IntStream.range(0, fields.size())
                                .mapToObj(index -> mappings.get(index)
                                        .convertArray(array.children().get(index), rows))
                                .toArray(Block[]::new)));
    }
}
