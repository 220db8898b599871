package io.varve.table;

import org.jspecify.annotations.Nullable;

/**
 * An inclusive range of a column's values, for skipping blocks. A null bound is open. A bound is a {@link Number}, {@link
 * String}, {@link java.time.LocalDate}, {@link java.time.LocalDateTime} or {@link java.time.Instant}, or for a {@link ScanPlanner} a {@link java.util.UUID}. One that does not suit
 * the column's type skips no block.
 */
public record ColumnRange(
        String column,
        @Nullable Object lowerBound,
        @Nullable Object upperBound) implements ScanFilter {}
