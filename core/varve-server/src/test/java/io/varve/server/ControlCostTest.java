package io.varve.server;

import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The scenarios of {@link StabilityTest}, with probes and timers that cost as much CPU time as other work. */
@Tag("slow")
@Tag("cpu-bound")
class ControlCostTest {
    private static final int SEARCHED_SEED_COUNT = 6;

    @Test
    @ExpectedToFail(
            value = "The starved nodes lose their shards, and the others are overloaded",
            withExceptions = AssertionError.class)
    void starvationOfHalfOfTheNodesCreatesNoWork() {
        runScenarioOnManySeeds(StabilityTest::starvationOfHalfOfTheNodesCreatesNoWork);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void crashCostsOneReadOfTheStream(int seed) {
        runScenario(seed, StabilityTest::crashCostsOneReadOfTheStream);
    }

    @Test
    void overloadWithCrashCreatesNoWork() {
        runScenario(StabilityTest::overloadWithCrashCreatesNoWork);
    }

    @Test
    void starvedNodeLosesItsShardsAndAttractsNone() {
        runScenario(StabilityTest::starvedNodeLosesItsShardsAndAttractsNone);
    }

    @Test
    void starvedNodeIsEvictedBesideSaturatedOne() {
        runScenario(StabilityTest::starvedNodeIsEvictedBesideSaturatedOne);
    }

    @Test
    void slowNodeKeepsOnlyTheLoadThatItCanServe() {
        runScenario(StabilityTest::slowNodeKeepsOnlyTheLoadThatItCanServe);
    }

    /** One seed can pass by chance, so an expected failure ends at the first of several that fails. */
    private static void runScenarioOnManySeeds(Consumer<StabilityTest> scenario) {
        IntStream.rangeClosed(1, SEARCHED_SEED_COUNT).forEach(seed -> runScenario(seed, scenario));
    }

    private static void runScenario(Consumer<StabilityTest> scenario) {
        runScenario(1, scenario);
    }

    private static void runScenario(int seed, Consumer<StabilityTest> scenario) {
        StabilityTest test = new StabilityTest(seed);
        test.hasCheapControl = false;
        test.measureCalmCluster();
        scenario.accept(test);
        test.assertNoRequestFailed();
    }
}
