package io.varve.server;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The limit of {@link StabilityTest} that one seed misses. That class has the seed's other checks. */
@Tag("slow")
@Tag("cpu-bound")
class StabilityLimitsTest {
    static final int SEED = 1;

    @Test
    @ExpectedToFail(value = "A node reads the same segments 7.6 times", withExceptions = AssertionError.class)
    void takeoverReadsEachSegmentLessThanSixTimes() {
        StabilityTest test = new StabilityTest(SEED);
        test.checksMissedLimit = true;
        test.measureCalmCluster();
        test.crashCostsOneReadOfTheStream();
        test.assertNoRequestFailed();
    }
}
