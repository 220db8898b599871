package io.varve.bench.machines;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceClockTest {
    private long nowMicros;

    @ParameterizedTest
    @ValueSource(doubles = {0.9991, 1, 1.0009})
    void boundsContainTheReferenceTimeDespiteDriftAndUnequalDelays(double rate) {
        SplittableRandom random = new SplittableRandom(1);
        LongUnaryOperator toReference = micros -> 7_000_000_000L + (long) (micros * rate);
        ReferenceClock clock = new ReferenceClock(() -> nowMicros, () -> {
            nowMicros += random.nextLong(10_000);
            long reference = toReference.applyAsLong(nowMicros);
            nowMicros += random.nextLong(1000);
            return reference;
        });
        for (; nowMicros < 100_000_000; nowMicros += 5_000_000) {
            clock.trySendProbe();
        }

        for (long micros = 0; micros < 200_000_000; micros += 123_457) {
            assertThat(toReference.applyAsLong(micros))
                    .isBetween(clock.findEarliestMicros(micros), clock.findLatestMicros(micros));
        }
        assertThat(clock.computeUncertaintyMicros(50_000_000)).isLessThan(20_000);
    }
}
