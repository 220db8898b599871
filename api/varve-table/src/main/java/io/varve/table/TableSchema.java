package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.varve.client.TableInfo;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.arrow.vector.types.pojo.Schema;

/** The columns of a table. Their names differ in more than case. */
public record TableSchema(List<Column> columns) {
    private static final byte[] METADATA_PREFIX = "varve.table.v1\n".getBytes(UTF_8);

    public TableSchema {
        columns = List.copyOf(columns);
        checkArgument(!columns.isEmpty(), "A table needs at least one column");
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (Column column : columns) {
            checkArgument(names.add(column.name()), "Column '%s' already exists", column.name());
        }
    }

    public static TableSchema of(Column... columns) {
        return new TableSchema(List.of(columns));
    }

    /** Returns the schema of {@code table}, or empty if it holds raw blocks. */
    public static Optional<TableSchema> fromTable(TableInfo table) {
        byte[] metadata = table.getMetadata();
        int offset = METADATA_PREFIX.length;
        if (!Arrays.equals(Arrays.copyOf(metadata, offset), METADATA_PREFIX)) {
            return Optional.empty();
        }
        Schema schema =
                Schema.deserializeMessage(ByteBuffer.wrap(Arrays.copyOfRange(metadata, offset, metadata.length)));
        return Optional.of(new TableSchema(
                schema.getFields().stream().map(Column::fromField).toList()));
    }

    /** Looks up a column regardless of case. */
    public Optional<Column> findColumn(String name) {
        return columns.stream()
                .filter(column -> column.name().equalsIgnoreCase(name))
                .findFirst();
    }

    /** Like {@link #findColumn}, but throws {@link TableException} if there is none. */
    public Column getColumn(String name) {
        return findColumn(name)
                .orElseThrow(() -> new TableException("The table has no column '%s'; its columns are %s"
                        .formatted(name, columns.stream().map(Column::name).toList())));
    }

    public Schema toArrowSchema() {
        return new Schema(columns.stream().map(Column::toField).toList());
    }

    byte[] toMetadata() {
        return Bytes.concat(METADATA_PREFIX, toArrowSchema().serializeAsMessage());
    }
}
