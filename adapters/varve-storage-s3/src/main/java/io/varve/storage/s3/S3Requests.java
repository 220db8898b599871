package io.varve.storage.s3;

import io.varve.storage.ByteRange;
import io.varve.storage.ObjectBody;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.utils.Md5Utils;

/** Builds S3 requests. Keys are relative to the store's prefix, have passed {@link io.varve.storage.StoreKeys} and need no escaping. */
final class S3Requests {
    static final String CHECKSUM_HEADER = "x-amz-checksum-crc32c";

    private static final ObjectBody EMPTY_BODY = ObjectBody.of(ByteBuffer.allocate(0));

    /** A request for the object {@code key}, or for the bucket if {@code key} is empty. */
    record Unsigned(SdkHttpRequest.Builder head, String key, ObjectBody body) {}

    private final S3Location location;

    S3Requests(S3Location location) {
        this.location = location;
    }

    Unsigned createGet(String key, ByteRange range) {
        SdkHttpRequest.Builder head = SdkHttpRequest.builder().method(SdkHttpMethod.GET);
        if (range instanceof ByteRange.Slice slice) {
            long lastOffset = slice.offset() + Math.min(slice.length() - 1L, Long.MAX_VALUE - slice.offset());
            head.putHeader("Range", "bytes=" + slice.offset() + "-" + lastOffset);
        } else if (range instanceof ByteRange.Suffix suffix) {
            head.putHeader("Range", "bytes=-" + suffix.length());
        }
        return new Unsigned(head, location.prefix() + key, EMPTY_BODY);
    }

    Unsigned createHead(String key) {
        return new Unsigned(SdkHttpRequest.builder().method(SdkHttpMethod.HEAD), location.prefix() + key, EMPTY_BODY);
    }

    /** Returns a HEAD whose reply has the checksum that the object was written with. */
    Unsigned createChecksumHead(String key) {
        Unsigned request = createHead(key);
        request.head().putHeader("x-amz-checksum-mode", "ENABLED");
        return request;
    }

    Unsigned createPut(String key, String conditionHeader, String conditionValue, ObjectBody body) {
        SdkHttpRequest.Builder head =
                SdkHttpRequest.builder().method(SdkHttpMethod.PUT).putHeader(conditionHeader, conditionValue);
        head.putHeader(CHECKSUM_HEADER, encodeChecksum(body));
        // In a directory bucket, a write inherits the encryption of its session.
        if (!location.isDirectoryBucket()) {
            location.encryptionHeaders().forEach(head::putHeader);
        }
        return new Unsigned(head, location.prefix() + key, body);
    }

    Unsigned createList(String prefix, @Nullable String continuation) {
        SdkHttpRequest.Builder head =
                SdkHttpRequest.builder().method(SdkHttpMethod.GET).putRawQueryParameter("list-type", "2");
        // A directory bucket accepts only a prefix that ends in "/".
        if (!(location.prefix() + prefix).isEmpty()) {
            head.putRawQueryParameter("prefix", location.prefix() + prefix);
        }
        if (continuation != null) {
            head.putRawQueryParameter("continuation-token", continuation);
        }
        return new Unsigned(head, "", EMPTY_BODY);
    }

    Unsigned createDelete(List<String> keys) {
        StringBuilder xml = new StringBuilder("<Delete xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">");
        keys.forEach(key -> xml.append("<Object><Key>")
                .append(location.prefix())
                .append(key)
                .append("</Key></Object>"));
        byte[] body = xml.append("<Quiet>true</Quiet></Delete>").toString().getBytes(StandardCharsets.UTF_8);
        SdkHttpRequest.Builder head = SdkHttpRequest.builder()
                .method(SdkHttpMethod.POST)
                .putRawQueryParameter("delete", "")
                .putHeader("Content-Type", "application/xml");
        // Some S3-compatible servers accept only MD5 here, and directory buckets have no MD5 checksums.
        if (location.isDirectoryBucket()) {
            head.putHeader(CHECKSUM_HEADER, encodeChecksum(ObjectBody.of(ByteBuffer.wrap(body))));
        } else {
            head.putHeader("Content-MD5", Md5Utils.md5AsBase64(body));
        }
        return new Unsigned(head, "", ObjectBody.of(ByteBuffer.wrap(body)));
    }

    /** Without a session mode, S3 grants the widest that the caller may have, so read-only credentials work too. */
    Unsigned createSession() {
        Unsigned request = createBucketGet("session");
        location.encryptionHeaders().forEach(request.head()::putHeader);
        return request;
    }

    Unsigned createBucketGet(String subresource) {
        return new Unsigned(
                SdkHttpRequest.builder().method(SdkHttpMethod.GET).putRawQueryParameter(subresource, ""),
                "",
                EMPTY_BODY);
    }

    /** The signature covers the body's CRC32C, which the store verifies and which costs far less than SHA-256. */
    static String encodeChecksum(ObjectBody body) {
        return Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(Integer.BYTES)
                        .putInt(body.getChecksum())
                        .array());
    }
}
