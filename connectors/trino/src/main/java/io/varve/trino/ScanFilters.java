package io.varve.trino;

import com.google.common.base.Utf8;
import io.airlift.slice.Slice;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.SortedRangeSet;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.DateTimeEncoding;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.Int128;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.RealType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import io.varve.table.ColumnRange;
import io.varve.table.ScanFilter;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts Trino's predicates to the ranges by which a scan skips blocks. The result may select more rows. */
final class ScanFilters {
    private ScanFilters() {}

    static ScanFilter convertPredicate(TupleDomain<ColumnHandle> predicate) {
        return predicate
                .getDomains()
                .<ScanFilter>map(domains -> new ScanFilter.AllOf(domains.entrySet().stream()
                        .map(entry -> convertDomain(((VarveColumnHandle) entry.getKey()).name(), entry.getValue()))
                        .toList()))
                .orElse(ScanFilter.ALL_ROWS);
    }

    /** Returns whether {@code domain} can exclude a block. Bounds say nothing about nulls. */
    static boolean hasRanges(Domain domain) {
        return !domain.isNullAllowed() && domain.getValues() instanceof SortedRangeSet ranges && !ranges.isAll();
    }

    private static ScanFilter convertDomain(String column, Domain domain) {
        if (!hasRanges(domain)) {
            return ScanFilter.ALL_ROWS;
        }
        Function<Optional<Object>, @Nullable Object> convertBound = bound ->
                bound.map(value -> convertValue(domain.getType(), value)).orElse(null);
        return new ScanFilter.AnyOf(domain.getValues().getRanges().getOrderedRanges().stream()
                .map(range -> new ColumnRange(
                        column, convertBound.apply(range.getLowValue()), convertBound.apply(range.getHighValue())))
                .toList());
    }

    /** Converts Trino's native form of a value. Returns null, which is an open bound, for a type whose values blocks do not bound. */
    static @Nullable Object convertValue(Type type, Object value) {
        return switch (type) {
            case TinyintType _, SmallintType _, IntegerType _, BigintType _, DoubleType _ -> value;
            case RealType _ -> Float.intBitsToFloat((int) (long) value);
            case DecimalType decimal ->
                value instanceof Int128 unscaled
                        ? new BigDecimal(unscaled.toBigInteger(), decimal.getScale())
                        : BigDecimal.valueOf((long) value, decimal.getScale());
            // Trino does not validate text, and a replacement character would sort differently.
            case VarcharType _ -> Utf8.isWellFormed(((Slice) value).getBytes()) ? ((Slice) value).toStringUtf8() : null;
            case DateType _ -> LocalDate.ofEpochDay((long) value);
            case TimestampType _ ->
                value instanceof LongTimestamp time
                        ? convertMicros(time.getEpochMicros()).plusNanos(time.getPicosOfMicro() / 1000)
                        : convertMicros((long) value);
            case TimestampWithTimeZoneType _ ->
                value instanceof LongTimestampWithTimeZone time
                        ? Instant.ofEpochMilli(time.getEpochMillis()).plusNanos(time.getPicosOfMilli() / 1000)
                        : Instant.ofEpochMilli(DateTimeEncoding.unpackMillisUtc((long) value));
            default -> null;
        };
    }

    private static Instant convertMicros(long epochMicros) {
        return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
    }
}
