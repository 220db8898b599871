package io.varve.storage.s3;

import io.varve.storage.StoreKeys;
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
 */
record S3Location(
        String bucket,
        String prefix,
        List<URI> endpoints,
        @Nullable String region) {
    static S3Location parseUri(URI uri) {
        String bucket = uri.getAuthority();
        if (bucket != null && bucket.contains("@")) {
            throw new IllegalArgumentException(
                    "An S3 store URI must not contain credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        }
        if (bucket == null || !bucket.matches("[A-Za-z0-9][A-Za-z0-9._-]*") || uri.getFragment() != null) {
            throw new IllegalArgumentException(
                    "Store URI '" + uri + "' must have the form s3://bucket[/prefix][?endpoint=URL&region=REGION]");
        }
        String path = uri.getPath();
        String prefix = (path.endsWith("/") ? path : path + "/").substring(1);
        StoreKeys.checkPrefix(prefix);
        Map<String, String> parameters = parseParameters(uri.getQuery());
        String region = parameters.get("region");
        if (region != null && !region.matches("[A-Za-z0-9-]+")) {
            throw new IllegalArgumentException("S3 region '" + region + "' must consist of [A-Za-z0-9-]");
        }
        String endpoints = parameters.get("endpoint");
        return new S3Location(bucket, prefix, endpoints == null ? List.of() : parseEndpoints(endpoints), region);
    }

    private static Map<String, String> parseParameters(@Nullable String query) {
        Map<String, String> parameters = new TreeMap<>();
        for (String parameter : query == null ? new String[0] : query.split("&", -1)) {
            String[] fields = parameter.split("=", 2);
            if (!fields[0].equals("endpoint") && !fields[0].equals("region")) {
                throw new IllegalArgumentException(
                        "S3 store URI parameter '" + fields[0] + "' is not one of [endpoint, region]");
            }
            if (fields.length != 2 || parameters.put(fields[0], fields[1]) != null) {
                throw new IllegalArgumentException(
                        "S3 store URI parameter '" + fields[0] + "' needs exactly one value");
            }
        }
        return parameters;
    }

    private static List<URI> parseEndpoints(String value) {
        List<URI> endpoints = Arrays.stream(value.split(",", -1))
                .map(S3Location::parseEndpoint)
                .toList();
        if (endpoints.stream().distinct().count() < endpoints.size()) {
            throw new IllegalArgumentException("S3 endpoint list '" + value + "' contains a duplicate");
        }
        return endpoints;
    }

    private static URI parseEndpoint(String value) {
        if (value.matches("https?://[^/?#@\\s]+/?")) {
            URI endpoint = URI.create(value.replaceFirst("/$", ""));
            if (endpoint.getHost() != null && endpoint.getPort() <= 65_535) {
                return endpoint;
            }
        }
        throw new IllegalArgumentException("S3 endpoint '" + value + "' must have the form http[s]://host[:port]");
    }
}
