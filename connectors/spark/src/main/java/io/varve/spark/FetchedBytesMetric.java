package io.varve.spark;

import org.apache.spark.sql.connector.metric.CustomSumMetric;
import org.apache.spark.sql.connector.metric.CustomTaskMetric;

/** The stored bytes that a scan requested from the nodes, for Spark's web interface. */
public final class FetchedBytesMetric extends CustomSumMetric {
    private static final String NAME = "fetchedBytes";

    private record TaskValue(String name, long value) implements CustomTaskMetric {}

    static CustomTaskMetric describeValue(long byteCount) {
        return new TaskValue(NAME, byteCount);
    }

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public String description() {
        return "bytes fetched from Varve";
    }
}
