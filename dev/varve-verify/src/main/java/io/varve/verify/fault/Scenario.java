package io.varve.verify.fault;

import io.varve.verify.fault.FaultRunner.FaultStep;
import io.varve.verify.history.CheckOptions;
import io.varve.verify.workload.Mix;
import io.varve.verify.workload.WorkloadOptions;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** A workload, node settings and the faults to inject. */
public enum Scenario {
    /** One node at a time is killed, terminated or paused, at default settings. No call may time out. */
    FAILOVER,
    /** Requests and replies are held back and workers pause, while the ledger is trimmed after seconds. */
    LATE_RETRY,
    /** Importing workers and leaders are killed, while store writes and deletes land late. */
    IMPORT_CRASH,
    /** Leaders, the store and owners stall for less than, about and several times a lease. */
    LEASE_RACE,
    /** Every fault of the store simulator, with occasional takeovers. */
    STORE_FAULTS,
    /** Faults of nodes, workers, the network and the store overlap. */
    MIXED;

    private static final Duration LEASE = Duration.ofMillis(1500);

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Returns groups of faults. Each group has at most one active fault, and the groups run concurrently. */
    List<List<FaultStep>> getFaultGroups() {
        return switch (this) {
            case FAILOVER ->
                List.of(List.of(
                        ProcessFaults::killNode,
                        ProcessFaults::terminateNode,
                        ProcessFaults::pauseNode,
                        ProcessFaults::blockTakeover));
            case LATE_RETRY ->
                List.of(
                        List.of(NetworkFaults::isolateWorker),
                        List.of(ProcessFaults::pauseWorker, ProcessFaults::killWorker),
                        List.of(ProcessFaults::pauseNode, ProcessFaults::killNode));
            case IMPORT_CRASH ->
                List.of(
                        List.of(ProcessFaults::killWorker),
                        List.of(ProcessFaults::killNode),
                        List.of(StoreFaults::delayWrites));
            case LEASE_RACE ->
                List.of(
                        List.of(
                                ProcessFaults::pauseNode,
                                ProcessFaults::pauseAllNodes,
                                ProcessFaults::killNode,
                                StoreFaults::failWrites),
                        List.of(ProcessFaults::pauseWorker));
            case STORE_FAULTS ->
                List.of(
                        List.of(StoreFaults::injectAllKinds),
                        List.of(StoreFaults::disconnectNode, StoreFaults::failWrites, ProcessFaults::killNode));
            case MIXED ->
                List.of(
                        List.of(
                                ProcessFaults::killNode,
                                ProcessFaults::terminateNode,
                                ProcessFaults::pauseNode,
                                ProcessFaults::pauseAllNodes,
                                ProcessFaults::killAllNodes),
                        List.of(ProcessFaults::pauseWorker, ProcessFaults::killWorker),
                        List.of(
                                NetworkFaults::isolateNode,
                                NetworkFaults::isolateWorker,
                                NetworkFaults::cutRandomLinks),
                        List.of(StoreFaults::injectAllKinds, StoreFaults::delayWrites, StoreFaults::disconnectNode));
        };
    }

    boolean cutsLinks() {
        return this == LATE_RETRY || this == MIXED;
    }

    WorkloadOptions getWorkloadOptions(int concurrency) {
        Mix mix = switch (this) {
            case FAILOVER -> Mix.COMMITS;
            case LATE_RETRY -> Mix.RETRIES;
            case IMPORT_CRASH -> Mix.IMPORTS;
            case LEASE_RACE -> Mix.LEASES;
            case STORE_FAULTS, MIXED -> Mix.ALL;
        };
        return WorkloadOptions.DEFAULT
                .withMix(mix)
                .withConcurrency(concurrency)
                .withDatabaseCount(Math.max(8, concurrency / 2))
                .withLease(LEASE);
    }

    /** A timeout below the length of a fault provokes uncertain outcomes. */
    Duration getClientTimeout() {
        return this == FAILOVER ? Duration.ofSeconds(60) : Duration.ofMillis(1500);
    }

    CheckOptions getCheckOptions() {
        CheckOptions options = CheckOptions.DEFAULT.withClientTimeout(getClientTimeout());
        return this == FAILOVER
                ? options.withOrdinaryFailover(true)
                : options.withLedgerRetention(Duration.ofSeconds(2));
    }

    List<String> getNodeArguments() {
        return this == FAILOVER
                ? List.of()
                : List.of(
                        "--ledger-retention",
                        getCheckOptions().ledgerRetentionMillis() + "ms",
                        "--checkpoint-interval",
                        "1s",
                        "--sweep-interval",
                        "500ms");
    }
}
