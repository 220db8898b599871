package io.varve.simulator;

import java.util.List;

/** A parsed request for one object operation. */
interface S3Request {
    Operation operation();

    /** The bucket name followed by a slash. */
    String bucketPath();

    /** The keys without the bucket, or the prefix of a list. Never empty. */
    List<String> keys();

    /** The workload as far as it is known before execution. */
    Workload getMinimumWorkload();

    /** Called by {@link ObjectTable#executeRequest}, which provides the atomicity. */
    Response executeOn(ObjectTable table, FaultPlan plan);

    /** Frees the request body. Called once, after the execution or in place of it. */
    default void releaseBody() {}
}
