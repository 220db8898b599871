package io.varve.trino;

import io.trino.spi.block.Block;
import io.trino.spi.block.ByteArrayBlock;
import io.trino.spi.block.Int128ArrayBlock;
import io.trino.spi.block.IntArrayBlock;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.ShortArrayBlock;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.TrinoNumber;
import io.varve.table.ArrowArray;
import io.varve.table.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.arrow.vector.types.pojo.ArrowType;

/** The mappings of booleans and numbers. Trino has no unsigned types, so each becomes the next wider type. */
final class NumberMappings {
    static final TypeMapping BOOLEAN = new TypeMapping(BooleanType.BOOLEAN, NumberMappings::convertBooleans);

    /** Parsing takes quadratic time, and Trino's exponent ends here. */
    private static final int MAX_NUMBER_TEXT_LENGTH = 1 << 14;

    private NumberMappings() {}

    static TypeMapping mapNumber(ColumnType type) {
        return switch (type.toSql()) {
            case "TINYINT" ->
                new TypeMapping(
                        TinyintType.TINYINT,
                        (array, rows) ->
                                new ByteArrayBlock(rows.getRowCount(), rows.getValidity(), rows.readBytes(array)));
            case "SMALLINT" ->
                new TypeMapping(
                        SmallintType.SMALLINT,
                        (array, rows) ->
                                new ShortArrayBlock(rows.getRowCount(), rows.getValidity(), rows.readShorts(array)));
            case "INTEGER" -> new TypeMapping(IntegerType.INTEGER, NumberMappings::copyInts);
            case "BIGINT" -> new TypeMapping(BigintType.BIGINT, NumberMappings::copyLongs);
            case "FLOAT" -> new TypeMapping(RealType.REAL, NumberMappings::copyInts);
            case "DOUBLE" -> new TypeMapping(DoubleType.DOUBLE, NumberMappings::copyLongs);
            case "UTINYINT" -> new TypeMapping(SmallintType.SMALLINT, NumberMappings::widenBytes);
            case "USMALLINT" -> new TypeMapping(IntegerType.INTEGER, NumberMappings::widenShorts);
            case "UINTEGER" -> new TypeMapping(BigintType.BIGINT, NumberMappings::widenInts);
            case "UBIGINT" -> new TypeMapping(DecimalType.createDecimalType(20), NumberMappings::widenLongs);
            case "HUGEINT", "UHUGEINT" ->
                new TypeMapping(
                        DecimalType.createDecimalType(Decimals.MAX_PRECISION), NumberMappings::convertHugeIntegers);
            default -> {
                ArrowType.Decimal arrowType = (ArrowType.Decimal) type.getArrowType();
                DecimalType decimal = DecimalType.createDecimalType(arrowType.getPrecision(), arrowType.getScale());
                yield new TypeMapping(
                        decimal,
                        decimal.isShort() ? NumberMappings::convertShortDecimals : NumberMappings::convertLongDecimals);
            }
        };
    }

    /** Trino would round a number with more than 200 significant digits. */
    static TrinoNumber parseNumber(String text) {
        if (text.length() <= MAX_NUMBER_TEXT_LENGTH) {
            BigDecimal value = new BigDecimal(text);
            TrinoNumber number = TrinoNumber.from(value);
            if (number.toBigDecimal() instanceof TrinoNumber.BigDecimalValue(BigDecimal result)
                    && result.compareTo(value) == 0) {
                return number;
            }
        }
        throw new UnsupportedValueException("%.20s... (%d characters)".formatted(text, text.length()));
    }

    private static Block convertBooleans(ArrowArray array, RowSelection rows) {
        ByteBuffer bits = array.getValues();
        byte[] values = new byte[rows.getRowCount()];
        for (int position = 0; position < values.length; position++) {
            int index = rows.getIndex(position);
            values[position] = (byte) ((bits.get(index >> 3) >> (index & 7)) & 1);
        }
        return new ByteArrayBlock(values.length, rows.getValidity(), values);
    }

    private static Block copyInts(ArrowArray array, RowSelection rows) {
        return new IntArrayBlock(rows.getRowCount(), rows.getValidity(), rows.readInts(array));
    }

    private static Block copyLongs(ArrowArray array, RowSelection rows) {
        return new LongArrayBlock(rows.getRowCount(), rows.getValidity(), rows.readLongs(array, 1));
    }

    private static Block widenBytes(ArrowArray array, RowSelection rows) {
        byte[] source = rows.readBytes(array);
        short[] values = new short[source.length];
        for (int position = 0; position < values.length; position++) {
            values[position] = (short) Byte.toUnsignedInt(source[position]);
        }
        return new ShortArrayBlock(values.length, rows.getValidity(), values);
    }

    private static Block widenShorts(ArrowArray array, RowSelection rows) {
        short[] source = rows.readShorts(array);
        int[] values = new int[source.length];
        Arrays.setAll(values, position -> Short.toUnsignedInt(source[position]));
        return new IntArrayBlock(values.length, rows.getValidity(), values);
    }

    private static Block widenInts(ArrowArray array, RowSelection rows) {
        long[] values = Arrays.stream(rows.readInts(array))
                .mapToLong(Integer::toUnsignedLong)
                .toArray();
        return new LongArrayBlock(values.length, rows.getValidity(), values);
    }

    private static Block widenLongs(ArrowArray array, RowSelection rows) {
        long[] source = rows.readLongs(array, 1);
        long[] values = new long[2 * source.length];
        for (int position = 0; position < source.length; position++) {
            values[2 * position + 1] = source[position];
        }
        return new Int128ArrayBlock(source.length, rows.getValidity(), values);
    }

    private static Block convertShortDecimals(ArrowArray array, RowSelection rows) {
        ByteBuffer source = array.getValues();
        long[] values = new long[rows.getRowCount()];
        for (int position = 0; position < values.length; position++) {
            values[position] = rows.isNull(position) ? 0 : source.getLong(16 * rows.getIndex(position));
        }
        return new LongArrayBlock(values.length, rows.getValidity(), values);
    }

    /** Trino has the high word first. */
    private static Block convertLongDecimals(ArrowArray array, RowSelection rows) {
        long[] values = rows.readLongs(array, 2);
        for (int index = 0; index < values.length; index += 2) {
            long lowWord = values[index];
            values[index] = values[index + 1];
            values[index + 1] = lowWord;
        }
        return new Int128ArrayBlock(rows.getRowCount(), rows.getValidity(), values);
    }

    private static Block convertHugeIntegers(ArrowArray array, RowSelection rows) {
        long[] words = rows.readLongs(array, 4);
        long[] values = new long[2 * rows.getRowCount()];
        for (int position = 0; position < rows.getRowCount(); position++) {
            long lowWord = words[4 * position];
            long highWord = words[4 * position + 1];
            long signWord = words[4 * position + 2];
            if (signWord != highWord >> 63 || Decimals.overflows(highWord, lowWord)) {
                throw new UnsupportedValueException(new BigInteger(ByteBuffer.allocate(3 * Long.BYTES)
                        .putLong(signWord)
                        .putLong(highWord)
                        .putLong(lowWord)
                        .array()));
            }
            values[2 * position] = highWord;
            values[2 * position + 1] = lowWord;
        }
        return new Int128ArrayBlock(rows.getRowCount(), rows.getValidity(), values);
    }
}
