package io.varve.simulator;

import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The requests about a bucket itself. Every bucket exists and has no configuration. They have no latency or faults. */
final class BucketRequests {
    static final Map<String, Function<RequestHead, Response>> SUBRESOURCES = Map.ofEntries(
            Map.entry("session", DirectoryBuckets::createSession),
            Map.entry("versioning", head -> new XmlWriter("VersioningConfiguration").toResponse(200)),
            Map.entry("lifecycle", head -> reportUnconfigured("NoSuchLifecycleConfiguration")),
            Map.entry("encryption", head -> reportUnconfigured("ServerSideEncryptionConfigurationNotFoundError")),
            Map.entry("object-lock", head -> reportUnconfigured("ObjectLockConfigurationNotFoundError")));

    private BucketRequests() {}

    /** Returns null for a request that concerns objects. */
    static @Nullable Response findResponse(RequestHead head) {
        if (!head.getKey().isEmpty()) {
            return null;
        }
        if (head.getMethod().equals("PUT") || head.getMethod().equals("HEAD")) {
            return new Response(200);
        }
        return SUBRESOURCES.entrySet().stream()
                .filter(subresource -> head.hasParameter(subresource.getKey()))
                .findAny()
                .map(subresource -> subresource.getValue().apply(head))
                .orElse(null);
    }

    private static Response reportUnconfigured(String code) {
        return new S3Error(404, code, "The bucket has no such configuration").toResponse();
    }
}
