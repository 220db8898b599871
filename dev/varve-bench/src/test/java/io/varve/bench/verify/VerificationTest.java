package io.varve.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.LoggedOperation.Kind;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.Traffic;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Policy;
import io.varve.server.EmbeddedVarve;
import io.varve.server.NodeOptions;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each test makes real commits, and a log that tells the truth about them or differs in one way. */
class VerificationTest {
    private static EmbeddedVarve varve;

    private final LoadSpec spec = new LoadSpec(
            Traffic.ofAppends(1, 1, BlockSizes.ofFixed(64)),
            new Window(0, 1_000_000),
            1,
            1,
            UUID.randomUUID().toString(),
            1);
    private final OperationLog log = new OperationLog();
    private Database database;

    @BeforeAll
    static void openEngine(@TempDir Path directory) {
        varve = EmbeddedVarve.open(
                directory, NodeOptions.builder().shardCount(2).build());
    }

    @AfterAll
    static void closeEngine() {
        varve.close();
    }

    @BeforeEach
    void createDatabase() {
        varve.getClient().createDatabase(spec.getDatabaseName(0));
        database = varve.getClient().getDatabase(spec.getDatabaseName(0));
    }

    @Test
    void acceptsEveryKindOfTruthfulResult() {
        LoggedOperation first = commitAndLog("first");
        CommitResult receipt = buildCommit("replacement")
                .removeBlock(LoadSpec.TABLE, first.getBlockId())
                .commit();
        LoggedOperation replacement = logCommit("replacement", Result.SUCCEEDED);
        replacement.setReceipt(receipt.version(), receipt.firstBlockId());
        replacement.setRemovedBlockId(first.getBlockId());
        replacement.setExpectedVersion(1);
        logCommit("refused", Result.CONFLICT).setExpectedVersion(1);
        logCommit("failed", Result.FAILED);
        logCommit("uncertain and absent", Result.UNCERTAIN);
        logCommit("unanswered and applied", Result.UNANSWERED);
        buildCommit("unanswered and applied").commit();

        Report report = verifyLog().toReport();

        assertThat(report.hasViolations()).isFalse();
        assertThat(report.getNumber("verified_version_count")).isEqualTo(3);
    }

    @Test
    void expiredVersionNeedsAnAcknowledgedOrUncertainCommit() {
        commitAndLog("first");
        buildCommit("unlogged").commit();
        commitAndLog("third");
        varve.getClient().getPolicies().setPolicy(database.getName(), Policy.EMPTY.withRetention(Duration.ofDays(1)));
        database.expireVersions(3);
        assertViolation("explains version 2");

        logCommit("another", Result.UNCERTAIN);
        assertViolation("explains version 2");

        logCommit("unlogged", Result.UNCERTAIN);
        Report report = verifyLog().toReport();
        assertThat(report.hasViolations()).isFalse();
        assertThat(report.getNumber("expired_version_count")).isEqualTo(2);
        assertThat(report.getNumber("verified_version_count")).isEqualTo(1);
    }

    @Test
    void discardedBodiesAreNotCountedAsSamplesAndHideNoDuplicate() {
        commitAndLog("first");
        logCommit("twice", Result.UNCERTAIN);
        buildCommit("twice").commit();
        Report report = Verification.verifyDatabases(varve.getClient(), spec, List.of(log), BlockSource.NONE)
                .toReport();
        assertThat(report.hasViolations()).isFalse();
        assertThat(report.getNumber("sampled_block_count")).isZero();
        assertThat(report.getNumber("discarded_block_count")).isEqualTo(1);

        logCommit("absent", Result.UNCERTAIN);
        buildCommit("twice").commit();
        assertThat(Verification.verifyDatabases(varve.getClient(), spec, List.of(log), BlockSource.NONE)
                        .getMessages())
                .singleElement()
                .asString()
                .contains("explains version 3");
    }

    @Test
    void summedHashesDetectDuplicatedAndMissingCommitsAfterATruncation() {
        commitAndLog("truncated");
        long[] truncations = {
            database.newCommit().truncateTable(LoadSpec.TABLE).commit().version()
        };
        LoggedOperation kept = commitAndLog("kept");
        logCommit("uncertain and absent", Result.UNCERTAIN);
        logCommit("uncertain and applied", Result.UNCERTAIN);
        buildCommit("uncertain and applied").commit();
        Supplier<List<String>> messages =
                () -> Verification.verifyCompactedTables(varve.getClient(), spec, List.of(log), truncations)
                        .getMessages();
        assertThat(messages.get()).isEmpty();

        long duplicateId = buildCommit("kept").commit().firstBlockId();
        assertThat(messages.get()).singleElement().asString().contains("the rows are not those");

        database.newCommit().removeBlock(LoadSpec.TABLE, kept.getBlockId()).commit();
        assertThat(messages.get()).isEmpty();

        database.newCommit().removeBlock(LoadSpec.TABLE, duplicateId).commit();
        assertThat(messages.get()).singleElement().asString().contains("the rows are not those");
    }

    @Test
    void detectsLostCommit() {
        commitAndLog("kept");
        logCommit("lost", Result.SUCCEEDED).setReceipt(2, 2);
        assertViolation("acknowledged version 2 is lost");
    }

    @Test
    void detectsDuplicateOfAcknowledgedCommit() {
        commitAndLog("twice");
        buildCommit("twice").commit();
        assertViolation("explains version 2");
    }

    @Test
    void detectsDuplicateOfUncertainCommit() {
        logCommit("twice", Result.UNCERTAIN);
        buildCommit("twice").commit();
        buildCommit("twice").commit();
        assertViolation("explains version 2");
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILED", "CONFLICT"})
    void detectsErrorForAppliedCommit(Result result) {
        logCommit("applied", result);
        buildCommit("applied").commit();
        assertViolation("explains version 1");
    }

    @Test
    void detectsVersionAcknowledgedTwice() {
        LoggedOperation first = commitAndLog("first");
        logCommit("second", Result.SUCCEEDED).setReceipt(first.getVersion(), first.getBlockId());
        assertViolation("acknowledged to two commits");
    }

    @Test
    void detectsWrongHashOutsideTheSample() {
        commitAndLog("stored").setContent(new byte[1]);
        commitAndLog("newest");
        assertViolation("another content hash");
    }

    @Test
    void detectsWrongBytesInTheSample() {
        commitAndLog("stored").setContent(new byte[1]);
        assertViolation("other bytes");
    }

    @Test
    void detectsIgnoredRemoval() {
        long blockId = commitAndLog("first").getBlockId();
        commitAndLog("second").setRemovedBlockId(blockId);
        assertViolation("is live but");
    }

    @Test
    void detectsMissingBlock() {
        long blockId = commitAndLog("first").getBlockId();
        logCommit("second", Result.UNCERTAIN);
        buildCommit("second").truncateTable(LoadSpec.TABLE).commit();
        assertViolation("block " + blockId + " is missing");
    }

    @Test
    void detectsAcceptedStaleExpectedVersion() {
        commitAndLog("first");
        commitAndLog("second").setExpectedVersion(0);
        assertViolation("stale expected version 0");
    }

    @Test
    void detectsUnjustifiedConflict() {
        commitAndLog("first");
        logCommit("refused", Result.CONFLICT).setExpectedVersion(1);
        assertViolation("unjustified");
    }

    @Test
    void detectsIncorrectRead() {
        LoggedOperation read = log.appendOperation();
        read.setSchedule(Kind.LATEST_VERSION_READ, 0, 0);
        read.setResult(Result.INCORRECT, 1);
        assertViolation("contradicted an earlier reply");
    }

    @Test
    void detectsReadThatMissesAnEarlierReply() {
        commitAndLog("first").setInterval(0, 10);
        commitAndLog("second").setInterval(20, 100);
        logRead(2, 30, 40);
        logRead(1, 35, 50);
        assertThat(verifyLog().getMessages()).isEmpty();

        logRead(1, 41, 50);
        assertViolation("a LATEST_VERSION_READ returned version 1, though it was sent after a reply with version 2");
    }

    @Test
    void detectsCommitThatIsOrderedBeforeAnEarlierOne() {
        commitAndLog("sent last").setInterval(20, 30);
        commitAndLog("acknowledged first").setInterval(0, 10);
        assertViolation("a COMMIT returned version 1, though it was sent after a reply with version 2");
    }

    @Test
    void detectsLossOfAVersionThatOnlyAReadHasShown() {
        logCommit("lost", Result.UNCERTAIN);
        logRead(1, 10, 20);
        assertViolation("version 1 was read, and is lost");
    }

    @Test
    void lostLogExplainsOnlyContentThatIsNew() {
        long blockId = buildCommit("of a lost worker").commit().firstBlockId();
        commitAndLog("known");
        buildCommit("its replacement").removeBlock(LoadSpec.TABLE, blockId).commit();
        assertThat(verifyWithLostLogs().getMessages()).isEmpty();
        assertThat(verifyWithLostLogs().toReport().getNumber("unattributed_version_count"))
                .isEqualTo(2);

        buildCommit("known").commit();
        buildCommit("of a lost worker").commit();
        logCommit("plain error", Result.FAILED);
        buildCommit("plain error").commit();
        logCommit("lost", Result.SUCCEEDED).setReceipt(7, 7);
        assertThat(verifyWithLostLogs().getMessages())
                .map(message -> message.substring(message.indexOf(": ") + 2))
                .containsExactly(
                        "no acknowledged or uncertain commit explains version 4",
                        "no acknowledged or uncertain commit explains version 5",
                        "no acknowledged or uncertain commit explains version 6",
                        "acknowledged version 7 is lost");
    }

    @Test
    void detectsMissingDatabase() {
        varve.getClient().dropDatabase(database.getName());
        assertViolation("a read failed");
    }

    private void assertViolation(String expectedText) {
        Verification verification = verifyLog();
        assertThat(verification.getMessages()).anyMatch(message -> message.contains(expectedText));
        assertThat(verification.toReport().hasViolations()).isTrue();
    }

    private Verification verifyLog() {
        return Verification.verifyDatabases(varve.getClient(), spec, List.of(log));
    }

    private Verification verifyWithLostLogs() {
        return Verification.verifyDatabases(
                varve.getClient(), spec, List.of(log), BlockSource.NONE, index -> true, /* hasLostLogs= */ true);
    }

    private void logRead(long version, long sendMicros, long completionMicros) {
        LoggedOperation read = log.appendOperation();
        read.setSchedule(Kind.LATEST_VERSION_READ, sendMicros, 0);
        read.setObservedVersion(version);
        read.setResult(Result.SUCCEEDED, completionMicros);
    }

    private CommitBuilder buildCommit(String content) {
        return database.newCommit().addBlock(LoadSpec.TABLE, content.getBytes(StandardCharsets.UTF_8));
    }

    private LoggedOperation commitAndLog(String content) {
        CommitResult receipt = buildCommit(content).commit();
        LoggedOperation commit = logCommit(content, Result.SUCCEEDED);
        commit.setReceipt(receipt.version(), receipt.firstBlockId());
        return commit;
    }

    private LoggedOperation logCommit(String content, Result result) {
        LoggedOperation commit = log.appendOperation();
        commit.setSchedule(Kind.COMMIT, log.size(), 0);
        commit.setContent(content.getBytes(StandardCharsets.UTF_8));
        commit.setResult(result, log.size());
        return commit;
    }
}
