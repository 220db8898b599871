package io.varve.simulator;

import com.dynatrace.hash4j.hashing.HashStream64;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/** Hashes a PutObject body and copies it into slabs as it arrives, so a large body never occupies a thread for long. */
final class Upload {
    static final int MAX_OBJECT_BYTES = 1 << 30;

    private static final String CRC32_HEADER = "x-amz-checksum-crc32";
    static final String CRC32C_HEADER = "x-amz-checksum-crc32c";
    private static final ThreadLocal<byte[]> COPY_BUFFER = ThreadLocal.withInitial(() -> new byte[16 << 10]);

    private final RequestHead head;
    private final SlabBody body;
    private final HashStream64 contentHash = StoredObject.CONTENT_HASHER.hashStream();
    private final String checksumHeader;
    private final @Nullable Checksum checksum;
    private final @Nullable AwsChunkedDecoder chunkedDecoder;
    private @Nullable String expectedChecksum;

    Upload(RequestHead head, SlabAllocator allocator) {
        HttpHeaders headers = head.getHeaders();
        if (headers.contains("x-amz-copy-source")) {
            throw new S3Exception(501, "NotImplemented", "CopyObject is not supported");
        }
        if (!headers.get("If-None-Match", "*").equals("*")) {
            throw new S3Exception(
                    501,
                    "NotImplemented",
                    "If-None-Match is " + headers.get("If-None-Match") + "; PutObject supports only *");
        }
        this.head = head;
        body = new SlabBody(allocator);
        checksumHeader = declaresChecksum(headers, CRC32C_HEADER) ? CRC32C_HEADER : CRC32_HEADER;
        expectedChecksum = headers.get(checksumHeader);
        if (declaresChecksum(headers, checksumHeader)) {
            checksum = checksumHeader.equals(CRC32C_HEADER) ? new CRC32C() : new CRC32();
        } else {
            checksum = null;
        }
        boolean isChunked = headers.get("x-amz-content-sha256", "").startsWith("STREAMING-")
                || headers.containsValue("Content-Encoding", "aws-chunked", true);
        chunkedDecoder = isChunked ? new AwsChunkedDecoder(this::appendPayload, this::acceptTrailer) : null;
    }

    void appendContent(ByteBuf content) {
        if (chunkedDecoder == null) {
            appendPayload(content);
        } else {
            chunkedDecoder.decodeBytes(content);
        }
    }

    /** Validates the body. On success the returned request owns it. */
    PutRequest finishRequest() {
        HttpHeaders headers = head.getHeaders();
        String size = Integer.toString(body.getSize());
        if (chunkedDecoder != null && !chunkedDecoder.hasFinalChunk()) {
            throw new S3Exception(
                    400, "IncompleteBody", "The aws-chunked body ends after " + size + " bytes without a final chunk");
        }
        String declaredSize = headers.get("x-amz-decoded-content-length", size);
        if (!declaredSize.equals(size)) {
            throw new S3Exception(
                    400,
                    "IncompleteBody",
                    "x-amz-decoded-content-length is " + declaredSize + " but the body has " + size + " bytes");
        }
        if (checksum != null) {
            String actual = Base64.getEncoder()
                    .encodeToString(ByteBuffer.allocate(4)
                            .putInt((int) checksum.getValue())
                            .array());
            if (!actual.equals(expectedChecksum)) {
                throw new S3Exception(
                        400,
                        "BadDigest",
                        checksumHeader + " is " + expectedChecksum + " but the body's checksum is " + actual);
            }
        }
        return new PutRequest(
                head.getBucketPath(),
                head.getKey(),
                body,
                contentHash.getAsLong(),
                headers.contains("If-None-Match"),
                headers.get("If-Match"),
                expectedChecksum == null ? Map.of() : Map.of(checksumHeader, expectedChecksum));
    }

    void releaseBody() {
        body.release();
    }

    static void checkBodySize(long size, int limit) {
        if (size > limit) {
            throw new S3Exception(
                    400, "EntityTooLarge", "The body has at least " + size + " bytes; the limit is " + limit);
        }
    }

    private void appendPayload(ByteBuf payload) {
        checkBodySize((long) body.getSize() + payload.readableBytes(), MAX_OBJECT_BYTES);
        byte[] buffer = COPY_BUFFER.get();
        while (payload.isReadable()) {
            int length = Math.min(buffer.length, payload.readableBytes());
            payload.readBytes(buffer, 0, length);
            contentHash.putBytes(buffer, 0, length);
            if (checksum != null) {
                checksum.update(buffer, 0, length);
            }
            body.appendBytes(buffer, length);
        }
    }

    private void acceptTrailer(String name, String value) {
        if (name.equals(checksumHeader)) {
            expectedChecksum = value;
        }
    }

    private static boolean declaresChecksum(HttpHeaders headers, String name) {
        return headers.contains(name) || headers.containsValue("x-amz-trailer", name, true);
    }
}
