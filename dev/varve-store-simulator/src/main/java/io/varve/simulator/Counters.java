package io.varve.simulator;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The simulator's measurements since its start or the last reset.
 *
 * @param requests one row for each operation and key class that had requests, failed ones included
 * @param statusCounts requests by HTTP status, where 0 is a connection closed without a response
 * @param injectedCounts for each current fault id, the requests that it has selected; a reset does not change them
 * @param objectCount the objects now stored
 * @param storedBytes the total size of the objects now stored
 */
public record Counters(
        double elapsedSeconds,
        List<Row> requests,
        Map<Integer, Long> statusCounts,
        Map<Long, Long> injectedCounts,
        long objectCount,
        long storedBytes,
        Map<KeyClass, Long> storedBytesByClass,
        double costUsd,
        Overhead overhead) {

    /** {@code byteCount} is the object bytes received by puts or returned by gets. */
    public record Row(Operation operation, KeyClass keyClass, long requestCount, long byteCount) {}

    /** The time from when a response was due until the socket had accepted its last byte. */
    public record Overhead(long sampleCount, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {}

    public long getRequestCount(Operation operation) {
        return selectRows(operation).mapToLong(Row::requestCount).sum();
    }

    public long getRequestCount(Operation operation, KeyClass keyClass) {
        return selectRows(operation)
                .filter(row -> row.keyClass() == keyClass)
                .mapToLong(Row::requestCount)
                .sum();
    }

    public long getByteCount(Operation operation) {
        return selectRows(operation).mapToLong(Row::byteCount).sum();
    }

    private Stream<Row> selectRows(Operation operation) {
        return requests.stream().filter(row -> row.operation() == operation);
    }
}
