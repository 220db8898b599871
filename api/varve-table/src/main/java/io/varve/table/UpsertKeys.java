package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.ColumnBounds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys of an upsert's rows, which select the existing rows to replace. */
final class UpsertKeys {
    /** Up to this many keys also exclude the blocks that lie between two of them. */
    private static final int MAX_SORTED_KEY_COUNT = 20_000;

    /** Up to this many keys send their hashes to the leader, so that upserts with interleaved keys do not conflict. */
    private static final int MAX_SENT_HASH_COUNT = 2000;

    private static final int HASH_BATCH_ROW_COUNT = 4096;

    /** The heap of an element of {@link #sortKeys}, without its bytes. */
    private static final int SORT_KEY_BYTES = 64;

    /** The kinds for which {@link #createKeyReader} changes the bytes of a value. */
    private static final ImmutableSet<ColumnType.Kind> NORMALIZED_KINDS =
            ImmutableSet.of(ColumnType.Kind.FLOATING_POINT, ColumnType.Kind.FORMATTED_TEXT, ColumnType.Kind.JSON);

    // A random seed prevents keys that are made to collide.
    private final Hasher128 hasher =
            Hashing.xxh3_128(ThreadLocalRandom.current().nextLong());
    private final KeyHashSet hashes = new KeyHashSet();
    private final Map<String, NavigableSet<byte[]>> sortKeys = new HashMap<>();
    private final List<Integer> sentHashes = new ArrayList<>();
    private final KeyBloomFilter filter = new KeyBloomFilter();
    private final OmittedFields omittedFields = new OmittedFields();
    private final @Nullable OrderedRows orderedRows;
    private final TableSchema rowSchema;
    private final TableSchema keySchema;
    private final List<String> storedNames;
    /** Omits the columns whose blocks may have the bounds of SQL text. */
    private final List<String> orderedNames;

    private @Nullable RowBounds bounds;
    private long rowCount;

    /** New blocks hold each column of {@code rowSchema} as the corresponding one of {@code storedColumns}. */
    UpsertKeys(TableSchema rowSchema, List<Column> storedColumns, List<String> keyNames, @Nullable String orderName) {
        checkArgument(!keyNames.isEmpty(), "An upsert needs at least one key column");
        this.rowSchema = rowSchema;
        keySchema = new TableSchema(keyNames.stream()
                .map(name -> findScalarColumn("Key", rowSchema, name))
                .distinct()
                .toList());
        storedNames = keySchema.columns().stream()
                .map(column ->
                        storedColumns.get(rowSchema.columns().indexOf(column)).name())
                .toList();
        orderedNames = storedColumns.stream()
                .filter(column -> !column.type().allowsTextBlocks())
                .map(Column::name)
                .filter(storedNames::contains)
                .toList();
        orderedRows = orderName == null
                ? null
                : new OrderedRows(rowSchema, storedColumns, findScalarColumn("Order", rowSchema, orderName));
    }

    /** Returns the key columns, and then the order column. */
    TableSchema getSelectingSchema() {
        return new TableSchema(Stream.concat(
                        keySchema.columns().stream(),
                        Stream.ofNullable(orderedRows).map(OrderedRows::getOrderColumn))
                .distinct()
                .toList());
    }

    /** Returns null without an order column. */
    @Nullable
    OrderedRows getOrderedRows() {
        return orderedRows;
    }

    List<String> getNames() {
        return keySchema.columns().stream().map(Column::name).toList();
    }

    /** Returns null if there is no key. */
    @Nullable
    RowBounds getBounds() {
        return bounds;
    }

    /** Adds the keys of {@code block}, or throws {@link TableException} for one that is null, or is repeated without an order column. */
    void addKeys(EncodedBlock block, BlockStatistics statistics) {
        Map<String, ArrowArray> columns =
                ArrowBlock.parseContent(block.content, block.content.length).getColumns();
        List<ArrowArray> arrays = storedNames.stream()
                .map(name -> requireNonNull(columns.get(name)))
                .toList();
        BitSet allRows = RowIndexes.invert(new BitSet(), statistics.rowCount());
        BitSet firstRows = new BitSet();
        int row = 0;
        for (HashValue128 hash : hashKeys(hasher, arrays, allRows)) {
            rowCount++;
            boolean isFirst = hash != null && hashes.add(hash);
            if (hash == null || (!isFirst && orderedRows == null)) {
                throw new TableException("Row %d of the upsert %s in the key %s; each row needs a key of its own"
                        .formatted(rowCount, hash == null ? "has a null" : "equals an earlier row", getNames()));
            }
            firstRows.set(row++, isFirst);
        }
        if (orderedRows != null) {
            orderedRows.addBlock(
                    block, columns, Iterables.transform(hashKeys(hasher, arrays, allRows), Objects::requireNonNull));
        }
        filter.addKeys(selectPlainArrays(arrays), statistics.rowCount());
        RowBounds added = new RowBounds(Maps.filterKeys(statistics.bounds(), orderedNames::contains));
        bounds = bounds == null ? added : bounds.extendBy(added);
        if (hashes.size() <= MAX_SENT_HASH_COUNT) {
            hashKeys(Hashing.xxh3_128(), arrays, firstRows)
                    .forEach(hash -> sentHashes.add(requireNonNull(hash).getAsInt()));
        }
        if (hashes.size() > MAX_SORTED_KEY_COUNT) {
            sortKeys.clear();
        } else {
            arrays.stream()
                    .filter(array -> orderedNames.contains(array.field().getName()))
                    .forEach(this::addSortKeys);
        }
    }

    /** Adds the hashes of the keys to the {@code bounds} of their rows, under a name that no column can have. */
    List<ColumnBounds> addHashesTo(List<ColumnBounds> bounds) {
        if (hashes.size() > MAX_SENT_HASH_COUNT) {
            return bounds;
        }
        String name = "\0" + Hashing.xxh3_64().hashCharsToLong(String.join("\0", storedNames));
        return Stream.concat(
                        bounds.stream(),
                        Stream.of(ColumnBounds.newBuilder()
                                .setColumn(name)
                                .addAllHashes(sentHashes)
                                .build()))
                .toList();
    }

    /** Returns false only if {@code block} has none of the keys. */
    boolean mayOverlap(BlockStatistics block) {
        return bounds != null
                && bounds.mayOverlap(block)
                && sortKeys.entrySet().stream().allMatch(column -> {
                    List<byte[]> range = block.bounds().get(column.getKey());
                    if (range == null) {
                        return true;
                    }
                    byte[] next = column.getValue().ceiling(range.get(0));
                    return next != null && RowBounds.KEY_ORDER.compare(next, range.get(1)) <= 0;
                });
    }

    /**
     * Passes the key and the index of each row that has one of the keys to {@code consumer}, in order. {@code arrays} are the columns of {@link
     * #getSelectingSchema}. Thread-safe.
     */
    void matchRows(List<ArrowArray> arrays, ObjIntConsumer<HashValue128> consumer) {
        List<ArrowArray> keyArrays = arrays.subList(0, storedNames.size());
        BitSet rows =
                filter.selectRows(selectPlainArrays(keyArrays), arrays.get(0).length());
        int row = -1;
        for (HashValue128 hash : hashKeys(hasher, keyArrays, rows)) {
            row = rows.nextSetBit(row + 1);
            if (hash != null && hashes.contains(hash)) {
                consumer.accept(hash, row);
            }
        }
    }

    List<OmittedFields.Part> listOmittedParts(TableSchema tableSchema) {
        return omittedFields.listParts(rowSchema, tableSchema);
    }

    OmittedFields getOmittedFields() {
        return omittedFields;
    }

    /** Omits the key columns in which equal values can have different bytes. */
    private List<ArrowArray> selectPlainArrays(List<ArrowArray> arrays) {
        return IntStream.range(0, arrays.size())
                .filter(index -> !NORMALIZED_KINDS.contains(
                        keySchema.columns().get(index).type().getKind()))
                .mapToObj(arrays::get)
                .toList();
    }

    private void addSortKeys(ArrowArray array) {
        IntFunction<byte[]> encoder = SortKeys.createKeyEncoder(array);
        for (int row = 0; encoder != null && row < array.length(); row++) {
            byte[] key = encoder.apply(row);
            if (sortKeys.computeIfAbsent(array.field().getName(), name -> new TreeSet<>(RowBounds.KEY_ORDER))
                    .add(key)) {
                WorkMeter.reserveBytes(SORT_KEY_BYTES + key.length);
            }
        }
    }

    /** Has null for a row with a null in its key. It hashes a batch of rows at a time, so that the cache misses of their lookups overlap. */
    private Iterable<@Nullable HashValue128> hashKeys(Hasher128 hasher, List<ArrowArray> arrays, BitSet rows) {
        List<IntFunction<byte[]>> readers = Streams.zip(
                        arrays.stream(), keySchema.columns().stream(), UpsertKeys::createKeyReader)
                .toList();
        return FluentIterable.from(ContiguousSet.closed(0, rows.length() / HASH_BATCH_ROW_COUNT))
                .transformAndConcat(batch -> {
                    int startRow = batch * HASH_BATCH_ROW_COUNT;
                    List<@Nullable HashValue128> result = new ArrayList<>();
                    rows.get(startRow, startRow + HASH_BATCH_ROW_COUNT).stream()
                            .forEach(row -> result.add(hashKey(hasher, arrays, readers, startRow + row)));
                    WorkMeter.recordWork(16L * result.size());
                    return result;
                });
    }

    /** Returns a function that gives equal values equal bytes. As in SQL, a float's two zeros are equal, and so are all NaNs. */
    private static IntFunction<byte[]> createKeyReader(ArrowArray array, Column column) {
        return switch (column.type().getKind()) {
            case FLOATING_POINT -> requireNonNull(SortKeys.createKeyEncoder(array));
            case FORMATTED_TEXT, JSON ->
                row -> TextFormats.normalizeText(new String(array.getBytes(row), UTF_8), column.type())
                        .getBytes(UTF_8);
            default -> array::getBytes;
        };
    }

    private static @Nullable HashValue128 hashKey(
            Hasher128 hasher, List<ArrowArray> arrays, List<IntFunction<byte[]>> readers, int row) {
        byte[] key = {};
        for (int index = 0; index < arrays.size(); index++) {
            if (arrays.get(index).isNull(row)) {
                return null;
            }
            byte[] value = readers.get(index).apply(row);
            key = index == 0 ? value : Bytes.concat(key, value, Ints.toByteArray(value.length));
        }
        return hasher.hashBytesTo128Bits(key);
    }

    private static Column findScalarColumn(String role, TableSchema schema, String name) {
        Column column = schema.findColumn(name)
                .orElseThrow(() -> new IllegalArgumentException("%s column '%s' is not one of the upsert's columns %s"
                        .formatted(
                                role,
                                name,
                                schema.columns().stream().map(Column::name).toList())));
        checkArgument(
                !column.type().isNested() && !column.type().equals(ColumnType.NULL),
                "%s column '%s' has the type %s; expected a scalar type",
                role,
                name,
                column.type());
        return column;
    }
}
