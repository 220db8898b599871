package io.varve.server;

import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The scenarios of {@link StabilityTest}, with probes and timers that cost as much CPU time as other work. */
@Tag("slow")
class ControlCostTest {
    @Test
    @ExpectedToFail(
            value = "The starved nodes lose their shards, and the others are overloaded",
            withExceptions = AssertionError.class)
    void starvationOfHalfOfTheNodesCreatesNoWork() {
        runScenario(StabilityTest::starvationOfHalfOfTheNodesCreatesNoWork);
    }

    @Test
    @ExpectedToFail(value = "The slowest commit takes over 1 s", withExceptions = AssertionError.class)
    void crashCostsOneReadOfTheStream() {
        runScenario(StabilityTest::crashCostsOneReadOfTheStream);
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

    private static void runScenario(Consumer<StabilityTest> scenario) {
        StabilityTest test = new StabilityTest(1);
        test.hasCheapControl = false;
        test.measureCalmCluster();
        scenario.accept(test);
        test.assertNoRequestFailed();
    }
}
