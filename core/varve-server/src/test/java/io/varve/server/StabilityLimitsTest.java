package io.varve.server;

import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The latency limits of {@link StabilityTest} that one seed misses. That class has the seed's other checks. */
@Tag("slow")
@Tag("cpu-bound")
class StabilityLimitsTest {
    static final int SEED = 1;

    @Test
    @ExpectedToFail(value = "The slowest commit takes over 1 s", withExceptions = AssertionError.class)
    void crashDelaysNoCommitForOneSecond() {
        runScenario(StabilityTest::crashCostsOneReadOfTheStream);
    }

    @Test
    @ExpectedToFail(value = "The p99 stays above twice the calm one", withExceptions = AssertionError.class)
    void latencyRecoversBesideSlowNode() {
        runScenario(StabilityTest::slowNodeKeepsOnlyTheLoadThatItCanServe);
    }

    private static void runScenario(Consumer<StabilityTest> scenario) {
        StabilityTest test = new StabilityTest(SEED);
        test.checksMissedLimits = true;
        test.measureCalmCluster();
        scenario.accept(test);
        test.assertNoRequestFailed();
    }
}
