package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Limits;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.BlockPage;
import io.varve.protocol.v1.ChangeSchema;
import io.varve.protocol.v1.EncodedRows;
import io.varve.protocol.v1.KeyFilter;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.RowPage;
import io.varve.table.ColumnType.Kind;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.OutOfMemoryException;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.ArrowType.ArrowTypeID;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.arrow.vector.util.OversizedAllocationException;

/**
 * Converts between a client's untrusted Arrow data and blocks, for nodes. Each method throws {@link
 * IllegalArgumentException} if its arguments are invalid, and its result depends on nothing else.
 */
public final class RowCodec {
    /** Nulls take no space in the input, so only a limit on the vectors bounds the memory and the work for them. */
    private static final long BASE_MEMORY_BYTES = 64 << 20;

    private static final int MEMORY_BYTES_PER_INPUT_BYTE = 8;
    private static final Set<Kind> NUMBERS = EnumSet.of(Kind.INTEGER, Kind.DECIMAL, Kind.FLOATING_POINT);
    private static final Set<ArrowTypeID> UNSUPPORTED_LAYOUTS = EnumSet.of(
            ArrowTypeID.LargeUtf8,
            ArrowTypeID.LargeBinary,
            ArrowTypeID.LargeList,
            ArrowTypeID.Utf8View,
            ArrowTypeID.BinaryView,
            ArrowTypeID.ListView,
            ArrowTypeID.LargeListView,
            ArrowTypeID.RunEndEncoded);

    private RowCodec() {}

    /** Encodes {@code rows} for the table with {@code tableMetadata}, or for a new table if that is empty. */
    public static EncodedRows encodeRows(ByteString tableMetadata, ByteString rows) {
        return runWithAllocator(rows.size(), allocator -> {
            List<ArrowArray> arrays = parseRows(rows);
            StoredSchema schema =
                    tableMetadata.isEmpty() ? createSchema(inferSchema(arrays)) : parseSchema(tableMetadata);
            EncodedRows.Builder result = EncodedRows.newBuilder();
            if (tableMetadata.isEmpty()) {
                result.setNewTableMetadata(UnsafeByteOperations.unsafeWrap(schema.toMetadata()));
            }
            List<Column> stored = selectStoredColumns(schema, arrays);
            OmittedFields omittedFields = new OmittedFields();
            encodeArrays(schema, arrays, stored, omittedFields, allocator)
                    .forEach(block -> result.addBlocks(describeBlock(block))
                            .addRowHashes(UnsafeByteOperations.unsafeWrap(
                                    HexFormat.of().parseHex(block.hashRows()))));
            return result.addAllOmittedFields(omittedFields.listPaths()).build();
        });
    }

    /** Returns {@code block} of {@link #encodeRows} as releases before 0.5.0 encoded it, without bounds for UUIDs. */
    public static NewBlock removeUuidBounds(NewBlock block) {
        return block.toBuilder()
                .setMetadata(ByteString.copyFrom(
                        BlockStatistics.removeUuidBounds(block.getMetadata().toByteArray())))
                .build();
    }

    /** Returns the metadata that results from {@code change}. */
    public static ByteString changeSchema(ChangeSchema change) {
        return runWithAllocator(0, allocator -> {
            StoredSchema schema = parseSchema(change.getTableMetadata());
            String column = change.getColumn();
            StoredSchema changed = switch (change.getChangeCase()) {
                case ADDED_TYPE -> schema.addColumn(new Column(column, new ColumnType(change.getAddedType())));
                case WIDENED_TYPE -> schema.widenColumn(column, new ColumnType(change.getWidenedType()));
                case NEW_NAME -> schema.renameColumn(column, change.getNewName());
                case DROP -> schema.dropColumn(column);
                case SORT_KEY -> schema.withSortKey(change.getSortKey().getColumnsList());
                case CHANGE_NOT_SET -> throw new IllegalArgumentException("the request has no change");
            };
            return UnsafeByteOperations.unsafeWrap(changed.toMetadata());
        });
    }

    /** Like {@link #encodeRows}, but each column gets its present type, whatever its values. */
    static List<EncodedBlock> encodeInTableTypes(StoredSchema schema, ByteString rows) {
        return runWithAllocator(rows.size(), allocator -> {
            List<ArrowArray> arrays = parseRows(rows);
            // This checks that the values suit their columns.
            selectStoredColumns(schema, arrays);
            List<Column> stored = arrays.stream()
                    .map(array -> schema.findStoredColumn(
                                    schema.schema().getColumn(array.field().getName()))
                            .orElseThrow())
                    .toList();
            return encodeArrays(schema, arrays, stored, new OmittedFields(), allocator);
        });
    }

    private static List<ArrowArray> parseRows(ByteString rows) {
        WorkMeter.reserveBytes(rows.size());
        List<ArrowArray> arrays = List.copyOf(ArrowBlock.parseContent(rows.toByteArray(), rows.size())
                .getColumns()
                .values());
        arrays.forEach(RowCodec::checkArray);
        return arrays;
    }

    private static TableSchema inferSchema(List<ArrowArray> arrays) {
        return ArrowRows.inferSchema(
                new Schema(arrays.stream().map(ArrowArray::field).toList()), ArrowRows.NO_DICTIONARIES);
    }

    private static List<Column> selectStoredColumns(StoredSchema schema, List<ArrowArray> arrays) {
        return Streams.zip(
                        inferSchema(arrays).columns().stream(),
                        arrays.stream(),
                        (column, array) -> selectStoredColumn(schema, column, hasOnlyNulls(array)))
                .toList();
    }

    private static List<EncodedBlock> encodeArrays(
            StoredSchema schema,
            List<ArrowArray> arrays,
            List<Column> stored,
            OmittedFields omittedFields,
            BufferAllocator allocator) {
        try (VectorSchemaRoot converted = ArrowRows.createRows(
                stored,
                arrays.get(0).length(),
                allocator,
                (target, index) -> convertArray(
                        arrays.get(index),
                        target,
                        schema.schema().getColumn(arrays.get(index).field().getName()),
                        stored.get(index).type(),
                        omittedFields))) {
            return BlockBuilder.encodeBlocks(converted, stored, allocator);
        }
    }

    /** Returns {@code page} without the blocks whose bounds exclude all rows of {@code filter}. */
    public static BlockPage selectBlocks(BlockPage page, KeyFilter filter) {
        KeyMatcher matcher = KeyMatcher.ofFilter(filter);
        BlockPage.Builder selected = page.toBuilder().clearBlocks();
        for (BlockDescriptor block : page.getBlocksList()) {
            selected.setLastBlockId(block.getId());
            // The client reports a raw block, with its id.
            if (!TableValidator.isTypedBlock(block.getMetadata())
                    || matcher.mayMatch(
                            BlockStatistics.parseMetadata(block.getMetadata().toByteArray()))) {
                selected.addBlocks(block);
            }
        }
        return selected.build();
    }

    /** Returns a page without rows, whose fields are those that {@link PageReader} gives all columns. */
    public static RowPage describeColumns(ByteString tableMetadata) {
        return runWithAllocator(tableMetadata.size(), allocator -> {
            try (BlockBuilder page =
                    new BlockBuilder(parseSchema(tableMetadata).schema().columns(), allocator)) {
                return buildPage(page);
            }
        });
    }

    static RowPage buildPage(BlockBuilder page) {
        byte[] content = page.encodePage();
        WorkMeter.reserveBytes(2L * content.length);
        byte[] frame = BlockCodec.compressContent(content);
        return RowPage.newBuilder()
                .setCompressedRows(UnsafeByteOperations.unsafeWrap(frame))
                .setUncompressedSize(content.length)
                .build();
    }

    static <T> T runWithAllocator(int inputBytes, Function<BufferAllocator, T> conversion) {
        long limit = BASE_MEMORY_BYTES + (long) MEMORY_BYTES_PER_INPUT_BYTE * inputBytes;
        try (BufferAllocator allocator = MeteredAllocator.createAllocator(limit)) {
            return conversion.apply(allocator);
        } catch (OutOfMemoryException | OversizedAllocationException e) {
            throw new IllegalArgumentException("converting the rows needs more than " + limit + " bytes", e);
        } catch (TableException | ArithmeticException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    private static void checkArray(ArrowArray array) {
        try {
            checkLayout(array.field());
            ArrayValidator.checkBuffers(array);
            checkNullCounts(array);
            if (!array.field().getMetadata().containsKey(ArrowTypes.TYPE_KEY)) {
                checkFiniteTimes(array);
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("column '" + array.field().getName() + "' has " + e.getMessage(), e);
        }
    }

    private static void checkNullCounts(ArrowArray array) {
        array.children().forEach(RowCodec::checkNullCounts);
        checkArgument(
                array.nullCount() == 0
                        || array.buffers().isEmpty()
                        || IntStream.range(0, array.length())
                                        .filter(array::isNull)
                                        .count()
                                == array.nullCount(),
                "a validity bitmap that does not match its null count %s",
                array.nullCount());
    }

    /** The bits of DuckDB's infinities are finite times to other programs, such as pandas.Timestamp.max. */
    private static void checkFiniteTimes(ArrowArray array) {
        array.children().forEach(RowCodec::checkFiniteTimes);
        if (array.getType() instanceof ArrowType.Timestamp && ArrowTypes.getUnitNanos(array.getType()) == 1) {
            for (int index = 0; index < array.length(); index++) {
                checkArgument(
                        Math.abs(array.getValues().getLong(8 * index)) != Long.MAX_VALUE || array.isNull(index),
                        "the first or the last time of the nanosecond range, which SQL would read as an infinity");
            }
        }
    }

    private static void checkLayout(Field field) {
        checkArgument(
                !UNSUPPORTED_LAYOUTS.contains(ArrowTypes.getStorageType(field).getTypeID()),
                "the Arrow layout %s; expected one with 32-bit offsets",
                field.getType());
        field.getChildren().forEach(RowCodec::checkLayout);
    }

    static StoredSchema parseSchema(ByteString metadata) {
        checkArgument(
                metadata.size() <= Limits.MAX_TABLE_METADATA_BYTES,
                "the table metadata has %s bytes; the limit is %s",
                metadata.size(),
                Limits.MAX_TABLE_METADATA_BYTES);
        checkArgument(StoredSchema.isTypedTable(metadata), "the table holds raw blocks and has no schema");
        return StoredSchema.parseMetadata(metadata);
    }

    private static StoredSchema createSchema(TableSchema source) {
        return StoredSchema.ofNewTable(new TableSchema(source.columns().stream()
                .map(column -> new Column(
                        column.name(),
                        column.type().mapTypes(type -> type.getKind() == Kind.NULL ? ColumnType.VARCHAR : type)))
                .toList()));
    }

    /** Prefers the type of the values, so that an append has the same row hashes before and after a widening. */
    private static Column selectStoredColumn(StoredSchema schema, Column source, boolean hasOnlyNulls) {
        Column column = schema.schema().getColumn(source.name());
        checkArgument(
                hasOnlyNulls || isConvertible(source.type(), column.type()),
                "column '%s' has values of type %s; expected %s",
                column.name(),
                source.type(),
                column.type());
        return schema.findStoredColumn(new Column(column.name(), source.type()))
                .or(() -> schema.findStoredColumn(column))
                .orElseThrow();
    }

    /** Data frames choose the widths of numbers and the units of times themselves, so there the values decide. */
    static boolean isConvertible(ColumnType source, ColumnType target) {
        return ArrowRows.isConvertible(source, target, (from, to) -> {
            if (to.getKind() == Kind.MAP) {
                return isConvertibleToMap(
                        from,
                        to.getChildType(0).getChildType(0),
                        to.getChildType(0).getChildType(1));
            }
            if (from.getArrowType() instanceof ArrowType.Timestamp first
                    && to.getArrowType() instanceof ArrowType.Timestamp second) {
                return (first.getTimezone() == null) == (second.getTimezone() == null);
            }
            return (from.equals(ColumnType.BLOB) && to.getKind() == Kind.UUID)
                    || (from.getKind() == Kind.TIME && to.getKind() == Kind.TIME)
                    || (NUMBERS.contains(from.getKind()) && NUMBERS.contains(to.getKind()));
        });
    }

    /** A library that lacks the table's schema infers a struct from dictionaries, and a list of lists from pairs. */
    private static boolean isConvertibleToMap(ColumnType source, ColumnType key, ColumnType value) {
        if (source.getKind() == Kind.STRUCT) {
            return key.equals(ColumnType.VARCHAR)
                    && source.getChildren().stream().allMatch(field -> isConvertible(field.type(), value));
        }
        return source.getKind() == Kind.LIST
                && source.getChildType(0).getKind() == Kind.LIST
                && isConvertible(source.getChildType(0).getChildType(0), key)
                && isConvertible(source.getChildType(0).getChildType(0), value);
    }

    /** A data frame's library guesses the type of such a column, also of an empty one, so it fits any. */
    private static boolean hasOnlyNulls(ArrowArray array) {
        return array.nullCount() == array.length();
    }

    private static void convertArray(
            ArrowArray array,
            FieldVector target,
            Column tableColumn,
            ColumnType storedType,
            OmittedFields omittedFields) {
        try (FieldVector source = hasOnlyNulls(array)
                ? new NullVector(array.field().getName(), array.length())
                : array.field().createVector(target.getAllocator())) {
            if (!hasOnlyNulls(array)) {
                array.loadVector(source);
                if (tableColumn.type().isNested()) {
                    omittedFields.addAbsentFields(tableColumn, array.field());
                    omittedFields.addMissingFields(
                            tableColumn, ArrowTypes.inferType(array.field(), ArrowRows.NO_DICTIONARIES));
                }
            }
            Column column = new Column(tableColumn.name(), storedType);
            ArrowRows.convertVector(source, ArrowRows.NO_DICTIONARIES, target, column, omittedFields);
            target.setValueCount(array.length());
            ArrayValidator.checkNewMapKeys(target, column);
        }
    }

    static NewBlock describeBlock(EncodedBlock block) {
        WorkMeter.recordWork(block.content.length);
        WorkMeter.reserveBytes(block.content.length);
        return BlockCodec.compressBlock(block.content, block.getCompressor())
                .setMetadata(UnsafeByteOperations.unsafeWrap(block.metadata))
                .build();
    }
}
