package io.varve.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.ConditionNotEnforcedException;
import io.varve.storage.StorageException;
import io.varve.storage.StoreFinding.Verdict;
import io.varve.storage.WriteResult.Reason;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SafetyChecksTest {
    @Test
    void repeatsACheckAfterThrottlingButNotAfterAViolation() {
        assertThat(runCheckFailingOnce(new StorageException("SlowDown", null, Reason.THROTTLED, 503)))
                .isEqualTo(Verdict.PASSED);
        assertThat(runCheckFailingOnce(new ConditionNotEnforcedException("Two winners")))
                .isEqualTo(Verdict.FAILED);
    }

    private static Verdict runCheckFailingOnce(RuntimeException failure) {
        AtomicBoolean hasFailed = new AtomicBoolean();
        Runnable check = () -> {
            if (!hasFailed.getAndSet(true)) {
                throw failure;
            }
        };
        return SafetyChecks.runCheck("check", Verdict.FAILED, check).verdict();
    }
}
