package io.varve.server.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.RequestBatch;
import java.io.IOException;

/** The call ids and the unparsed requests of one {@link RequestBatch}. */
final class IncomingBatch {
    private static final int CALL_ID_TAG = RequestBatch.CALL_IDS_FIELD_NUMBER << 3;
    private static final int PACKED_CALL_IDS_TAG = CALL_ID_TAG | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int REQUEST_TAG =
            RequestBatch.REQUESTS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private final ImmutableLongArray callIds;

    /** The start and the end offset of each request. */
    private final ImmutableIntArray offsets;

    private ByteString bytes;
    private boolean isRetained;
    private int index;

    /** Throws {@link IllegalArgumentException} if {@code bytes} are not a batch within the limits. */
    IncomingBatch(ByteString bytes) {
        this.bytes = bytes;
        ImmutableLongArray.Builder idBuilder = ImmutableLongArray.builder();
        ImmutableIntArray.Builder offsetBuilder = ImmutableIntArray.builder();
        try {
            readFields(bytes.newCodedInput(), idBuilder, offsetBuilder);
        } catch (IOException e) {
            throw new IllegalArgumentException("The message is not a RequestBatch: " + e.getMessage(), e);
        }
        callIds = idBuilder.build();
        offsets = offsetBuilder.build();
        checkArgument(
                2 * callIds.length() == offsets.length(),
                "Batch has %s call_ids and %s requests",
                callIds.length(),
                offsets.length() / 2);
    }

    private static void readFields(
            CodedInputStream input, ImmutableLongArray.Builder callIds, ImmutableIntArray.Builder offsets)
            throws IOException {
        int packedEnd = 0;
        for (int fieldCount = 0; !input.isAtEnd(); fieldCount++) {
            checkArgument(
                    fieldCount <= 2 * Limits.MAX_REQUESTS_PER_BATCH,
                    "Batch exceeds the limit of %s requests",
                    Limits.MAX_REQUESTS_PER_BATCH);
            int tag = input.getTotalBytesRead() < packedEnd ? CALL_ID_TAG : input.readTag();
            switch (tag) {
                case CALL_ID_TAG -> callIds.add(input.readUInt64());
                case PACKED_CALL_IDS_TAG -> packedEnd = input.readRawVarint32() + input.getTotalBytesRead();
                case REQUEST_TAG -> {
                    int size = input.readRawVarint32();
                    input.skipRawBytes(size);
                    offsets.add(input.getTotalBytesRead() - size).add(input.getTotalBytesRead());
                }
                default -> RequestScanner.skipField(input, tag);
            }
        }
    }

    boolean hasRequest() {
        return index < callIds.length();
    }

    long getCallId() {
        return callIds.get(index);
    }

    ByteString getRequestBytes() {
        return bytes.substring(offsets.get(2 * index), offsets.get(2 * index + 1));
    }

    void removeRequest() {
        index++;
    }

    int getSize() {
        return bytes.size();
    }

    /** Keeps the remaining requests valid after the network thread has reused its buffer. */
    void retainBytes() {
        bytes = isRetained ? bytes : ReceivedMessage.retainBytes(bytes);
        isRetained = true;
    }
}
