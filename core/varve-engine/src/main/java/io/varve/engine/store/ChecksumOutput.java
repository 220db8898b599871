package io.varve.engine.store;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Checksums a {@link ByteString} in place. {@link CRC32C} would copy a read-only view of it. */
final class ChecksumOutput extends ByteOutput {
    private final CRC32C checksum = new CRC32C();

    static int computeChecksum(ByteString bytes) {
        ChecksumOutput output = new ChecksumOutput();
        try {
            UnsafeByteOperations.unsafeWriteTo(bytes, output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return (int) output.checksum.getValue();
    }

    @Override
    public void write(byte value) {
        checksum.update(value);
    }

    @Override
    public void write(byte[] value, int offset, int length) {
        checksum.update(value, offset, length);
    }

    @Override
    public void write(ByteBuffer value) {
        checksum.update(value.duplicate());
    }

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
        write(value, offset, length);
    }

    @Override
    public void writeLazy(ByteBuffer value) {
        write(value);
    }
}
