package io.varve.table;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.BufferValues.Strings;
import io.varve.protocol.BufferValues.Words;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.PackedColumn;
import io.varve.protocol.v1.PackedIntegers;
import io.varve.protocol.v1.RowPage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.arrow.vector.types.pojo.ArrowType;

/**
 * Joins the rows of several blocks into one page of {@link PackedColumn}s. A client widens those with a few vectorized calls, so its cost follows the
 * pages and not the blocks, and the node compresses no number (journal/scan-speed.md).
 */
final class PagePacker {
    /** A decoded value, and its copy in the page. */
    static final int HEAP_BYTES_PER_VALUE = 3 * Long.BYTES;

    /** These first values tell whether the differences between neighbors are worth a pass over all. */
    private static final int SAMPLE_COUNT = 64;

    private final List<List<FlatColumn>> partsByColumn = new ArrayList<>();
    private int rowCount;
    private long textBytes;

    /** The least and the greatest of some numbers. */
    private record Range(long minimum, long maximum) {
        /** Returns the bytes that the difference of each from the minimum needs. */
        int getWidth() {
            int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
            return bitCount == 0 ? 0 : Math.max(Byte.SIZE, Integer.highestOneBit(2 * bitCount - 1)) / Byte.SIZE;
        }
    }

    PagePacker(int columnCount) {
        for (int index = 0; index < columnCount; index++) {
            partsByColumn.add(new ArrayList<>());
        }
    }

    /** Returns whether {@code type} has strings, or values that 64 bits hold. */
    static boolean canPack(ColumnType type) {
        ArrowType layout = type.getArrowType();
        if (layout instanceof ArrowType.Decimal decimal) {
            return decimal.getPrecision() <= 18;
        }
        return FlatColumn.hasStrings(type)
                || (!type.isNested() && !type.equals(ColumnType.NULL) && ArrowTypes.getBitWidth(layout) <= Long.SIZE);
    }

    /** Takes over the arrays of {@code columns}, which have the same rows. */
    void addRows(List<FlatColumn> columns) {
        rowCount += columns.get(0).length();
        for (int index = 0; index < columns.size(); index++) {
            partsByColumn.get(index).add(columns.get(index));
            if (columns.get(index).values() instanceof Strings strings) {
                WorkMeter.reserveBytes(3L * strings.text().length);
                textBytes += strings.text().length;
            }
        }
    }

    /** Returns about the size of the page before its numbers are narrowed. */
    long estimateBytes() {
        return textBytes + (long) Long.BYTES * rowCount * partsByColumn.size();
    }

    RowPage.Builder buildPage() {
        RowPage.Builder page = RowPage.newBuilder().setTotalRowCount(rowCount);
        if (rowCount > 0) {
            partsByColumn.forEach(parts -> page.addPackedColumns(packColumn(parts)));
        }
        return page;
    }

    private PackedColumn.Builder packColumn(List<FlatColumn> parts) {
        WorkMeter.recordWork((long) Long.BYTES * rowCount);
        PackedColumn.Builder column = PackedColumn.newBuilder().setValidity(joinValidity(parts));
        if (parts.get(0).values() instanceof Words) {
            return column.setValues(packIntegers(parts.stream()
                    .map(part -> ((Words) part.values()).words().get(0))
                    .toList()));
        }
        List<Strings> strings =
                parts.stream().map(part -> (Strings) part.values()).toList();
        if (strings.stream().anyMatch(part -> part.codes() != null)) {
            column.setValues(packIntegers(renumberCodes(strings)));
        }
        ByteBuffer text = ByteBuffer.allocate(
                strings.stream().mapToInt(part -> part.text().length).sum());
        List<long[]> offsets = new ArrayList<>(List.of(new long[1]));
        for (Strings part : strings) {
            long[] ends = new long[part.offsets().length - 1];
            for (int index = 0; index < ends.length; index++) {
                ends[index] = (long) text.position() + part.offsets()[index + 1];
            }
            offsets.add(ends);
            text.put(part.text());
        }
        WorkMeter.recordWork(text.limit());
        return column.setOffsets(packIntegers(offsets))
                .setTextSize(text.limit())
                .setCompressedText(UnsafeByteOperations.unsafeWrap(BlockCodec.compressContent(text.array())));
    }

    private ByteString joinValidity(List<FlatColumn> parts) {
        if (parts.stream().allMatch(part -> part.nulls().isEmpty())) {
            return ByteString.EMPTY;
        }
        BitSet validity = new BitSet(rowCount);
        int offset = 0;
        for (FlatColumn part : parts) {
            int start = offset;
            ArrowArray.forEachRun(
                    part.nulls()::get, 0, part.length(), (from, to) -> validity.set(start + from, start + to));
            offset += part.length();
        }
        return UnsafeByteOperations.unsafeWrap(Arrays.copyOf(validity.toByteArray(), (rowCount + 7) / 8));
    }

    /** Returns the index of each value among the strings of all {@code parts}. */
    private static List<long[]> renumberCodes(List<Strings> parts) {
        List<long[]> renumbered = new ArrayList<>();
        int firstCode = 0;
        for (Strings part : parts) {
            int stringCount = part.offsets().length - 1;
            long[] codes = part.codes() == null ? new long[stringCount] : requireNonNull(part.codes());
            boolean hasCodes = part.codes() != null;
            for (int index = 0; index < codes.length; index++) {
                codes[index] = (long) firstCode + (hasCodes ? (int) codes[index] : index);
            }
            renumbered.add(codes);
            firstCode += stringCount;
        }
        return renumbered;
    }

    /** It overwrites {@code parts}, none of which is empty. */
    private static PackedIntegers packIntegers(List<long[]> parts) {
        int count = parts.stream().mapToInt(part -> part.length).sum();
        PackedIntegers.Builder packed = PackedIntegers.newBuilder().setCount(count);
        Range range = findRange(parts);
        if (range.getWidth() > 1 && findDeltaRange(parts, SAMPLE_COUNT).getWidth() < range.getWidth()) {
            Range deltas = findDeltaRange(parts, count);
            if (deltas.getWidth() < range.getWidth()) {
                range = deltas;
                long previous = parts.get(0)[0] - deltas.minimum();
                packed.setStart(previous);
                for (long[] part : parts) {
                    for (int index = 0; index < part.length; index++) {
                        long value = part[index];
                        part[index] = value - previous;
                        previous = value;
                    }
                }
            }
        }
        int width = range.getWidth();
        // Without a base, the client needs one pass less.
        long base = width == Long.BYTES || (range.minimum() >= 0 && new Range(0, range.maximum()).getWidth() == width)
                ? 0
                : range.minimum();
        ByteBuffer output = ByteBuffer.allocate(count * width).order(ByteOrder.LITTLE_ENDIAN);
        parts.forEach(part -> writeDifferences(part, base, width, output));
        return packed.setBase(base)
                .setDifferences(UnsafeByteOperations.unsafeWrap(output.array()))
                .build();
    }

    private static Range findRange(List<long[]> parts) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (long[] part : parts) {
            for (long value : part) {
                // A predicted branch is faster here than Math.min, which waits for its previous result.
                if (value < minimum) {
                    minimum = value;
                }
                if (value > maximum) {
                    maximum = value;
                }
            }
        }
        return new Range(minimum, maximum);
    }

    /** Returns the range of the differences between neighbors among the first {@code count} values, of which there are two or more. */
    private static Range findDeltaRange(List<long[]> parts, int count) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        long previous = parts.get(0)[0];
        int start = 1;
        for (long[] part : parts) {
            int end = Math.min(part.length, count);
            for (int index = start; index < end; index++) {
                long delta = part[index] - previous;
                if (delta < minimum) {
                    minimum = delta;
                }
                if (delta > maximum) {
                    maximum = delta;
                }
                previous = part[index];
            }
            count -= end;
            start = 0;
        }
        return new Range(minimum, maximum);
    }

    private static void writeDifferences(long[] values, long base, int width, ByteBuffer output) {
        for (int index = 0; base != 0 && index < values.length; index++) {
            values[index] -= base;
        }
        if (width > 0) {
            new Words(width, List.of(values)).writeValues(output.slice().order(ByteOrder.LITTLE_ENDIAN));
            output.position(output.position() + width * values.length);
        }
    }
}
