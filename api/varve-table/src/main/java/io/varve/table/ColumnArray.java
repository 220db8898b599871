package io.varve.table;

import org.jspecify.annotations.Nullable;

/**
 * The stored rows of one column of a block. Text that was stored with a dictionary keeps it, so an engine can evaluate each distinct
 * value once.
 *
 * @param values has the layout of the column's type
 * @param codes the index in {@code values} of each row, or null if that is the row's own. A null row has the index of a null. Other
 *     entries may belong to no row
 */
@SuppressWarnings("ArrayRecordComponent") // Columns are never compared.
public record ColumnArray(ArrowArray values, int @Nullable [] codes) {}
