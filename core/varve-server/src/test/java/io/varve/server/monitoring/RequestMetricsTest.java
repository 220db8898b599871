package io.varve.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.read.ListAppender;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.varve.protocol.BranchNames;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.InternalContext;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.logging.JsonLogLayout;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.LoggerFactory;

@Isolated
class RequestMetricsTest {
    private static final Request COMMIT = Request.newBuilder()
            .setDatabase("a\"\nb")
            .setRequestId("id-1")
            .setCommit(Commit.getDefaultInstance())
            .build();
    private static final Response RECEIPT = Response.newBuilder()
            .setReceipt(CommitReceipt.newBuilder().setVersion(7))
            .build();

    private final BusiestDatabases busiest = new BusiestDatabases();
    private final OutcomeLog outcomeLog = new OutcomeLog();
    private final RequestMetrics metrics = new RequestMetrics(new PrometheusRegistry(), busiest, outcomeLog);

    @Test
    void manyRefusalsAreSummarizedAndDoNotDisplaceAnUncertainOutcome() {
        for (int index = 0; index < 1000; index++) {
            metrics.onResponse(COMMIT, Failures.newResponse(FailureCode.OVERLOADED, "x".repeat(10_000)), 0);
        }
        metrics.onResponse(COMMIT, Failures.newResponse(FailureCode.LEADERSHIP_LOST, "lost"), 0);

        List<String> lines =
                flushLog().stream().map(new JsonLogLayout()::doLayout).toList();
        assertThat(lines)
                .hasSize(OutcomeLog.MAX_ENTRIES_PER_INTERVAL + 2)
                .allSatisfy(line -> assertThat(line).hasLineCount(1).hasSizeLessThan(1000));
        assertThat(lines.get(lines.size() - 2)).contains("\"omitted_count\":995");
        JsonObject uncertain =
                JsonParser.parseString(lines.get(lines.size() - 1)).getAsJsonObject();
        assertThat(Stream.of("level", "outcome", "database", "request_id")
                        .map(name -> uncertain.get(name).getAsString()))
                .containsExactly("WARN", "uncertain", "a\"\nb", "id-1");

        metrics.onResponse(COMMIT, Failures.newResponse(FailureCode.OVERLOADED, "next interval"), 0);
        assertThat(flushLog()).hasSize(1);
    }

    @Test
    void countsOnlyFaultsAsFailedBlockReads() {
        Request read = Request.newBuilder()
                .setReadBlock(ReadBlock.getDefaultInstance())
                .build();
        metrics.onResponse(
                read,
                Response.newBuilder()
                        .setBlockContent(BlockContent.getDefaultInstance())
                        .build(),
                0);
        metrics.onResponse(read, Failures.newResponse(FailureCode.BLOCK_NOT_FOUND, "absent"), 0);
        metrics.onResponse(read, Failures.newResponse(FailureCode.INTERNAL, "fault"), 0);

        assertThat(metrics.getBlockReads().takeEventCount()).isEqualTo(3);
        assertThat(metrics.getBlockReads().takeFailureCount()).isEqualTo(1);
    }

    @Test
    void textLogHasTheFieldsAndNoControlCharacters() {
        metrics.onResponse(COMMIT, RECEIPT.toBuilder().setReplayed(true).build(), 0);

        Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        byte[] line = ((OutputStreamAppender<ILoggingEvent>) root.getAppender("STDERR"))
                .getEncoder()
                .encode(flushLog().get(0));
        assertThat(new String(line, StandardCharsets.UTF_8))
                .contains("outcome=replayed", "database=\"a\\\"\\nb\"", "request_id=\"id-1\"", "version=\"7\"")
                .hasLineCount(1);
    }

    @Test
    void forwardedCommitIsNotCountedAgain() {
        metrics.onResponse(
                COMMIT.toBuilder()
                        .setInternal(InternalContext.getDefaultInstance())
                        .build(),
                RECEIPT,
                0);

        assertThat(metrics.getMutationCount(MutationOutcome.APPLIED)).isZero();
    }

    @Test
    void sampleCoversOnlyItsInterval() {
        ActivityHistory history = new ActivityHistory(metrics, new EventCounts());
        for (int millis = 1; millis <= 100; millis++) {
            metrics.onResponse(COMMIT, RECEIPT, TimeUnit.MILLISECONDS.toNanos(millis));
        }
        history.finishInterval(2);
        history.finishInterval(1);

        List<ChartSample> samples =
                ChartSample.mergeHistories(List.of(history.getSamples()), metrics.getCommitBuckets(), 3000);
        ChartSample first = samples.get(0);
        assertThat(first.commitRate()).isEqualTo(50);
        assertThat(first.p50Ms()).isCloseTo(50, withinPercentage(2));
        assertThat(first.p99Ms()).isCloseTo(99, withinPercentage(2));
        assertThat(samples.get(1)).isEqualTo(new ChartSample(3000, 0, 0, 0, 0, null, null));
    }

    @Test
    void commitToBranchCountsForItsParent() {
        metrics.onResponse(
                COMMIT.toBuilder()
                        .setDatabase(BranchNames.joinName("acme", "fix"))
                        .build(),
                RECEIPT,
                0);
        busiest.finishInterval(1);

        assertThat(busiest.listBusiest(name -> true, 10))
                .extracting(BusiestDatabases.DatabaseRate::name)
                .containsExactly("acme");
    }

    @Test
    void busiestDatabaseIsFoundAmongManyInBoundedMemory() {
        int intervalCount = 3;
        for (int interval = 0; interval < intervalCount; interval++) {
            for (int index = 0; index < 50_000; index++) {
                busiest.recordCommit("busy");
                busiest.recordCommit(interval + "-" + index);
            }
            busiest.finishInterval(1);
        }

        List<BusiestDatabases.DatabaseRate> rates = busiest.listBusiest(name -> true, 200_000);
        assertThat(rates).hasSizeLessThanOrEqualTo(intervalCount * BusiestDatabases.MAX_NAMES_PER_INTERVAL);
        assertThat(rates.get(0).name()).isEqualTo("busy");
        // The standard deviation of the estimate is about 2%.
        assertThat(rates.get(0).commitRate()).isCloseTo(50_000, withinPercentage(20));
    }

    private List<ILoggingEvent> flushLog() {
        Logger logger = (Logger) LoggerFactory.getLogger(OutcomeLog.class);
        ListAppender<ILoggingEvent> appender = new ListAppender<>();
        appender.start();
        logger.addAppender(appender);
        logger.setLevel(Level.INFO);
        logger.setAdditive(false);
        try {
            outcomeLog.flushEntries();
        } finally {
            logger.setLevel(null);
            logger.setAdditive(true);
            logger.detachAppender(appender);
        }
        return appender.list;
    }
}
