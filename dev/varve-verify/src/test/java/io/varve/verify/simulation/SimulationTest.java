package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.simulator.FaultKind;
import io.varve.testkit.MessageFault;
import io.varve.testkit.Trace;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SimulationTest {
    private static final int SEED_COUNT = 100;
    private static final int MAX_SEED_COUNT = 500;
    private static final int REPLAYED_SEED_COUNT = 4;

    /** Prints the digest for {@link #seedsReplayExactlyInAnotherJvm}. */
    public static void main(String[] arguments) {
        System.out.print(runSeeds(1, REPLAYED_SEED_COUNT, 1).getDigest());
    }

    private static SeedBatch runSeeds(int firstSeed, int lastSeed, int threadCount) {
        return SeedBatch.runSeeds(
                firstSeed,
                lastSeed,
                threadCount,
                null,
                result -> assertThat(result.violations())
                        .as("violations of: varve simulate --seed %d --trace", result.seed())
                        .isEmpty());
    }

    @Test
    void fixedSeedsKeepAllPromisesAndCoverAllFaultsAndMaintenance() {
        Map<String, Long> counters = new HashMap<>(runSeeds(1, SEED_COUNT, 2).getCounters());

        List<String> expectedCounters = new ArrayList<>(List.of(
                "calls.replayed",
                "calls.uncertain",
                "deleted.data",
                "deleted.index",
                "deleted.log",
                "engine.checkpoints",
                "engine.collected_streams",
                "engine.released_epochs",
                "engine.shared_segments",
                "engine.shared_uploads",
                "deleted.pack",
                "engine.partly_sealed_segments",
                "engine.overflow_flags",
                "engine.runs_merged_or_trimmed",
                "engine.takeovers",
                "marks.upserts",
                "marks.failed_upserts",
                "marks.compactions",
                "marks.inheriting_copies",
                "marks.restores",
                "marks.expiries",
                "failure.ledger_expired",
                "failure.superseded"));
        Arrays.stream(FaultKind.values())
                .forEach(kind -> expectedCounters.add(Trace.getCounterName("store_fault", kind)));
        Arrays.stream(MessageFault.values())
                .forEach(kind -> expectedCounters.add(Trace.getCounterName("message_fault", kind)));
        // Any code change alters which seeds reach a rare fault.
        for (int seed = SEED_COUNT + 1;
                seed <= MAX_SEED_COUNT && !counters.keySet().containsAll(expectedCounters);
                seed++) {
            runSeeds(seed, seed, 1).getCounters().forEach(counters::putIfAbsent);
        }
        assertThat(expectedCounters)
                .allSatisfy(name -> assertThat(counters.get(name)).as(name).isPositive());
    }

    /** Another JVM has other identity hash codes, and another iteration order of Set.of and Map.of. */
    @Test
    void seedsReplayExactlyInAnotherJvm() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-XX:ActiveProcessorCount=1",
                        "-Xmx300m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SimulationTest.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        String digest = runSeeds(1, REPLAYED_SEED_COUNT, 2).getDigest();

        assertThat(process.getInputStream()).hasContent(digest);
        assertThat(Simulation.runSeed(1, null).digest())
                .isNotEqualTo(Simulation.runSeed(2, null).digest());
    }
}
