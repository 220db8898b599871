package io.varve.storage.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.varve.storage.ByteRange;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.utils.Md5Utils;

/** Builds signed S3 requests. Keys have passed {@link io.varve.storage.StoreKeys} and need no escaping. */
final class S3Requests {
    private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
    private final BucketEndpoint endpoint;
    private final AwsCredentialsProvider credentials;

    S3Requests(BucketEndpoint endpoint, AwsCredentialsProvider credentials) {
        this.endpoint = endpoint;
        this.credentials = credentials;
    }

    FullHttpRequest createGet(String key, ByteRange range) {
        SdkHttpRequest.Builder request = startRequest(SdkHttpMethod.GET, key);
        if (range instanceof ByteRange.Slice slice) {
            long lastOffset = slice.offset() + Math.min(slice.length() - 1L, Long.MAX_VALUE - slice.offset());
            request.putHeader("Range", "bytes=" + slice.offset() + "-" + lastOffset);
        } else if (range instanceof ByteRange.Suffix suffix) {
            request.putHeader("Range", "bytes=-" + suffix.length());
        }
        return signRequest(request, Unpooled.EMPTY_BUFFER);
    }

    /** The signature covers the body's CRC32C, which the store verifies and which costs far less than SHA-256. */
    FullHttpRequest createPut(String key, String conditionHeader, String conditionValue, ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        byte[] checksumBytes = ByteBuffer.allocate(Integer.BYTES)
                .putInt((int) checksum.getValue())
                .array();
        return signRequest(
                startRequest(SdkHttpMethod.PUT, key)
                        .putHeader(conditionHeader, conditionValue)
                        .putHeader("x-amz-checksum-crc32c", Base64.getEncoder().encodeToString(checksumBytes)),
                Unpooled.wrappedBuffer(bytes));
    }

    FullHttpRequest createList(String prefix, @Nullable String continuation) {
        SdkHttpRequest.Builder request = startRequest(SdkHttpMethod.GET, "")
                .putRawQueryParameter("list-type", "2")
                .putRawQueryParameter("prefix", prefix);
        if (continuation != null) {
            request.putRawQueryParameter("continuation-token", continuation);
        }
        return signRequest(request, Unpooled.EMPTY_BUFFER);
    }

    FullHttpRequest createDelete(String prefix, List<String> keys) {
        StringBuilder xml = new StringBuilder("<Delete xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">");
        keys.forEach(
                key -> xml.append("<Object><Key>").append(prefix).append(key).append("</Key></Object>"));
        byte[] body = xml.append("<Quiet>true</Quiet></Delete>").toString().getBytes(StandardCharsets.UTF_8);
        return signRequest(
                startRequest(SdkHttpMethod.POST, "")
                        .putRawQueryParameter("delete", "")
                        .putHeader("Content-Type", "application/xml")
                        .putHeader("Content-MD5", Md5Utils.md5AsBase64(body)),
                Unpooled.wrappedBuffer(body));
    }

    /** Starts a request for {@code key}, or for the bucket if {@code key} is empty. */
    private SdkHttpRequest.Builder startRequest(SdkHttpMethod method, String key) {
        String bucketPath = endpoint.url().getRawPath();
        return SdkHttpRequest.builder()
                .method(method)
                .protocol(endpoint.url().getScheme())
                .host(endpoint.url().getHost())
                .port(endpoint.url().getPort())
                .encodedPath(key.isEmpty() && !bucketPath.isEmpty() ? bucketPath : bucketPath + "/" + key);
    }

    private FullHttpRequest signRequest(SdkHttpRequest.Builder unsigned, ByteBuf body) {
        SdkHttpRequest signed = signer.sign(signing -> signing.identity(credentials.resolveCredentials())
                        .request(unsigned.build())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, endpoint.region())
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
                .request();
        String target = signed.encodedPath()
                + signed.encodedQueryParameters().map(query -> "?" + query).orElse("");
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.valueOf(signed.method().name()), target, body);
        signed.forEachHeader((name, values) -> request.headers().add(name, values));
        if (signed.method() != SdkHttpMethod.GET) {
            request.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
        }
        return request;
    }
}
