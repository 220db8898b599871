package io.varve.simulator;

import java.util.List;

/** DeleteObject. */
record DeleteRequest(String bucketPath, String key) implements S3Request {
    @Override
    public Operation operation() {
        return Operation.DELETE;
    }

    @Override
    public List<String> keys() {
        return List.of(key);
    }

    @Override
    public Workload getMinimumWorkload() {
        return new Workload(Operation.DELETE, 0, 1);
    }

    @Override
    public Response executeOn(ObjectTable table, FaultPlan plan) {
        table.deleteObject(bucketPath + key);
        return new Response(204);
    }
}
