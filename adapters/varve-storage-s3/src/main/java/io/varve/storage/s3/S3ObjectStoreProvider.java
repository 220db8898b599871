package io.varve.storage.s3;

import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStoreProvider;
import io.varve.storage.PartitionedObjectStore;
import io.varve.storage.internal.ProgressTimeout;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** Opens {@code s3://bucket/optional/prefix?endpoint=http://host:port,...&region=...}. */
public final class S3ObjectStoreProvider implements ObjectStoreProvider {
    @Override
    public String getScheme() {
        return "s3";
    }

    /** Opens the store with the credentials of this process. */
    @Override
    public ObjectStore open(URI uri) {
        S3Location location = S3Location.parseUri(uri);
        ObjectStore store = open(location, S3Credentials.findCredentials(location), ProgressTimeout.DEFAULT_DURATION);
        // This refuses one server of a partitioned store, and applies R30.
        return location.endpoints().size() == 1 && !location.isManaged()
                ? new PartitionedObjectStore(List.of(store))
                : store;
    }

    /** Opens the store with static credentials. */
    public static ObjectStore open(URI uri, String accessKeyId, String secretAccessKey) {
        return open(uri, accessKeyId, secretAccessKey, ProgressTimeout.DEFAULT_DURATION);
    }

    /** Opens the store with static credentials. A request fails after {@code requestTimeout} without progress. */
    public static ObjectStore open(URI uri, String accessKeyId, String secretAccessKey, Duration requestTimeout) {
        return open(
                S3Location.parseUri(uri),
                S3Credentials.cacheKeys(AwsBasicCredentials.create(accessKeyId, secretAccessKey)),
                requestTimeout);
    }

    private static ObjectStore open(S3Location location, CredentialCache credentials, Duration requestTimeout) {
        List<BucketEndpoint> endpoints = BucketEndpoint.resolveEndpoints(location);
        HttpResources resources =
                HttpResources.create(endpoints.size(), location.endpoints().isEmpty());
        List<S3ObjectStore> partitions = endpoints.stream()
                .map(endpoint -> new S3ObjectStore(
                        location, new BucketClient(location, endpoint, resources, credentials, requestTimeout)))
                .toList();
        return partitions.size() == 1
                ? partitions.get(0)
                : new PartitionedObjectStore(partitions, location.isManaged());
    }
}
