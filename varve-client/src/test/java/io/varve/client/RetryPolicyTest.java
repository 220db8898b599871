package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.runtime.VirtualEnvironment;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
    private static final int REQUEST_BYTES = 1 << 20;

    private final RetryPolicy policy = new RetryPolicy(new VirtualEnvironment(1));

    @Test
    void speculativeResendsAreLimitedToATenthOfAcknowledgedBytes() {
        assertThat(countPermittedResends()).isEqualTo(16);

        IntStream.range(0, 50).forEach(index -> policy.recordSuccess(REQUEST_BYTES));

        assertThat(countPermittedResends()).isEqualTo(5);
    }

    private long countPermittedResends() {
        return IntStream.range(0, 100)
                .filter(index -> policy.tryAcquireSpeculation(REQUEST_BYTES))
                .count();
    }
}
