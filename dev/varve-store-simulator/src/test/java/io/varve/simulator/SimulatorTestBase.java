package io.varve.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.simulator.HttpConnection.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;

abstract class SimulatorTestBase {
    StoreSimulator simulator = StoreSimulator.start(createConfig());
    SimulatorControl control = simulator.getControl();

    static SimulatorConfig createConfig() {
        return new SimulatorConfig().profile(LatencyProfile.NONE).seed(1);
    }

    @AfterEach
    void closeSimulator() {
        simulator.close();
    }

    void restartSimulator(SimulatorConfig config) {
        simulator.close();
        simulator = StoreSimulator.start(config);
        control = simulator.getControl();
    }

    Reply sendRequest(String method, String path, byte[] body, String... headers) throws IOException {
        try (HttpConnection connection = new HttpConnection(simulator.getEndpoint())) {
            return connection.sendRequest(method, path, body, headers);
        }
    }

    Reply sendRequest(String method, String path) throws IOException {
        return sendRequest(method, path, new byte[0]);
    }

    Reply putObject(String key, String body, String... headers) throws IOException {
        return sendRequest("PUT", "/b/" + key, body.getBytes(UTF_8), headers);
    }

    Reply getObject(String key, String... headers) throws IOException {
        return sendRequest("GET", "/b/" + key, new byte[0], headers);
    }

    /** Returns the keys in sorted order. */
    List<String> putObjects(int objectCount) throws IOException {
        List<String> keys = new ArrayList<>();
        try (HttpConnection connection = new HttpConnection(simulator.getEndpoint())) {
            for (int index = 0; index < objectCount; index++) {
                keys.add("k" + (10_000 + index));
                connection.sendRequest("PUT", "/b/" + keys.get(index), new byte[1]);
            }
        }
        return keys;
    }

    Reply deleteObjects(List<String> keys) throws IOException {
        String objects = keys.stream()
                .map(key -> "<Object><Key>" + key + "</Key></Object>")
                .collect(Collectors.joining());
        return sendRequest("POST", "/b?delete", ("<Delete>" + objects + "</Delete>").getBytes(UTF_8));
    }

    List<Reply> listPages(String query) throws IOException {
        List<Reply> pages = new ArrayList<>();
        List<String> tokens = List.of("");
        while (!tokens.isEmpty()) {
            Reply page = sendRequest("GET", "/b?list-type=2&continuation-token=" + tokens.get(0) + query);
            assertThat(page.status()).isEqualTo(200);
            pages.add(page);
            tokens = page.getElements("NextContinuationToken");
        }
        return pages;
    }

    static List<String> getElements(List<Reply> pages, String name) {
        return pages.stream().flatMap(page -> page.getElements(name).stream()).toList();
    }

    static byte[] createRandomBytes(int length, long seed) {
        byte[] bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }

    static void assertError(Reply reply, int status, String code) {
        assertThat(reply.status()).isEqualTo(status);
        assertThat(reply.getElements("Code")).containsExactly(code);
    }

    static void waitUntil(Callable<Boolean> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (!condition.call()) {
            assertThat(System.nanoTime() - startNanos)
                    .as("timeout in nanoseconds")
                    .isLessThan(TimeUnit.SECONDS.toNanos(60));
            Thread.sleep(5);
        }
    }
}
