package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigDecimal;
import java.math.BigInteger;
import org.apache.arrow.vector.types.pojo.ArrowType;

/** The range and the encoding of an integer or decimal type. */
record FixedPoint(BigDecimal minimum, BigDecimal maximum, int scale, int byteWidth) {
    static FixedPoint ofType(ColumnType type) {
        int byteWidth = ArrowTypes.getBitWidth(type.getArrowType()) / 8;
        if (type.getKind() == ColumnType.Kind.DECIMAL) {
            ArrowType.Decimal decimal = (ArrowType.Decimal) type.getArrowType();
            BigDecimal maximum = new BigDecimal(
                    BigInteger.TEN.pow(decimal.getPrecision()).subtract(BigInteger.ONE), decimal.getScale());
            return new FixedPoint(maximum.negate(), maximum, decimal.getScale(), byteWidth);
        }
        boolean isSigned = !type.name().startsWith("U");
        BigDecimal limit = new BigDecimal(BigInteger.ONE.shiftLeft(Math.min(128, 8 * byteWidth) - (isSigned ? 1 : 0)));
        return new FixedPoint(
                isSigned ? limit.negate() : BigDecimal.ZERO, limit.subtract(BigDecimal.ONE), 0, byteWidth);
    }

    boolean isInRange(BigDecimal value) {
        return value.compareTo(minimum) >= 0 && value.compareTo(maximum) <= 0;
    }

    /** Returns the little-endian bytes of {@code value}, or throws {@link IllegalArgumentException} if they would be inexact. */
    byte[] encodeValue(BigDecimal value) {
        BigDecimal stripped = value.stripTrailingZeros();
        checkArgument(
                isInRange(value) && stripped.scale() <= scale,
                "%s is out of range or has more than %s decimals",
                value,
                scale);
        byte[] bigEndian = stripped.setScale(scale).unscaledValue().toByteArray();
        byte[] bytes = new byte[byteWidth];
        for (int index = 0; index < byteWidth; index++) {
            bytes[index] =
                    index < bigEndian.length ? bigEndian[bigEndian.length - 1 - index] : (byte) (bigEndian[0] >> 7);
        }
        return bytes;
    }
}
