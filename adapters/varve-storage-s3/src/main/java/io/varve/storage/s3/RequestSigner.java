package io.varve.storage.s3;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/** Addresses requests to a bucket and signs them with Signature Version 4. */
final class RequestSigner {
    private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
    private final BucketEndpoint endpoint;
    private final String serviceName;

    RequestSigner(BucketEndpoint endpoint, String serviceName) {
        this.endpoint = endpoint;
        this.serviceName = serviceName;
    }

    /** {@code isBucketSession} means that {@code credentials} came from CreateSession, whose token has its own header. */
    SignedRequest signRequest(S3Requests.Unsigned unsigned, AwsCredentials credentials, boolean isBucketSession) {
        if (isBucketSession && credentials instanceof AwsSessionCredentials session) {
            unsigned.head().putHeader("x-amz-s3session-token", session.sessionToken());
            return signRequest(
                    unsigned, AwsBasicCredentials.create(session.accessKeyId(), session.secretAccessKey()), false);
        }
        SdkHttpRequest signed = signer.sign(signing -> signing.identity(credentials)
                        .request(addAddress(unsigned))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, serviceName)
                        .putProperty(AwsV4HttpSigner.REGION_NAME, endpoint.region())
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
                .request();
        String target = signed.encodedPath()
                + signed.encodedQueryParameters().map(query -> "?" + query).orElse("");
        HttpRequest request = new DefaultHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.valueOf(signed.method().name()), target);
        signed.forEachHeader((name, values) -> request.headers().add(name, values));
        if (signed.method() != SdkHttpMethod.GET && signed.method() != SdkHttpMethod.HEAD) {
            request.headers()
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, unsigned.body().getSize());
        }
        return new SignedRequest(request, unsigned.body());
    }

    private SdkHttpRequest addAddress(S3Requests.Unsigned unsigned) {
        String bucketPath = endpoint.url().getRawPath();
        return unsigned.head()
                .protocol(endpoint.url().getScheme())
                .host(endpoint.url().getHost())
                .port(endpoint.url().getPort())
                .encodedPath(
                        unsigned.key().isEmpty() && !bucketPath.isEmpty()
                                ? bucketPath
                                : bucketPath + "/" + unsigned.key())
                .build();
    }
}
