package io.varve.engine.shard;

import io.varve.engine.log.EpochId;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.EpochPosition;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a client and the operator that a shard's log lacks a position that the client has seen (R44). The position may be forged,
 * so the shard keeps serving its other clients.
 */
final class HistoryLossReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryLossReporter.class);
    private static final long REPORT_RETENTION_NANOS = TimeUnit.HOURS.toNanos(24);

    private final int shard;
    private final Environment environment;
    private volatile OptionalLong lastReportNanos = OptionalLong.empty();

    HistoryLossReporter(int shard, Environment environment) {
        this.shard = shard;
        this.environment = environment;
    }

    /** Returns the answer to {@code request}. The caller has proved that its log was complete when {@code request} arrived. */
    Response reportLoss(Request request, EpochPosition missing) {
        String description = "position %d of epoch %s"
                .formatted(missing.getPosition(), new EpochId(missing.getEpoch(), missing.getEpochSuffix()));
        if (!hasRecentReport()) {
            LOGGER.warn(
                    "Shard {} lacks {}, which a client of database '{}' has seen. The store may have lost commits",
                    shard,
                    description,
                    request.getDatabase());
        }
        lastReportNanos = OptionalLong.of(environment.nanoTime());
        return Failures.newResponse(
                FailureCode.HISTORY_LOST,
                "Shard " + shard + " lacks " + description + ", which this client has seen. The store has lost"
                        + " writes, so acknowledged commits may be missing. Check the data, and create a new client");
    }

    /** Any thread may call this. */
    boolean hasRecentReport() {
        OptionalLong reportNanos = lastReportNanos;
        return reportNanos.isPresent() && environment.nanoTime() - reportNanos.getAsLong() < REPORT_RETENTION_NANOS;
    }
}
