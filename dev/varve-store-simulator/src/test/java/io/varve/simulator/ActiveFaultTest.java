package io.varve.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ActiveFaultTest {
    /** Returns one character for each of 20,000 requests sent a millisecond apart: 1 if the fault was injected. */
    private static String recordInjections(Fault fault, long seed) {
        ActiveFault activeFault = new ActiveFault(fault, new SplittableRandom(seed), 0);
        StringBuilder injections = new StringBuilder();
        for (long millis = 0; millis < 20_000; millis++) {
            FaultPlan plan = new FaultPlan(new LatencyModel(LatencyProfile.NONE), new SplittableRandom(0), 0);
            activeFault.injectInto(plan, new DeleteRequest("b/", "k"), "", millis * 1_000_000);
            injections.append(plan.hasFault(fault.kind) ? '1' : '0');
        }
        return injections.toString();
    }

    @Test
    void seedDeterminesInjections() {
        Fault fault = new Fault(FaultKind.THROTTLE).probability(0.1);
        String injections = recordInjections(fault, 1);
        assertThat(injections).isEqualTo(recordInjections(fault, 1)).isNotEqualTo(recordInjections(fault, 2));
        assertThat(injections.replace("0", "")).hasSizeBetween(1_800, 2_200);
    }

    @Test
    void burstsAffectConsecutiveRequests() {
        String injections =
                recordInjections(new Fault(FaultKind.SLOW).bursts(Duration.ofMillis(20), Duration.ofMillis(80)), 1);
        assertThat(injections).startsWith("1".repeat(20)).doesNotContainPattern("01{1,19}0");
        assertThat(injections.replace("0", "")).hasSizeBetween(3_200, 4_800);
    }

    @Test
    void durationEndsFault() {
        assertThat(recordInjections(new Fault(FaultKind.OUTAGE).duration(Duration.ofMillis(300)), 1))
                .matches("1{300}0+");
    }

    @Test
    void rateLimitAdmitsInitialBurstAndRate() {
        String injections = recordInjections(new Fault(FaultKind.KEY_RATE_LIMIT).ratePerSecond(100), 1);
        assertThat(injections.replace("1", "")).hasSizeBetween(2_098, 2_100);
    }
}
