package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.varve.protocol.SectionedFrame;
import io.varve.protocol.runtime.WorkMeter;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/**
 * Checks schemas and blocks against one typed table's metadata, for nodes and {@code fsck}. Every check throws {@link
 * IllegalArgumentException} with the cause. Thread-safe.
 */
public final class TableValidator {
    private final StoredSchema schema;
    private final Map<String, ColumnType> storedTypes = new LinkedHashMap<>();

    /** {@code tableMetadata} must satisfy {@link #isTypedTable}. */
    public TableValidator(ByteString tableMetadata) {
        schema = StoredSchema.parseMetadata(tableMetadata);
        schema.listStoredColumns().forEach(column -> storedTypes.put(column.name(), column.type()));
    }

    public int estimateHeapBytes() {
        return storedTypes.values().stream()
                .mapToInt(TableValidator::estimateHeapBytes)
                .sum();
    }

    private static int estimateHeapBytes(ColumnType type) {
        return TypeParser.estimateHeapBytes(type.toSql())
                + type.getChildren().stream()
                        .mapToInt(child -> estimateHeapBytes(child.type()))
                        .sum();
    }

    /** Returns whether {@code tableMetadata} claims to be a schema. */
    public static boolean isTypedTable(ByteString tableMetadata) {
        return StoredSchema.isTypedTable(tableMetadata);
    }

    /** Returns whether {@code blockMetadata} claims that its block holds rows. */
    public static boolean isTypedBlock(ByteString blockMetadata) {
        return BlockStatistics.hasHeader(blockMetadata.asReadOnlyByteBuffer());
    }

    /** Checks that this schema reads every block that {@code previous} accepted, and that its new types are supported. */
    public void checkSchemaChange(@Nullable TableValidator previous) {
        Set<String> previousNames = previous == null ? Set.of() : Set.copyOf(previous.schema.listStoredNames());
        Set<String> names = Set.copyOf(schema.listStoredNames());
        for (String name : previousNames) {
            checkArgument(
                    names.contains(name),
                    "existing blocks may have the column '%s', which is neither kept nor listed as dropped",
                    name);
        }
        storedTypes.forEach((name, type) -> {
            if (previous != null && previousNames.contains(name)) {
                checkArgument(
                        type.equals(previous.storedTypes.get(name)),
                        "existing blocks may have the column '%s' with a type other than %s",
                        name,
                        type);
            } else {
                checkArgument(
                        type.getKind() != ColumnType.Kind.UNSUPPORTED,
                        "column '%s' has the type %s, which is not the canonical name of a supported type",
                        name,
                        type);
            }
        });
    }

    /** Checks a block that a commit adds, which may have only the table's columns. */
    public void checkNewBlock(byte[] content, int size, ByteString blockMetadata) {
        checkBlock(ArrowBlock.parseContent(content, size), blockMetadata, field -> {
            checkArgument(
                    storedTypes.containsKey(field.getName()),
                    "it has the column '%s'; expected any of %s",
                    field.getName(),
                    storedTypes.keySet());
            return storedTypes.get(field.getName());
        });
    }

    /** Checks a block of the table, which may also have dropped columns. */
    public void checkStoredBlock(byte[] content, ByteString blockMetadata) {
        checkBlock(
                ArrowBlock.parseContent(content, content.length),
                blockMetadata,
                field -> storedTypes.get(field.getName()));
    }

    /** Checks a block against its own schema. A table can read it if {@link #hashColumns} has all of the returned hashes. */
    public static Set<Long> checkStagedBlock(byte[] content, int size, ByteString blockMetadata) {
        Set<Long> hashes = new LinkedHashSet<>();
        checkBlock(ArrowBlock.parseContent(content, size), blockMetadata, field -> {
            ColumnType type = ArrowTypes.inferType(field, ArrowRows.NO_DICTIONARIES);
            hashes.add(hashColumn(new Column(field.getName(), type)));
            return type;
        });
        return hashes;
    }

    /** Checks that a scan can fetch single columns of {@code frame}, if it has sections. */
    public static void checkFrame(ByteString frame, byte[] content, int size) {
        if (SectionedFrame.isSectioned(frame)) {
            BlockSections.checkSections(new SectionedFrame(frame), ArrowBlock.parseContent(content, size));
        }
    }

    /** Returns a hash of the name and type of each column that a new block may have. */
    public List<Long> hashColumns() {
        return schema.listStoredColumns().stream()
                .map(TableValidator::hashColumn)
                .toList();
    }

    private static long hashColumn(Column column) {
        WorkMeter.recordWork(column.type().toSql().length());
        return Hashing.sha256()
                .hashString(column.name() + "\0" + column.type().toSql(), UTF_8)
                .asLong();
    }

    /** {@code types} returns null for a column that no reader uses. */
    private static void checkBlock(ArrowBlock block, ByteString metadata, Function<Field, @Nullable ColumnType> types) {
        BlockStatistics statistics = BlockStatistics.parseMetadata(metadata.toByteArray());
        statistics.checkRowCount(block.getRowCount());
        for (ArrowArray array : block.getColumns().values()) {
            WorkMeter.recordWork(array.length());
            ColumnType type = types.apply(array.field());
            if (type != null) {
                ArrayValidator.checkColumn(array, type);
                statistics.checkBounds(array);
                if (ArrowTypes.holdsSqlText(array.field(), type)) {
                    checkSqlText(array, new Column(array.field().getName(), type));
                }
            }
        }
    }

    private static void checkSqlText(ArrowArray array, Column column) {
        try {
            ValueParser.parseStoredValues(array, column, null, 0, array.length());
        } catch (InexactValueException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }
}
