package io.varve.server.monitoring;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.Unit;
import io.varve.protocol.BranchNames;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.rpc.GuardedHandler;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/** Records clients' requests. Forwarded ones are skipped, so a sum over nodes counts each attempt once. Thread-safe. */
final class RequestMetrics implements GuardedHandler.ResponseListener {
    /** The failures of a read that its caller did not cause. */
    private static final Set<FailureCode> READ_FAULTS = EnumSet.of(
            FailureCode.STORE_UNAVAILABLE, FailureCode.CORRUPT_DATA, FailureCode.TIMEOUT, FailureCode.INTERNAL);

    private final Map<Request.OperationCase, CounterDataPoint> requests;
    private final Map<MutationOutcome, CounterDataPoint> mutations;
    private final Map<FailureCode, CounterDataPoint> failures;
    private final Histogram commitDuration;
    private final Histogram readDuration;
    private final BusiestDatabases busiestDatabases;
    private final OutcomeLog outcomeLog;
    private final EventCounts blockReads = new EventCounts();

    RequestMetrics(PrometheusRegistry registry, BusiestDatabases busiestDatabases, OutcomeLog outcomeLog) {
        this.busiestDatabases = busiestDatabases;
        this.outcomeLog = outcomeLog;
        requests = Instruments.registerCounters(
                registry,
                "varve_requests_total",
                "Answered client requests.",
                "operation",
                EnumSet.complementOf(EnumSet.of(Request.OperationCase.PEER)));
        mutations = Instruments.registerCounters(
                registry,
                "varve_mutations_total",
                "Answered attempts of mutations.",
                "outcome",
                EnumSet.allOf(MutationOutcome.class));
        failures = Instruments.registerCounters(
                registry,
                "varve_request_failures_total",
                "Failure responses to clients.",
                "code",
                EnumSet.allOf(FailureCode.class));
        commitDuration = Instruments.newDurationHistogram(
                        "varve_commit_duration_seconds", "Latency of applied commits.")
                .register(registry);
        readDuration = Instruments.newDurationHistogram(
                        "varve_read_duration_seconds", "Latency of reads other than watch.")
                .register(registry);
    }

    @Override
    public void onResponse(Request request, Response response, long durationNanos) {
        if (request.hasInternal() || request.hasPeer()) {
            return;
        }
        requireNonNull(requests.get(request.getOperationCase())).inc();
        if (response.hasFailure()) {
            requireNonNull(failures.get(response.getFailure().getCode())).inc();
        }
        Requests.Kind kind = Requests.getKind(request);
        if (kind == Requests.Kind.MUTATION) {
            recordMutation(request, response, durationNanos);
        } else if (kind == Requests.Kind.READ && !request.hasWatch()) {
            readDuration.observe(Unit.nanosToSeconds(durationNanos));
        }
        if (request.hasReadBlock() || request.hasReadRows()) {
            blockReads.recordEvent();
            if (response.hasFailure()
                    && READ_FAULTS.contains(response.getFailure().getCode())) {
                blockReads.recordFailure();
            }
        }
    }

    EventCounts getBlockReads() {
        return blockReads;
    }

    private void recordMutation(Request request, Response response, long durationNanos) {
        MutationOutcome outcome = MutationOutcome.classifyResponse(response);
        requireNonNull(mutations.get(outcome)).inc();
        if (outcome != MutationOutcome.APPLIED) {
            outcomeLog.recordOutcome(outcome, request, response);
        } else if (request.hasCommit() || request.hasCommitRows()) {
            commitDuration.observe(Unit.nanosToSeconds(durationNanos));
            busiestDatabases.recordCommit(BranchNames.getDatabase(request.getDatabase()));
        }
    }

    long getMutationCount(MutationOutcome outcome) {
        return requireNonNull(mutations.get(outcome)).getLongValue();
    }

    ClassicHistogramBuckets getCommitBuckets() {
        return commitDuration.collect().getDataPoints().get(0).getClassicBuckets();
    }
}
