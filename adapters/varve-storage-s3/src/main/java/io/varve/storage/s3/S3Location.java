package io.varve.storage.s3;

import io.varve.storage.StoreKeys;
import io.varve.storage.StoreUris;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A parsed {@code s3://} URI.
 *
 * @param prefix empty, or ends in {@code /}
 * @param endpoints one URL for each partition; empty for Amazon S3
 * @param isManaged whether the endpoints are declared to be managed services
 * @param usesCredentialChain whether credentials come from the SDK's default chain, which may query a metadata service
 * @param encryptionHeaders the headers that request server-side encryption; empty for the bucket's default
 */
record S3Location(
        String bucket,
        String prefix,
        List<URI> endpoints,
        boolean isManaged,
        @Nullable String region,
        boolean usesCredentialChain,
        Map<String, String> encryptionHeaders) {
    private static final String ENCRYPTION_HEADER = "x-amz-server-side-encryption";
    private static final String KEY_ID_HEADER = ENCRYPTION_HEADER + "-aws-kms-key-id";

    static S3Location parseUri(URI uri) {
        String bucket = uri.getAuthority();
        if (bucket != null && bucket.contains("@")) {
            throw new IllegalArgumentException(
                    "An S3 store URI must not contain credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        }
        if (bucket == null || !bucket.matches("[A-Za-z0-9][A-Za-z0-9._-]*") || uri.getFragment() != null) {
            throw new IllegalArgumentException(
                    "An S3 store URI must have the form s3://bucket[/prefix][?endpoint=URL&region=REGION]");
        }
        String path = uri.getPath();
        String prefix = (path.endsWith("/") ? path : path + "/").substring(1);
        StoreKeys.checkPrefix(prefix);
        Map<String, String> parameters = StoreUris.parseParameters(
                uri, List.of("endpoint", "managed", "region", "credentials", "sse", "kms-key-id"));
        String region = parameters.get("region");
        if (region != null && !region.matches("[A-Za-z0-9-]+")) {
            throw new IllegalArgumentException("The S3 region must consist of [A-Za-z0-9-]");
        }
        String endpoints = parameters.get("endpoint");
        S3Location location = new S3Location(
                bucket,
                prefix,
                endpoints == null ? List.of() : parseEndpoints(endpoints),
                StoreUris.isManaged(parameters),
                region,
                StoreUris.usesCredentialChain(parameters),
                parseEncryption(parameters.get("sse"), parameters.get("kms-key-id")));

        location.checkSessionEncryption();
        return location;
    }

    /** CreateSession accepts neither the AWS managed key nor an alias. */
    private void checkSessionEncryption() {
        String keyId = encryptionHeaders.get(KEY_ID_HEADER);
        if (isDirectoryBucket()
                && "aws:kms".equals(encryptionHeaders.get(ENCRYPTION_HEADER))
                && (keyId == null || keyId.contains("alias/"))) {
            throw new IllegalArgumentException(
                    "KMS encryption of directory bucket '" + bucket + "' requires kms-key-id to be a key id or key ARN."
                            + " To use the bucket's default encryption, omit sse and kms-key-id");
        }
    }

    /** Returns whether this is an S3 Express directory bucket or an access point of one, for which S3 reserves the suffixes. */
    boolean isDirectoryBucket() {
        return bucket.endsWith("--x-s3") || bucket.endsWith("--xa-s3");
    }

    private static Map<String, String> parseEncryption(@Nullable String requestedAlgorithm, @Nullable String keyId) {
        if (requestedAlgorithm == null && keyId == null) {
            return Map.of();
        }
        String algorithm = requestedAlgorithm == null ? "aws:kms" : requestedAlgorithm;
        StoreUris.checkChoice("sse", algorithm, keyId == null ? List.of("AES256", "aws:kms") : List.of("aws:kms"));
        Map<String, String> headers = new TreeMap<>(Map.of(ENCRYPTION_HEADER, algorithm));
        if (algorithm.equals("aws:kms")) {
            // Without a Bucket Key, every read and write would call KMS.
            headers.put(ENCRYPTION_HEADER + "-bucket-key-enabled", "true");
        }
        if (keyId != null) {
            if (!keyId.matches("[A-Za-z0-9:/_-]+")) {
                throw new IllegalArgumentException("kms-key-id must be a key id, an alias or an ARN");
            }
            headers.put(KEY_ID_HEADER, keyId);
        }
        return headers;
    }

    private static List<URI> parseEndpoints(String value) {
        List<URI> endpoints = Arrays.stream(value.split(",", -1))
                .map(S3Location::parseEndpoint)
                .toList();
        if (endpoints.stream().distinct().count() < endpoints.size()) {
            throw new IllegalArgumentException("The S3 endpoint list contains a duplicate");
        }
        return endpoints;
    }

    private static URI parseEndpoint(String value) {
        if (value.matches("https?://[^/?#@\\s]+/?")) {
            URI endpoint = StoreUris.parseUri(value.replaceFirst("/$", ""));
            if (endpoint.getHost() != null && endpoint.getPort() <= 65_535) {
                return endpoint;
            }
        }
        throw new IllegalArgumentException(
                "An S3 endpoint must have the form http[s]://host[:port], without credentials");
    }
}
