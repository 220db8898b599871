package org.duckdb;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** An output vector of a {@link NativeTableFunction}, which is valid during one call. */
public final class NativeVector {
    private final ByteBuffer handle;

    NativeVector(ByteBuffer handle) {
        this.handle = handle;
    }

    /** Returns the first {@code size} bytes of the values, whose layout is part of DuckDB's C API. */
    public ByteBuffer getValues(long size) {
        return DuckDBBindings.duckdb_vector_get_data(handle, size).order(ByteOrder.nativeOrder());
    }

    /** Returns the validity bitmap of the first {@code count} values. */
    public ByteBuffer getValidity(int count) {
        DuckDBBindings.duckdb_vector_ensure_validity_writable(handle);
        // The binding rounds the count down to whole words.
        return DuckDBBindings.duckdb_vector_get_validity(handle, (count + 63L) & -64);
    }

    /** Sets one string for each of {@code lengths}, from the first {@code size} bytes of {@code concatenated}. */
    public void setStrings(byte[] concatenated, long[] lengths, int size) {
        DuckDBBindings.duckdb_vector_assign_string_elements(handle, 0, concatenated, lengths, size);
    }

    public void setBlob(int index, byte[] value) {
        DuckDBBindings.duckdb_vector_assign_string_element_len(handle, index, value);
    }

    /** Returns the elements of a list or map vector, with room for {@code count}. */
    public NativeVector allocateElements(int count) {
        checkState(
                DuckDBBindings.duckdb_list_vector_reserve(handle, count) == 0
                        && DuckDBBindings.duckdb_list_vector_set_size(handle, count) == 0,
                "DuckDB cannot allocate %s list elements",
                count);
        return new NativeVector(DuckDBBindings.duckdb_list_vector_get_child(handle));
    }

    public NativeVector getArrayElements() {
        return new NativeVector(DuckDBBindings.duckdb_array_vector_get_child(handle));
    }

    /** Returns a field of a struct. The fields of a union are its tag and then its members. */
    public NativeVector getField(int index) {
        return new NativeVector(DuckDBBindings.duckdb_struct_vector_get_child(handle, index));
    }
}
