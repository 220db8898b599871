package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import io.varve.protocol.runtime.WorkMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Converts Arrow data from any producer to the vectors that tables use. */
public final class ArrowRows {
    /** Marks the text of a nested value as JSON, as in RFC 7464. In SQL text, {@code [null]} holds the JSON value null. */
    public static final String JSON_TEXT_PREFIX = "\u001e";

    /**
     * Matches what Python prints for a missing value, a NumPy array that starts with one, bytes and a NumPy scalar. Within the
     * text of a nested value, such a string must have quotes.
     */
    public static final String PYTHON_VALUE_PATTERN =
            "(?s)(None|nan|NaT|<NA>)([ \\r\\n]+(None|nan|NaT|<NA>)([ \\r\\n].*)?|[ \\r\\n]+b?['\"].*)?|b['\"].*['\"]|np\\.\\w+\\(.*";

    static final DictionaryProvider NO_DICTIONARIES = new DictionaryProvider.MapDictionaryProvider();

    private static final int MAX_SLICE_NULL_COUNT = 1 << 20;

    private ArrowRows() {}

    /** Returns the column types that hold the fields of {@code schema}, or throws {@link TableException}. */
    public static TableSchema inferSchema(Schema schema, DictionaryProvider dictionaries) {
        List<Column> columns = new ArrayList<>();
        for (Field field : schema.getFields()) {
            String name = Strings.isNullOrEmpty(field.getName()) ? "column" + columns.size() : field.getName();
            try {
                columns.add(new Column(name, ArrowTypes.inferType(field, dictionaries)));
            } catch (IllegalArgumentException e) {
                throw new TableException("column '" + name + "': " + e.getMessage(), e);
            }
        }
        try {
            return new TableSchema(columns);
        } catch (IllegalArgumentException e) {
            throw new TableException(String.valueOf(e.getMessage()), e);
        }
    }

    /**
     * Returns {@code rows} with the names and layouts of {@code schema}, whose columns match by position. Each vector holds
     * the text of its column's values, or a type that {@link ColumnType#canWidenTo} the column's. The caller closes both.
     *
     * @throws InexactValueException if a value would change
     */
    public static VectorSchemaRoot convertRows(
            VectorSchemaRoot rows, DictionaryProvider dictionaries, TableSchema schema, BufferAllocator allocator) {
        return convertRows(rows, dictionaries, schema, allocator, new OmittedFields());
    }

    /** Like the other {@code convertRows}, and adds the struct fields that a text of {@code rows} lacks to {@code omittedFields}. */
    public static VectorSchemaRoot convertRows(
            VectorSchemaRoot rows,
            DictionaryProvider dictionaries,
            TableSchema schema,
            BufferAllocator allocator,
            OmittedFields omittedFields) {
        checkArgument(
                rows.getFieldVectors().size() == schema.columns().size(),
                "rows has %s columns; expected %s",
                rows.getFieldVectors().size(),
                schema.columns().size());
        return createRows(schema.columns(), rows.getRowCount(), allocator, (target, index) -> {
            Column column = schema.columns().get(index);
            FieldVector source = rows.getVector(index);
            if (!ArrowTypes.hasLayout(source.getField(), column.type())) {
                ColumnType sourceType = ArrowTypes.inferType(source.getField(), dictionaries);
                checkArgument(
                        isConvertible(sourceType, column.type(), (from, to) -> false),
                        "Column '%s' has values of type %s; expected %s",
                        column.name(),
                        sourceType,
                        column.type());
            }
            convertVector(source, dictionaries, target, column, omittedFields);
        });
    }

    /** Adds the values of {@code source} to {@code target}, a vector of the column that {@link #inferSchema} gives them. */
    public static void appendValues(FieldVector source, DictionaryProvider dictionaries, FieldVector target) {
        int offset = target.getValueCount();
        new VectorAppender(source, target, ArrowTypes.inferType(target.getField(), NO_DICTIONARIES), dictionaries)
                .appendRange(0, offset, source.getValueCount());
        target.setValueCount(Math.addExact(offset, source.getValueCount()));
    }

    /**
     * Passes the result of {@link RowBlock#readSparseRows} to {@code consumer} with the layouts of {@code schema}, in slices
     * of bounded size. The consumer also gets the index of each slice's first row.
     */
    public static void forEachSlice(
            VectorSchemaRoot rows,
            TableSchema schema,
            BufferAllocator allocator,
            ObjIntConsumer<VectorSchemaRoot> consumer) {
        double nullCount = IntStream.range(0, schema.columns().size())
                .filter(index -> rows.getVector(index) instanceof NullVector)
                .mapToDouble(
                        index -> countNullValues(schema.columns().get(index).type()))
                .sum();
        if (nullCount == 0) {
            consumer.accept(rows, 0);
            return;
        }
        int sliceRowCount = (int) Math.ceil(MAX_SLICE_NULL_COUNT / nullCount);
        IntStream.iterate(0, start -> start < rows.getRowCount(), start -> start + sliceRowCount)
                .forEach(start -> {
                    int count = Math.min(sliceRowCount, rows.getRowCount() - start);
                    try (VectorSchemaRoot slice = createRows(
                            schema.columns(),
                            count,
                            allocator,
                            (target, index) -> new VectorAppender(
                                            rows.getVector(index),
                                            target,
                                            schema.columns().get(index).type(),
                                            NO_DICTIONARIES)
                                    .appendRange(start, 0, count))) {
                        consumer.accept(slice, start);
                    }
                });
    }

    /** Returns about how many values one null of {@code type} occupies in its vector and the vector's children. */
    static double countNullValues(ColumnType type) {
        return 1
                + Math.max(1, type.getArraySize())
                        * type.getChildren().stream()
                                .mapToDouble(child -> countNullValues(child.type()))
                                .sum();
    }

    /** Throws {@link TableException} unless {@code rows}, which has the layouts of {@code schema}, holds only valid values. */
    public static void checkRows(VectorSchemaRoot rows, TableSchema schema) {
        try {
            for (int index = 0; index < schema.columns().size(); index++) {
                ArrayValidator.checkColumn(
                        ArrowArray.ofVector(rows.getVector(index)),
                        schema.columns().get(index).type());
            }
        } catch (IllegalArgumentException e) {
            throw new TableException(String.valueOf(e.getMessage()), e);
        }
    }

    /** {@code isAlsoAllowed} accepts further pairs of types, at any depth. */
    static boolean isConvertible(
            ColumnType source, ColumnType target, BiPredicate<ColumnType, ColumnType> isAlsoAllowed) {
        if (source.canWidenTo(target)
                || isAlsoAllowed.test(source, target)
                || (source.equals(ColumnType.VARCHAR) && !target.equals(ColumnType.BLOB))) {
            return true;
        }
        if (source.hasElements() && target.hasElements()) {
            return isConvertible(source.getChildType(0), target.getChildType(0), isAlsoAllowed);
        }
        // A union's tag is the position of its member.
        if (target.getKind() == ColumnType.Kind.UNION
                && IntStream.range(0, source.getChildren().size())
                        .anyMatch(index -> target.findChildIndex(
                                        source.getChildren().get(index).name())
                                != index)) {
            return false;
        }
        return source.isNested()
                && source.getArrowType().equals(target.getArrowType())
                && source.getChildren().stream()
                        .allMatch(child -> target.findChildType(child.name())
                                .filter(type -> isConvertible(child.type(), type, isAlsoAllowed))
                                .isPresent());
    }

    /** {@code writer} fills the empty vector of each column index. Values that it omits are null. */
    static VectorSchemaRoot createRows(
            List<Column> columns, int rowCount, BufferAllocator allocator, ObjIntConsumer<FieldVector> writer) {
        VectorSchemaRoot rows = VectorSchemaRoot.create(
                new Schema(columns.stream().map(Column::toField).toList()), allocator);
        try {
            for (int index = 0; index < columns.size(); index++) {
                WorkMeter.recordWork(rowCount);
                writer.accept(rows.getVector(index), index);
            }
            rows.setRowCount(rowCount);
            RecordBatches.allocateOffsets(rows.getFieldVectors());
            return rows;
        } catch (RuntimeException e) {
            rows.close();
            throw e;
        }
    }

    static void convertVector(FieldVector source, DictionaryProvider dictionaries, FieldVector target, Column column) {
        convertVector(source, dictionaries, target, column, new OmittedFields());
    }

    static void convertVector(
            FieldVector source,
            DictionaryProvider dictionaries,
            FieldVector target,
            Column column,
            OmittedFields omittedFields) {
        copyVector(source, dictionaries, target, column, omittedFields);
        if (column.type().containsType(ArrowRows::isBignum)
                && !source.getField()
                        .getMetadata()
                        .getOrDefault(ArrowTypes.TYPE_KEY, "")
                        .contains("BIGNUM")) {
            target.setValueCount(source.getValueCount());
            checkLeadingZeros(target, column.type(), column);
        }
    }

    /** Copies a nested vector even if it has the layout, because DuckDB requires that the children of a null are null. */
    private static void copyVector(
            FieldVector source,
            DictionaryProvider dictionaries,
            FieldVector target,
            Column column,
            OmittedFields omittedFields) {
        if (!column.type().isNested()
                && source.getClass() == target.getClass()
                && ArrowTypes.hasLayout(source.getField(), column.type())) {
            source.makeTransferPair(target).splitAndTransfer(0, source.getValueCount());
            return;
        }
        Set<FieldVector> omittedVectors = Sets.newIdentityHashSet();
        try {
            new VectorAppender(source, target, column.type(), dictionaries, omittedVectors::add)
                    .appendRange(0, 0, source.getValueCount());
        } catch (InexactValueException e) {
            throw new InexactValueException(column, e.getValue());
        }
        if (!omittedVectors.isEmpty()) {
            omittedFields.addVectors(column, target, omittedVectors::contains);
        }
    }

    /** A BIGNUM is stored as its text, but SQL would read a code such as 007 without its zeros. */
    private static void checkLeadingZeros(FieldVector vector, ColumnType type, Column column) {
        List<FieldVector> children = vector.getChildrenFromFields();
        for (int index = 0; index < children.size(); index++) {
            checkLeadingZeros(children.get(index), type.getChildType(index), column);
        }
        for (int index = 0; isBignum(type) && index < vector.getValueCount(); index++) {
            WorkMeter.recordWork(0);
            String text = String.valueOf(vector.getObject(index));
            if (hasLeadingZero(text)) {
                throw new InexactValueException(column, text);
            }
        }
    }

    static boolean isBignum(ColumnType type) {
        return type.name().equals("BIGNUM");
    }

    static boolean hasLeadingZero(String text) {
        return text.startsWith("-0") || (text.startsWith("0") && text.length() > 1);
    }
}
