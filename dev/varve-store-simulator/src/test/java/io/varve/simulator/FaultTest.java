package io.varve.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.simulator.HttpConnection.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultTest extends SimulatorTestBase {
    private static final String IF_ABSENT = "If-None-Match: *";

    /** Returns the status of a conditional write, or 0 if the connection closed. */
    private int getPutStatus(String key) {
        try {
            return putObject(key, "x", IF_ABSENT).status();
        } catch (IOException e) {
            return 0;
        }
    }

    @ParameterizedTest
    @CsvSource({
        "REQUEST_LOST,0,404",
        "OUTAGE,0,404",
        "REPLY_LOST,0,200",
        "APPLIED_THEN_500,500,200",
        "APPLIED_THEN_412,412,200",
        "INTERNAL_ERROR,500,404",
        "CONFLICT,409,404",
        "THROTTLE,503,404"
    })
    void faultDeterminesResponseAndEffect(FaultKind kind, int putStatus, int getStatus) throws Exception {
        long faultId = control.addFault(new Fault(kind).maxCount(1));
        assertThat(getPutStatus("k")).isEqualTo(putStatus);
        assertThat(getObject("k").status()).isEqualTo(getStatus);
        assertThat(getPutStatus("next")).isEqualTo(200);
        assertThat(control.getCounters().injectedCounts()).isEqualTo(Map.of(faultId, 1L));
    }

    @Test
    void exclusiveFaultsApplyInOrderAdded() {
        control.addFault(new Fault(FaultKind.CONFLICT).maxCount(1));
        control.addFault(new Fault(FaultKind.REPLY_LOST).maxCount(1));
        assertThat(List.of(getPutStatus("k"), getPutStatus("k"), getPutStatus("k")))
                .containsExactly(409, 0, 412);
    }

    @Test
    void lateWriteAndDeleteTakeEffectAfterConnectionCloses() throws Exception {
        putObject("old", "x");
        control.addFault(new Fault(FaultKind.APPLIED_LATE).keyPrefix("pending").delay(Duration.ofHours(1)));
        control.addFault(new Fault(FaultKind.APPLIED_LATE).delay(Duration.ofMillis(100)));
        assertThat(getPutStatus("pending")).isZero();
        assertThat(getPutStatus("new")).isZero();
        assertThatThrownBy(() -> deleteObjects(List.of("old"))).isInstanceOf(IOException.class);
        waitUntil(() -> getObject("new").status() == 200 && getObject("old").status() == 404);
        assertError(getObject("pending"), 404, "NoSuchKey");
    }

    @Test
    void onlyOverlappingWritesToOneKeyConflict() throws Exception {
        control.addFault(new Fault(FaultKind.OVERLAP_CONFLICT));
        assertThat(List.of(getPutStatus("serial"), getPutStatus("serial"))).containsExactly(200, 412);
        control.addFault(new Fault(FaultKind.HANG).keyPrefix("k").delay(Duration.ofSeconds(2)));
        CompletableFuture<Integer> first = CompletableFuture.supplyAsync(() -> getPutStatus("k"));
        assertThat(getPutStatus("other")).isEqualTo(200);
        assertThat(List.of(getPutStatus("k"), first.get())).containsExactlyInAnyOrder(200, 409);
    }

    @Test
    void writeTakesEffectAfterCallerDisconnects() throws Exception {
        control.addFault(new Fault(FaultKind.HANG).operations(Operation.PUT).delay(Duration.ofMillis(200)));
        try (HttpConnection connection = new HttpConnection(simulator.getEndpoint())) {
            connection.writeHead("PUT", "/b/k", 1);
            connection.writeBody(new byte[] {7});
        }
        waitUntil(() -> getObject("k").status() == 200);
        assertThat(getObject("k").body()).containsExactly(7);
    }

    @Test
    void hangSlowPeriodAndMultiplierDelayResponses() {
        control.addFault(new Fault(FaultKind.HANG).delay(Duration.ofMillis(150)).maxCount(1));
        assertPutIsDelayed("hang");
        control.setProfile(LatencyProfile.EXPRESS);
        control.addFault(new Fault(FaultKind.SLOW).multiplier(50).maxCount(1));
        assertPutIsDelayed("slow");
        control.setProfile(LatencyProfile.EXPRESS, 50);
        assertPutIsDelayed("multiplier");
    }

    private void assertPutIsDelayed(String key) {
        long startNanos = System.nanoTime();
        assertThat(getPutStatus(key)).isEqualTo(200);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(150));
    }

    @ParameterizedTest
    @CsvSource({"KEY_RATE_LIMIT,200", "PREFIX_RATE_LIMIT,503"})
    void rateLimitsApplyToEachPartition(FaultKind kind, int siblingStatus) {
        control.addFault(new Fault(kind).ratePerSecond(0.001));
        assertThat(getPutStatus("shards/1/log/a")).isEqualTo(200);
        assertThat(getPutStatus("shards/1/log/a")).isEqualTo(503);
        assertThat(getPutStatus("shards/1/data/b")).isEqualTo(siblingStatus);
        assertThat(getPutStatus("shards/2/log/a")).isEqualTo(200);
    }

    @Test
    void partialDeleteKeepsExactlyFailedKeys() throws Exception {
        List<String> keys = putObjects(20);
        control.addFault(new Fault(FaultKind.PARTIAL_DELETE));
        List<String> errors = deleteObjects(keys).getElements("Error");
        assertThat(errors).hasSizeBetween(1, 19);
        assertThat(getElements(listPages(""), "Key"))
                .isEqualTo(keys.stream().filter(errors.toString()::contains).toList());
    }

    @Test
    void shortAndShuffledPagesListEveryKeyOnce() throws Exception {
        List<String> keys = putObjects(30);
        long faultId = control.addFault(new Fault(FaultKind.SHORT_LIST));
        List<Reply> pages = listPages("");
        assertThat(pages).hasSizeGreaterThan(1);
        assertThat(getElements(pages, "Key")).isEqualTo(keys);
        control.removeFault(faultId);
        assertThat(listPages("")).hasSize(1);
        control.addFault(new Fault(FaultKind.SHUFFLED_LIST));
        assertThat(getElements(listPages("&max-keys=10"), "Key"))
                .containsExactlyInAnyOrderElementsOf(keys)
                .isNotEqualTo(keys);
        control.clearFaults();
        assertThat(getElements(listPages(""), "Key")).isEqualTo(keys);
        control.setProfile(LatencyProfile.EXPRESS);
        assertThat(getElements(listPages(""), "Key"))
                .containsExactlyInAnyOrderElementsOf(keys)
                .isNotEqualTo(keys);
    }

    @Test
    void corruptAndTruncatedReadsLeaveObjectIntact() throws Exception {
        byte[] bytes = createRandomBytes(100_000, 1);
        sendRequest("PUT", "/b/k", bytes);
        control.addFault(new Fault(FaultKind.CORRUPT_READ).maxCount(1));
        control.addFault(new Fault(FaultKind.TRUNCATED_READ).maxCount(1));
        assertThat(getObject("k").body()).hasSameSizeAs(bytes).isNotEqualTo(bytes);
        assertThatThrownBy(() -> getObject("k")).isInstanceOf(IOException.class);
        assertThat(getObject("k").body()).isEqualTo(bytes);
    }

    @Test
    void selectsByOperationPrefixClassAndCaller() throws Exception {
        control.addFault(new Fault(FaultKind.THROTTLE)
                .operations(Operation.PUT)
                .keyPrefix("a/")
                .keyClass(KeyClass.LOG)
                .caller("node1"));
        String authorization =
                "Authorization: AWS4-HMAC-SHA256 Credential=node1/20270108/r/s3/aws4_request, Signature=0";
        assertError(putObject("a/log/1", "x", authorization), 503, "SlowDown");
        assertThat(getObject("a/log/1", authorization).status()).isEqualTo(404);
        assertThat(putObject("b/log/1", "x", authorization).status()).isEqualTo(200);
        assertThat(putObject("a/data/1", "x", authorization).status()).isEqualTo(200);
        assertThat(putObject("a/log/1", "x", authorization.replace("node1", "node10"))
                        .status())
                .isEqualTo(200);
    }

    @Test
    void refusesInvalidFaults() throws Exception {
        assertThatThrownBy(() -> control.addFault(new Fault(FaultKind.HANG).probability(2)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("probability is 2.0 but must be between 0 and 1");
        for (String json : List.of(
                "",
                "null",
                "{}",
                "{'kind':'UNKNOWN'}",
                "{'kind':'HANG','prefix':'a'}",
                "{'kind':'HANG','keyPrefix':null}")) {
            assertError(
                    sendRequest(
                            "POST",
                            "/_simulator/faults",
                            json.replace('\'', '"').getBytes(UTF_8)),
                    400,
                    "InvalidArgument");
        }
        assertThat(control.getCounters().injectedCounts()).isEmpty();
    }
}
