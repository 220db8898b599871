package io.varve.simulator;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A closed-loop load generator for a running simulator. Arguments: ENDPOINT PUT|GET OBJECT_BYTES CONNECTION_COUNT
 * KEY_COUNT SECONDS. It prints the simulator's own counters after a warm-up of 3 s. GET reads the keys of an earlier PUT.
 */
final class SimulatorBenchmark {
    private SimulatorBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        URI endpoint = URI.create(arguments[0]);
        Operation operation = Operation.valueOf(arguments[1]);
        int objectBytes = Integer.parseInt(arguments[2]);
        int keyCount = Integer.parseInt(arguments[4]);
        byte[] body = SimulatorTestBase.createRandomBytes(operation == Operation.PUT ? objectBytes : 0, 1);
        AtomicInteger nextIndex = new AtomicInteger();
        ExecutorService executor = Executors.newCachedThreadPool();
        List<Future<?>> results = new ArrayList<>();
        for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
            results.add(executor.submit(() -> {
                try (HttpConnection connection = new HttpConnection(endpoint)) {
                    while (!executor.isShutdown()) {
                        int keyIndex = nextIndex.getAndIncrement() % keyCount;
                        connection.sendRequest(
                                operation.name(),
                                "/b/shards/" + keyIndex % 32 + "/data/" + objectBytes + "/" + keyIndex,
                                body);
                    }
                }
                return null;
            }));
        }
        SimulatorControl control = new SimulatorControl(endpoint);
        Counters counters;
        try {
            TimeUnit.SECONDS.sleep(3);
            control.resetCounters();
            TimeUnit.SECONDS.sleep(Long.parseLong(arguments[5]));
            counters = control.getCounters();
        } finally {
            executor.shutdown();
        }
        for (Future<?> result : results) {
            result.get();
        }
        System.out.printf(
                Locale.ROOT,
                "%.0f requests/s, %.2f GB/s, statuses %s, %d objects, %.1f GB stored, %s%n",
                counters.getRequestCount(operation) / counters.elapsedSeconds(),
                counters.getByteCount(operation) / counters.elapsedSeconds() / 1e9,
                counters.statusCounts(),
                counters.objectCount(),
                counters.storedBytes() / 1e9,
                counters.overhead());
    }
}
