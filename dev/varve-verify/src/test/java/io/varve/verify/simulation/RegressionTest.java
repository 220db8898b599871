package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Outcome;
import io.varve.client.Transaction;
import io.varve.client.TransactionInfo;
import io.varve.client.TransactionOptions;
import io.varve.client.UnavailableException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VersionInfo;
import io.varve.protocol.runtime.Cancellable;
import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import io.varve.testkit.MessageFault;
import io.varve.testkit.SimulatedProcess;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;

/** The defects that journal/bugs-found-by-simulation.md describes. */
final class RegressionTest extends ScenarioTestBase {
    @Test
    void storeReadThatOverlapsTakeoverSeesOnlyDurableVersions() {
        await(newCommit(database, "a").message("first manifest").commitAsync());
        advanceAndTrimLog(database);
        long durableVersion = await(database.getSnapshotAsync()).getVersion();
        SimulatedProcess leader = findLeader();
        SimulatedProcess standby = findStandby();
        dropMessages(message -> message.request().hasListHistory()
                && !(message.involves(standby.getAddress()) && message.involves(worker.getAddress())));
        // The read waits for the file with the manifest, which a commit does not need.
        storeFaults.addRule(
                FaultKind.HANG,
                () -> Duration.ofSeconds(1),
                request -> request.sender() == standby
                        && request.keyClass() == KeyClass.INDEX
                        && request.operation() == Operation.GET
                        && containsText(request.key(), "first manifest"));
        CompletableFuture<List<VersionInfo>> history = database.listHistory().toListAsync();
        waitUntil(() -> getCount("store_fault.hang") > 0);

        long takeoverCount = getCount("engine.takeovers");
        leader.kill();
        waitUntil(() -> getCount("engine.takeovers") > takeoverCount);
        failStoreRequests(request -> request.isWriteOf(KeyClass.LOG));
        newCommit(database, "never durable").commitAsync();

        assertThat(await(history).get(0).version()).isEqualTo(durableVersion);
    }

    @Test
    void nodeStartsAlthoughReadsOfClusterIdentityFailBriefly() {
        await(newCommit(database, "a").commitAsync());
        cluster.getNodes().forEach(SimulatedProcess::kill);
        Cancellable outage = storeFaults.addRule(
                FaultKind.INTERNAL_ERROR,
                () -> Duration.ZERO,
                request -> request.key().equals("cluster"));
        cluster.restartNodes();
        runSeconds(5);
        outage.cancel();
        runSeconds(5);

        assertThat(cluster.getNodes()).allMatch(SimulatedProcess::isAlive);
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void deposedLeaderDoesNotReportReclaimedIndexFileAsCorruption() {
        advanceAndTrimLog(database);
        SimulatedProcess leader = findLeader();
        connectOnlyWorker(leader);
        leader.getEnvironment().pause();
        advanceAndTrimLog(connectWorker("other"));
        storeFaults.addRule(
                FaultKind.HANG,
                () -> Duration.ofMillis(200),
                request -> request.sender() == leader && request.keyClass() != KeyClass.INDEX);

        CompletableFuture<CommitResult> commit = newCommit(database, "a").commitAsync();
        environment.runFor(Duration.ofMillis(10));
        leader.getEnvironment().resume();
        runSeconds(1);
        messageFaults.clear();

        await(commit);
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void takeoverAfterSlowWritesDoesNotWaitLongForDeadCandidate() {
        SimulatedProcess leader = findLeader();
        SimulatedProcess candidate = findStandby();
        Cancellable fault = storeFaults.addRule(
                FaultKind.HANG,
                () -> Duration.ofSeconds(4),
                request -> request.isWriteOf(KeyClass.NODES)
                        && request.sender() != leader
                        && request.sender() != candidate);
        runSeconds(60);
        fault.cancel();
        runSeconds(15);
        storeFaults.addTrigger(
                request -> request.sender() == candidate && request.isWriteOf(KeyClass.LOG),
                request -> candidate.kill());

        leader.kill();
        CompletableFuture<CommitResult> commit = newCommit(database, "a").commitAsync();
        runSeconds(5);

        assertThat(commit).isCompleted();
    }

    @Test
    void callThatSharesDiscoveryKeepsItsOwnTimeout() {
        Database target =
                newClient("writer").timeout(Duration.ofSeconds(5)).build().getDatabase(DATABASE);
        Cancellable fault = messageFaults.addRule(
                MessageFault.RESET,
                () -> Duration.ZERO,
                message -> message.request().hasGetClusterStatus());
        CompletableFuture<CommitResult> first = newCommit(target, "a").commitAsync();
        runSeconds(4);
        CompletableFuture<CommitResult> second = newCommit(target, "b").commitAsync();

        assertThatThrownBy(() -> await(first)).isInstanceOf(UnavailableException.class);
        fault.cancel();

        await(second);
        assertThat(readTable()).containsExactly("b");
    }

    @Test
    void repeatedTransactionCommitIsUncertainWhileEarlierOneIs() {
        Transaction transaction = stageBlock(database, "a");
        messageFaults.addTrigger(
                this::isCommitResponseToWorker, message -> cluster.getNodes().forEach(SimulatedProcess::kill));
        messageFaults.injectOnce(MessageFault.RESET, Duration.ZERO, this::isCommitResponseToWorker);
        assertThatThrownBy(() -> await(transaction.commitAsync())).isInstanceOf(UncertainOutcomeException.class);

        UncertainOutcomeException error =
                catchThrowableOfType(UncertainOutcomeException.class, () -> await(transaction.commitAsync()));

        restartCluster();
        assertThat(await(database.resolveAsync(error.request())).state()).isEqualTo(Outcome.State.COMMITTED);
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void cleanUpOfManyJournalsDoesNotLoadEveryTimerInEachStep() {
        int transactionCount = 100;
        for (int index = 0; index < transactionCount; index++) {
            Transaction transaction =
                    await(database.beginTransactionAsync(TransactionOptions.DEFAULT.withLease(Duration.ofSeconds(20))));
            for (int batch = 0; batch < 4; batch++) {
                await(transaction.stageBlockAsync(TABLE, encodeText(index + "/" + batch)));
                await(transaction.endBatchAsync());
            }
        }
        runSeconds(1);
        worker.kill();
        runSeconds(10);
        AtomicInteger readCount = new AtomicInteger();
        // The filter only counts, so the trigger never fires.
        storeFaults.addTrigger(
                request -> request.keyClass() == KeyClass.INDEX
                        && request.operation() == Operation.GET
                        && readCount.incrementAndGet() < 0,
                request -> {});

        runSeconds(40);

        // With a constant limit of 256 timers, each transaction costs about 250 reads.
        assertThat(readCount.get()).isBetween(1, 120 * transactionCount);
        assertThat(await(connectWorker("operator").listTransactions().toListAsync()))
                .noneMatch(info -> info.state() == TransactionInfo.State.OPEN);
    }

    @Test
    void failedBlockReadLogsNoStackTrace() {
        String content = generateLargeContent();
        await(newCommit(database, content).commitAsync());
        // Caffeine logs through java.util.logging, whose default handler writes to stderr.
        Logger logger = Logger.getLogger("com.github.benmanes.caffeine");
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        StreamHandler handler = new StreamHandler(output, new SimpleFormatter());
        logger.addHandler(handler);
        Cancellable fault = failStoreRequests(request -> request.keyClass() == KeyClass.DATA);
        try {
            assertThatThrownBy(this::readTable).isInstanceOf(UnavailableException.class);
        } finally {
            logger.removeHandler(handler);
            handler.close();
        }
        fault.cancel();

        assertThat(output.toString(StandardCharsets.UTF_8)).isEmpty();
        assertThat(readTable()).containsExactly(content);
    }
}
