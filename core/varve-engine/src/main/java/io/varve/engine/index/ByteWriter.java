package io.varve.engine.index;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** A growable byte array. */
final class ByteWriter {
    private static final int MAX_VARINT_BYTES = 5;

    private byte[] bytes;
    private int size;

    ByteWriter(int initialCapacity) {
        bytes = new byte[initialCapacity];
    }

    void writeVarint(int value) {
        reserveBytes(MAX_VARINT_BYTES);
        int remainder = value;
        while (remainder >= 0x80) {
            bytes[size++] = (byte) (remainder | 0x80);
            remainder >>>= 7;
        }
        bytes[size++] = (byte) remainder;
    }

    void writeInt(int value) {
        reserveBytes(Integer.BYTES);
        ByteArrays.setInt(bytes, size, value);
        size += Integer.BYTES;
    }

    void writeLong(long value) {
        writeInt((int) (value >>> Integer.SIZE));
        writeInt((int) value);
    }

    void writeBytes(byte[] source, int offset, int length) {
        reserveBytes(length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
    }

    void writeBytes(ByteWriter source) {
        writeBytes(source.bytes, 0, source.size);
    }

    void writeMessage(MessageLite message) {
        int length = message.getSerializedSize();
        reserveBytes(length);
        try {
            message.writeTo(CodedOutputStream.newInstance(bytes, size, length));
        } catch (IOException e) {
            throw new UncheckedIOException("A message exceeds its serialized size of " + length + " bytes", e);
        }
        size += length;
    }

    void clear() {
        size = 0;
    }

    int getSize() {
        return size;
    }

    /** Returns the backing array, whose first {@link #getSize} bytes are the content. */
    byte[] getArray() {
        return bytes;
    }

    byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    private void reserveBytes(int count) {
        if (count > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, count), 2 * bytes.length));
        }
    }
}
