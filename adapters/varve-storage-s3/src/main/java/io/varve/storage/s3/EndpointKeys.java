package io.varve.storage.s3;

import java.net.URI;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** Static keys for single servers, such as the simulator of a local cluster. Other stores keep the credentials of the process. Thread-safe. */
public final class EndpointKeys {
    private static final Map<BiPredicate<URI, String>, AwsCredentials> KEYS_BY_SELECTOR = new ConcurrentHashMap<>();

    private EndpointKeys() {}

    /** Applies to each store that is opened later, if {@code selector} accepts each of its endpoints with its bucket. */
    public static void registerKeys(BiPredicate<URI, String> selector, String accessKeyId, String secretAccessKey) {
        KEYS_BY_SELECTOR.put(selector, AwsBasicCredentials.create(accessKeyId, secretAccessKey));
    }

    static Optional<AwsCredentials> findKeys(S3Location location) {
        return KEYS_BY_SELECTOR.entrySet().stream()
                .filter(entry -> location.endpoints().stream()
                        .allMatch(endpoint -> entry.getKey().test(endpoint, location.bucket())))
                .map(Map.Entry::getValue)
                .findAny()
                .filter(keys -> !location.endpoints().isEmpty());
    }
}
