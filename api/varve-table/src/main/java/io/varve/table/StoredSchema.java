package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.varve.client.TableInfo;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * The metadata of a typed table: its schema, and the stored columns that hold each column's values in blocks. A stored name
 * keeps its type forever, so a rename, a drop or a widening rewrites no block.
 *
 * @param storedColumns by column name, oldest first. The last has the column's type
 * @param droppedNames the stored names of dropped columns, which blocks may still have
 * @param renameCount keeps renames from restoring earlier metadata, which a commit in transit may expect
 * @param sortKeyNames the first stored name of each column of the sort key
 */
record StoredSchema(
        TableSchema schema,
        Map<String, List<Column>> storedColumns,
        List<String> droppedNames,
        long renameCount,
        List<String> sortKeyNames) {
    private static final ByteString PLAIN_PREFIX = ByteString.copyFromUtf8("varve.table.v1\n");

    /** Makes a reader that ignores stored names refuse the table. */
    private static final ByteString MAPPED_PREFIX = ByteString.copyFromUtf8("varve.table.v2\n");

    private static final String STORED_NAME_KEY = "varve.stored_name.";
    private static final String STORED_TYPE_KEY = "varve.stored_type.";
    private static final String DROPPED_NAME_KEY = "varve.dropped_name.";
    private static final String RENAME_COUNT_KEY = "varve.rename_count";
    private static final String SORT_COLUMN_KEY = "varve.sort_key.";

    static StoredSchema ofNewTable(TableSchema schema) {
        return new StoredSchema(
                schema,
                schema.columns().stream().collect(Collectors.toMap(Column::name, List::of)),
                List.of(),
                0,
                List.of());
    }

    static boolean isTypedTable(ByteString metadata) {
        return metadata.startsWith(PLAIN_PREFIX) || metadata.startsWith(MAPPED_PREFIX);
    }

    /** Returns empty if {@code table} holds raw blocks. Throws {@link TableException} if its schema is invalid. */
    static Optional<StoredSchema> fromTable(TableInfo table) {
        try {
            return Optional.of(ByteString.copyFrom(table.getMetadata()))
                    .filter(StoredSchema::isTypedTable)
                    .map(StoredSchema::parseMetadata);
        } catch (IllegalArgumentException e) {
            throw new TableException(
                    "Table '%s' has an invalid schema: %s. Drop the table, or restore an earlier version"
                            .formatted(table.getName(), e.getMessage()),
                    e);
        }
    }

    /** Throws {@link IllegalArgumentException} if the metadata of a typed table is invalid. */
    static StoredSchema parseMetadata(ByteString metadata) {
        Schema arrowSchema;
        try {
            arrowSchema = ArrowMessages.readSchema(
                    ByteBuffer.wrap(metadata.substring(PLAIN_PREFIX.size()).toByteArray()));
        } catch (RuntimeException e) {
            throw new IllegalArgumentException("the metadata has no valid Arrow schema message", e);
        }
        List<Column> columns = new ArrayList<>();
        Map<String, List<Column>> storedColumns = new HashMap<>();
        for (Field field : arrowSchema.getFields()) {
            Column column = parseColumn(Strings.nullToEmpty(field.getName()), field, ArrowTypes.TYPE_KEY);
            ArrowTypes.checkField(field, column.type());
            columns.add(column);
            storedColumns.put(column.name(), parseStoredColumns(field, column));
        }
        StoredSchema result = new StoredSchema(
                new TableSchema(columns),
                storedColumns,
                readList(arrowSchema.getCustomMetadata(), DROPPED_NAME_KEY),
                Long.parseLong(arrowSchema.getCustomMetadata().getOrDefault(RENAME_COUNT_KEY, "0")),
                readList(arrowSchema.getCustomMetadata(), SORT_COLUMN_KEY));
        List<String> names = result.listStoredNames();
        checkArgument(Set.copyOf(names).size() == names.size(), "the stored names %s are not distinct", names);
        return result;
    }

    private static Column parseColumn(String name, Field field, String typeKey) {
        String typeName = field.getMetadata().get(typeKey);
        checkArgument(typeName != null, "the field '%s' has no '%s' in its metadata", name, typeKey);
        return new Column(name, new ColumnType(typeName));
    }

    private static List<Column> parseStoredColumns(Field field, Column column) {
        List<Column> stored = new ArrayList<>();
        for (String name : readList(field.getMetadata(), STORED_NAME_KEY)) {
            stored.add(parseColumn(name, field, STORED_TYPE_KEY + stored.size()));
        }
        checkArgument(
                stored.stream().allMatch(older -> older.type().canWidenTo(column.type()))
                        && (stored.isEmpty()
                                || stored.get(stored.size() - 1).type().equals(column.type())),
                "the stored types of column '%s' do not widen to %s",
                column.name(),
                column.type());
        return stored.isEmpty() ? List.of(column) : stored;
    }

    private static List<String> readList(Map<String, String> metadata, String keyPrefix) {
        List<String> values = new ArrayList<>();
        for (String value = metadata.get(keyPrefix + 0);
                value != null;
                value = metadata.get(keyPrefix + values.size())) {
            values.add(value);
        }
        return values;
    }

    byte[] toMetadata() {
        List<Field> fields = new ArrayList<>();
        for (Column column : schema.columns()) {
            Map<String, String> metadata = new TreeMap<>();
            List<Column> stored = getStoredColumns(column.name());
            for (int index = 0; index < stored.size() && !stored.equals(List.of(column)); index++) {
                metadata.put(STORED_NAME_KEY + index, stored.get(index).name());
                metadata.put(STORED_TYPE_KEY + index, stored.get(index).type().name());
            }
            fields.add(ArrowTypes.createField(column, metadata));
        }
        Map<String, String> metadata = new TreeMap<>();
        droppedNames.forEach(name -> metadata.put(DROPPED_NAME_KEY + metadata.size(), name));
        if (renameCount != 0) {
            metadata.put(RENAME_COUNT_KEY, Long.toString(renameCount));
        }
        for (int index = 0; index < sortKeyNames.size(); index++) {
            metadata.put(SORT_COLUMN_KEY + index, sortKeyNames.get(index));
        }
        ByteString prefix = droppedNames.isEmpty() && storedColumns.equals(ofNewTable(schema).storedColumns)
                ? PLAIN_PREFIX
                : MAPPED_PREFIX;
        return Bytes.concat(prefix.toByteArray(), new Schema(fields, metadata).serializeAsMessage());
    }

    /** Returns the columns of the sort key, up to the first that was dropped or widened to a type without an order. */
    List<Column> getSortKey() {
        return sortKeyNames.stream()
                .map(name -> schema.columns().stream()
                        .filter(column ->
                                getStoredColumns(column.name()).get(0).name().equals(name))
                        .filter(column -> SortKeys.hasRowKeys(column.type()))
                        .findFirst())
                .takeWhile(Optional::isPresent)
                .flatMap(Optional::stream)
                .toList();
    }

    /** Returns the columns with {@code names}, or throws {@link TableException} if rows cannot be sorted by them. */
    List<Column> resolveSortKey(List<String> names) {
        List<Column> columns = names.stream().map(schema::getColumn).distinct().toList();
        for (Column column : columns) {
            if (!SortKeys.hasRowKeys(column.type())) {
                throw new TableException(
                        "Cannot sort by column '%s': blocks have no bounds for its type %s; expected a number, a date, a timestamp or VARCHAR"
                                .formatted(column.name(), column.type()));
            }
        }
        return columns;
    }

    StoredSchema withSortKey(List<String> names) {
        return new StoredSchema(
                schema,
                storedColumns,
                droppedNames,
                renameCount,
                resolveSortKey(names).stream()
                        .map(column -> getStoredColumns(column.name()).get(0).name())
                        .toList());
    }

    /** Returns a schema for reads, in which all but {@code columns} are null. */
    StoredSchema retainStoredColumns(List<Column> columns) {
        return new StoredSchema(
                schema,
                columns.stream()
                        .map(Column::name)
                        .distinct()
                        .collect(Collectors.toMap(name -> name, this::getStoredColumns)),
                droppedNames,
                renameCount,
                List.of());
    }

    /** Returns {@code column} with the case that its name has in the table. */
    Column resolveName(Column column) {
        return storedColumns.containsKey(column.name())
                ? column
                : new Column(schema.findColumn(column.name()).orElse(column).name(), column.type());
    }

    /** Returns no columns if the table lacks {@code name}. */
    List<Column> getStoredColumns(String name) {
        return storedColumns.getOrDefault(name, List.of());
    }

    /** Returns the stored columns that a new block may have. */
    List<Column> listStoredColumns() {
        return schema.columns().stream()
                .flatMap(column -> getStoredColumns(column.name()).stream())
                .toList();
    }

    /** Includes the names of dropped columns. */
    List<String> listStoredNames() {
        return Stream.concat(listStoredColumns().stream().map(Column::name), droppedNames.stream())
                .toList();
    }

    /** Returns the stored column for new values of {@code column}, whose type may be one that was widened since. */
    Optional<Column> findStoredColumn(Column column) {
        return getStoredColumns(column.name()).stream()
                .filter(stored -> stored.type().equals(column.type()))
                .findFirst();
    }

    StoredSchema addColumn(Column column) {
        List<Column> columns = new ArrayList<>(schema.columns());
        columns.add(column);
        return withColumns(columns, column.name(), List.of(createStoredColumn(column)), droppedNames);
    }

    StoredSchema renameColumn(String oldName, String newName) {
        Column column = schema.getColumn(oldName);
        return replaceColumn(column, new Column(newName, column.type()), getStoredColumns(column.name()))
                .withRenameCount(renameCount + 1);
    }

    StoredSchema widenColumn(String name, ColumnType type) {
        Column column = schema.getColumn(name);
        if (column.type().equals(type)) {
            return this;
        }
        if (!column.type().canWidenTo(type)) {
            throw new TableException("Cannot widen column '%s': %s does not hold every value of %s"
                    .formatted(column.name(), type, column.type()));
        }
        Column widened = new Column(column.name(), type);
        List<Column> stored = new ArrayList<>(getStoredColumns(column.name()));
        stored.add(createStoredColumn(widened));
        return replaceColumn(column, widened, stored);
    }

    StoredSchema dropColumn(String name) {
        Column column = schema.getColumn(name);
        if (schema.columns().size() == 1) {
            throw new TableException(
                    "Cannot drop column '" + column.name() + "': it is the only column; drop the table");
        }
        List<String> dropped = new ArrayList<>(droppedNames);
        getStoredColumns(column.name()).forEach(stored -> dropped.add(stored.name()));
        return withColumns(
                schema.columns().stream().filter(other -> !other.equals(column)).toList(),
                column.name(),
                List.of(),
                dropped);
    }

    /** Reverts the renames since {@code earlier}. */
    StoredSchema withNamesOf(StoredSchema earlier) {
        Map<Column, String> earlierNames = new HashMap<>();
        earlier.storedColumns.forEach((name, stored) -> earlierNames.put(stored.get(0), name));
        return withNames(earlierNames);
    }

    /** Renames each column of which {@code names} has a stored column. Another one whose name is then taken gets an unused one. */
    StoredSchema withNames(Map<Column, String> names) {
        Set<String> usedNames = new TreeSet<>(Column.NAME_ORDER);
        listStoredColumns().stream().map(names::get).filter(Objects::nonNull).forEach(usedNames::add);
        List<Column> columns = new ArrayList<>();
        Map<String, List<Column>> renamed = new HashMap<>();
        for (Column column : schema.columns()) {
            List<Column> stored = getStoredColumns(column.name());
            String name = stored.stream()
                    .map(names::get)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
            if (name == null) {
                name = column.name();
                for (int number = columns.size(); !usedNames.add(name); number++) {
                    name = "#" + number;
                }
            }
            columns.add(new Column(name, column.type()));
            renamed.put(name, stored);
        }
        return new StoredSchema(new TableSchema(columns), renamed, droppedNames, renameCount, sortKeyNames);
    }

    private StoredSchema withRenameCount(long count) {
        return new StoredSchema(schema, storedColumns, droppedNames, count, sortKeyNames);
    }

    private StoredSchema replaceColumn(Column column, Column replacement, List<Column> stored) {
        List<Column> columns = new ArrayList<>(schema.columns());
        columns.set(columns.indexOf(column), replacement);
        return withColumns(columns, replacement.name(), stored, droppedNames);
    }

    private StoredSchema withColumns(
            List<Column> columns, String changedName, List<Column> stored, List<String> dropped) {
        return new StoredSchema(
                new TableSchema(columns),
                columns.stream()
                        .collect(Collectors.toMap(
                                Column::name,
                                column ->
                                        column.name().equals(changedName) ? stored : getStoredColumns(column.name()))),
                dropped,
                renameCount,
                sortKeyNames);
    }

    /** Uses the column's name unless a block may already have it. */
    private Column createStoredColumn(Column column) {
        Set<String> usedNames = Set.copyOf(listStoredNames());
        String name = column.name();
        for (int number = usedNames.size(); usedNames.contains(name); number++) {
            name = "#" + number;
        }
        return new Column(name, column.type());
    }
}
