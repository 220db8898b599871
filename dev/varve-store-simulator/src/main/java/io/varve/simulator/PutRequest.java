package io.varve.simulator;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** PutObject. {@code bucketPath} is the bucket name followed by a slash. */
record PutRequest(
        String bucketPath,
        String key,
        SlabBody body,
        long contentHash,
        boolean ifAbsent,
        @Nullable String ifMatch,
        Map<String, String> echoedHeaders)
        implements S3Request {
    @Override
    public Operation operation() {
        return Operation.PUT;
    }

    @Override
    public List<String> keys() {
        return List.of(key);
    }

    @Override
    public Workload getMinimumWorkload() {
        return new Workload(Operation.PUT, body.getSize(), 1);
    }

    boolean isConditional() {
        return ifAbsent || ifMatch != null;
    }

    String getPath() {
        return bucketPath + key;
    }

    @Override
    public Response executeOn(ObjectTable table, FaultPlan plan) {
        String path = getPath();
        StoredObject current = table.getObject(path);
        if (current == null && ifMatch != null) {
            return S3Error.NO_SUCH_KEY.toResponse();
        }
        if (current != null && (ifAbsent || (ifMatch != null && !current.matchesEtag(ifMatch)))) {
            return S3Error.PRECONDITION_FAILED.toResponse();
        }
        table.putObject(path, body, contentHash, echoedHeaders.get(Upload.CRC32C_HEADER));
        Response response = new Response(200).setHeader("ETag", StoredObject.formatEtag(contentHash));
        echoedHeaders.forEach(response::setHeader);
        return response;
    }

    @Override
    public void releaseBody() {
        body.release();
    }
}
