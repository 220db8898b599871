package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.protocol.runtime.WorkMeter;
import io.varve.table.ColumnType.Kind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.BitVectorHelper;
import org.apache.arrow.vector.ExtensionTypeVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.UInt8Vector;
import org.apache.arrow.vector.VarBinaryVector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.complex.FixedSizeListVector;
import org.apache.arrow.vector.complex.LargeListVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.ListViewVector;
import org.apache.arrow.vector.complex.MapVector;
import org.apache.arrow.vector.complex.RunEndEncodedVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.types.pojo.ArrowType;

/**
 * Copies ranges of any Arrow vector to the end of a vector with a column type's layout. It copies nothing under a null, so
 * equal values give equal buffers. The caller sets the target's value count afterwards.
 */
final class VectorAppender {
    private final FieldVector source;
    private final FieldVector target;
    private final ColumnType type;
    private final DictionaryProvider dictionaries;
    private final Consumer<FieldVector> omissionListener;
    private final boolean hasNulls;
    private final boolean isMapEntry;
    private final RunCopier copier;

    /** Copies {@code count} non-null values from the index {@code start} of the source to {@code offset} of the target. */
    private interface RunCopier {
        void copyRun(int start, int offset, int count);
    }

    private interface ValueCopier {
        void copyValue(int sourceIndex, int targetIndex);
    }

    VectorAppender(FieldVector source, FieldVector target, ColumnType type, DictionaryProvider dictionaries) {
        this(source, target, type, dictionaries, field -> {});
    }

    /** {@code omissionListener} gets the vector of each struct field that the text of a value lacks. */
    VectorAppender(
            FieldVector source,
            FieldVector target,
            ColumnType type,
            DictionaryProvider dictionaries,
            Consumer<FieldVector> omissionListener) {
        this(source, target, type, dictionaries, omissionListener, /* isMapEntry= */ false);
    }

    private VectorAppender(
            FieldVector source,
            FieldVector target,
            ColumnType type,
            DictionaryProvider dictionaries,
            Consumer<FieldVector> omissionListener,
            boolean isMapEntry) {
        this.omissionListener = omissionListener;
        this.isMapEntry = isMapEntry;
        this.source = source instanceof ExtensionTypeVector<?> extension ? extension.getUnderlyingVector() : source;
        this.target = target;
        this.type = type;
        this.dictionaries = dictionaries;
        hasNulls = this.source.getNullCount() > 0;
        copier = createCopier();
    }

    /** {@code offset} must be beyond every earlier range. Throws {@link InexactValueException} if a value would change. */
    void appendRange(int start, int offset, int count) {
        Objects.checkFromIndexSize(start, count, source.getValueCount());
        WorkMeter.recordWork(count);
        if (hasNulls) {
            ArrowArray.forEachRun(
                    source::isNull,
                    start,
                    start + count,
                    (from, to) -> copier.copyRun(from, offset + from - start, to - from));
        } else if (count > 0) {
            copier.copyRun(start, offset, count);
        }
    }

    /** Fills the empty target with the source's values, except those at {@code omittedIndexes}. */
    void appendAllExcept(BitSet omittedIndexes) {
        int offset = 0;
        int start = omittedIndexes.nextClearBit(0);
        while (start < source.getValueCount()) {
            int omitted = omittedIndexes.nextSetBit(start);
            int end = omitted < 0 ? source.getValueCount() : Math.min(omitted, source.getValueCount());
            appendRange(start, offset, end - start);
            offset += end - start;
            start = omittedIndexes.nextClearBit(end);
        }
    }

    private RunCopier createCopier() {
        if (source instanceof NullVector) {
            return (start, offset, count) -> {};
        }
        if (source.getField().getDictionary() != null) {
            VectorAppender values = new VectorAppender(
                    ArrowTypes.getDictionary(source.getField(), dictionaries),
                    target,
                    type,
                    dictionaries,
                    omissionListener);
            return copyEach((from, to) ->
                    values.appendRange(Math.toIntExact(((BaseIntVector) source).getValueAsLong(from)), to, 1));
        }
        if (source instanceof RunEndEncodedVector runs) {
            VectorAppender values =
                    new VectorAppender(runs.getValuesVector(), target, type, dictionaries, omissionListener);
            return copyEach((from, to) -> values.appendRange(runs.getPhysicalIndex(from), to, 1));
        }
        if (!source.getChildrenFromFields().isEmpty()) {
            if (source instanceof StructVector) {
                return target instanceof MapVector ? createDictionaryCopier() : createStructCopier();
            }
            return target instanceof StructVector ? createPairCopier() : createListCopier();
        }
        ArrowType sourceType = ArrowTypes.getStorageType(source.getField());
        if (sourceType instanceof ArrowType.Timestamp timestamp && timestamp.getTimezone() != null) {
            sourceType = new ArrowType.Timestamp(timestamp.getUnit(), "UTC");
        }
        if (sourceType instanceof ArrowType.Decimal from
                && type.getArrowType() instanceof ArrowType.Decimal to
                && from.getBitWidth() == to.getBitWidth()
                && from.getScale() == to.getScale()
                && from.getPrecision() < to.getPrecision()
                && type.getKind() == Kind.DECIMAL) {
            sourceType = to;
        }
        if (!sourceType.equals(type.getArrowType())) {
            return createConverter(new Column("value", type));
        }
        if (type.getKind() == Kind.BOOLEAN) {
            return copyEach((from, to) -> target.copyFromSafe(from, to, source));
        }
        return target instanceof BaseVariableWidthVector ? this::copyStrings : this::copyFixedWidthValues;
    }

    private RunCopier createConverter(Column column) {
        if (source instanceof VarBinaryVector bytes && type.getKind() == Kind.UUID) {
            return copyEach((from, to) -> {
                if (bytes.getValueLength(from) != ((BaseFixedWidthVector) target).getTypeWidth()) {
                    throw new InexactValueException(column, bytes.getValueLength(from) + " bytes");
                }
                writeScalar(target, to, bytes.get(from));
            });
        }
        if (source instanceof VariableWidthFieldVector strings
                && !(type.getArrowType() instanceof ArrowType.Utf8 || type.equals(ColumnType.BLOB))) {
            return copyEach((from, to) -> {
                int size = strings.getValueLength(from);
                WorkMeter.reserveBytes(size);
                ValueParser.parseValue(ByteBuffer.wrap(strings.get(from)), column, target, to, omissionListener);
                WorkMeter.releaseBytes(size);
            });
        }
        if (source instanceof BaseIntVector integers
                && !(source instanceof UInt8Vector)
                && target instanceof BaseIntVector results) {
            // The general conversion allocates a BigDecimal for each value.
            long minimum = type.getFixedPoint().minimum().longValue();
            long maximum = target instanceof UInt8Vector
                    ? Long.MAX_VALUE
                    : type.getFixedPoint().maximum().longValue();
            return copyEach((from, to) -> {
                long value = integers.getValueAsLong(from);
                if (value < minimum || value > maximum) {
                    throw new InexactValueException(column, Long.toString(value));
                }
                results.setWithPossibleTruncate(to, value);
            });
        }
        IntFunction<byte[]> reader = ScalarConverter.createReader(source, column);
        return copyEach((from, to) -> writeScalar(target, to, reader.apply(from)));
    }

    private static RunCopier copyEach(ValueCopier copier) {
        return (start, offset, count) -> {
            for (int index = 0; index < count; index++) {
                WorkMeter.recordWork(0);
                copier.copyValue(start + index, offset + index);
            }
        };
    }

    /** Fields match by name. Those of a source map's entries are its key and its value, whatever their names. */
    private RunCopier createStructCopier() {
        List<VectorAppender> fields = new ArrayList<>();
        for (FieldVector field : source.getChildrenFromFields()) {
            int index = type.findChildIndex(isMapEntry ? List.of("key", "value").get(fields.size()) : field.getName());
            fields.add(new VectorAppender(
                    field,
                    target.getChildrenFromFields().get(index),
                    type.getChildType(index),
                    dictionaries,
                    omissionListener));
        }
        return (start, offset, count) -> {
            ((StructVector) target).setIndexDefined(offset + count - 1);
            setValidityBits(offset, offset + count);
            fields.forEach(field -> field.appendRange(start, offset, count));
        };
    }

    /** Makes each field of a struct an entry of a map, unless its null stands for an absent key. */
    private RunCopier createDictionaryCopier() {
        StructVector entries = (StructVector) target.getChildrenFromFields().get(0);
        List<FieldVector> fields = source.getChildrenFromFields();
        List<VectorAppender> values = fields.stream()
                .map(field -> createEntryAppender(field, entries, type.getChildType(0), 1))
                .toList();
        return copyEach((from, to) -> {
            WorkMeter.recordWork(fields.size());
            int[] present = IntStream.range(0, fields.size())
                    .filter(index -> hasKey(fields.get(index), from))
                    .toArray();
            int entry = addList(target, to, present.length);
            for (int index : present) {
                entries.setIndexDefined(entry);
                writeScalar(
                        entries.getChildrenFromFields().get(0),
                        entry,
                        fields.get(index).getName().getBytes(UTF_8));
                values.get(index).appendRange(from, entry++, 1);
            }
        });
    }

    private static boolean hasKey(FieldVector field, int index) {
        return !field.isNull(index) || !field.getField().getMetadata().containsKey(ArrowTypes.ABSENT_KEY);
    }

    /** Makes each list of two elements an entry of a map. */
    private RunCopier createPairCopier() {
        FieldVector elements = source.getChildrenFromFields().get(0);
        VectorAppender keys = createEntryAppender(elements, target, type, 0);
        VectorAppender values = createEntryAppender(elements, target, type, 1);
        return copyEach((from, to) -> {
            int start = getElementOffset(source, from);
            if (getElementOffset(source, from + 1) - start != 2) {
                throw new InexactValueException(new Column("value", type), String.valueOf(source.getObject(from)));
            }
            ((StructVector) target).setIndexDefined(to);
            keys.appendRange(start, to, 1);
            values.appendRange(start + 1, to, 1);
        });
    }

    private VectorAppender createEntryAppender(
            FieldVector values, FieldVector entries, ColumnType entryType, int childIndex) {
        return new VectorAppender(
                values,
                entries.getChildrenFromFields().get(childIndex),
                entryType.getChildType(childIndex),
                dictionaries,
                omissionListener);
    }

    private RunCopier createListCopier() {
        VectorAppender elements = new VectorAppender(
                source.getChildrenFromFields().get(0),
                target.getChildrenFromFields().get(0),
                type.getChildType(0),
                dictionaries,
                omissionListener,
                source instanceof MapVector);
        return copyEach((from, to) -> {
            int start = getElementOffset(source, from);
            int count = source instanceof ListViewVector view
                    ? view.getSizeBuffer().getInt(4L * from)
                    : getElementOffset(source, from + 1) - start;
            if (type.getKind() == Kind.ARRAY && count != type.getArraySize()) {
                throw new InexactValueException(new Column("value", type), String.valueOf(source.getObject(from)));
            }
            elements.appendRange(start, addList(target, to, count), count);
        });
    }

    /** Returns where the value at {@code index} starts in the bytes of a string vector or in the children of a nested one. */
    static int getElementOffset(FieldVector vector, int index) {
        if (vector instanceof StructVector) {
            return index;
        }
        if (vector instanceof FixedSizeListVector array) {
            return index * array.getListSize();
        }
        return vector instanceof LargeListVector
                ? Math.toIntExact(vector.getOffsetBuffer().getLong(8L * index))
                : vector.getOffsetBuffer().getInt(4L * index);
    }

    /** Returns the index of the new list's first element. */
    private static int addList(FieldVector vector, int index, int elementCount) {
        if (vector instanceof FixedSizeListVector array) {
            return array.startNewValue(index);
        }
        int start = ((ListVector) vector).startNewValue(index);
        ((ListVector) vector).endValue(index, elementCount);
        return start;
    }

    /** Writes the bytes of a scalar, with one byte for a boolean. */
    static void writeScalar(FieldVector vector, int index, byte[] bytes) {
        if (vector instanceof BaseVariableWidthVector strings) {
            strings.setSafe(index, bytes);
        } else if (vector instanceof BitVector bits) {
            bits.setSafe(index, bytes[0]);
        } else {
            ((BaseFixedWidthVector) vector).setIndexDefined(index);
            vector.getDataBuffer().setBytes((long) index * bytes.length, bytes);
        }
    }

    private void copyFixedWidthValues(int start, int offset, int count) {
        BaseFixedWidthVector values = (BaseFixedWidthVector) target;
        // This also grows the vector.
        values.setIndexDefined(offset + count - 1);
        long width = values.getTypeWidth();
        values.getDataBuffer().setBytes(offset * width, source.getDataBuffer(), start * width, count * width);
        setValidityBits(offset, offset + count);
    }

    private void copyStrings(int start, int offset, int count) {
        BaseVariableWidthVector strings = (BaseVariableWidthVector) target;
        strings.setIndexDefined(offset + count - 1);
        strings.fillEmpties(offset);
        int sourceOffset = getElementOffset(source, start);
        int targetOffset = getElementOffset(target, offset);
        long length = (long) getElementOffset(source, start + count) - sourceOffset;
        Objects.checkFromIndexSize(sourceOffset, length, source.getDataBuffer().capacity());
        if (strings.getByteCapacity() < targetOffset + length) {
            strings.reallocDataBuffer(Math.min(Integer.MAX_VALUE, 2 * (targetOffset + length)));
        }
        target.getDataBuffer().setBytes(targetOffset, source.getDataBuffer(), sourceOffset, length);
        int[] offsets = new int[count];
        viewOffsets(source, start + 1, count).get(offsets);
        for (int index = 0; index < count; index++) {
            offsets[index] += targetOffset - sourceOffset;
        }
        viewOffsets(target, offset + 1, count).put(offsets);
        strings.setLastSet(offset + count - 1);
        setValidityBits(offset, offset + count);
    }

    private void setValidityBits(int start, int end) {
        ArrowBuf bitmap = target.getValidityBuffer();
        int index = start;
        while (index < end) {
            int byteCount = index % 8 == 0 ? (end - index) / 8 : 0;
            if (byteCount > 0) {
                bitmap.setOne(index / 8L, (long) byteCount);
                index += 8 * byteCount;
            } else {
                BitVectorHelper.setBit(bitmap, index++);
            }
        }
    }

    private static IntBuffer viewOffsets(FieldVector vector, int start, int count) {
        return vector.getOffsetBuffer()
                .nioBuffer(4L * start, 4 * count)
                .order(ByteOrder.nativeOrder())
                .asIntBuffer();
    }
}
