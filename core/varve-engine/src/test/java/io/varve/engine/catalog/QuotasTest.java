package io.varve.engine.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.PolicyEntry;
import io.varve.engine.format.PreparedCommit;
import io.varve.engine.format.UsageEntry;
import io.varve.protocol.v1.Request;
import org.junit.jupiter.api.Test;

class QuotasTest {
    @Test
    void releaseByEarlierLeaderRefusesNoRewriteWithHistory() {
        UsageEntry.Builder usage = UsageEntry.newBuilder().setReplacedBytes(900);
        Usage.addStoredBytes(usage, 1000);
        assertThatThrownBy(() -> chargeRewrite(readUsage(usage), true)).hasMessageContaining("at least 900 bytes");

        UsageEntry.Builder releasedUsage = readUsage(usage.setStoredBytes(100));
        chargeRewrite(releasedUsage, true);

        assertThat(releasedUsage.getReplacedBytes()).isEqualTo(10);
    }

    /** A leader of release 0.3.0 lowers only the stored bytes. */
    @Test
    void outdatedReplacedBytesRefuseNoRewriteWithoutHistory() {
        UsageEntry.Builder usage = UsageEntry.newBuilder().setStoredBytes(100).setReplacedBytes(900);

        chargeRewrite(usage, false);

        assertThat(usage.getReplacedBytes()).isEqualTo(10);
    }

    /** A leader of release 0.5.0 compares quota_time_us with the shard time, which an outage does not advance. */
    @Test
    void rateQuotaKeepsItsTimeInShardTime() {
        UsageEntry.Builder usage = UsageEntry.newBuilder().setQuotaTimeUs(5).setQuotaClockLagMs(0);

        new Quotas(PolicyEntry.newBuilder().setMaxCommitRate(10).build(), Request.getDefaultInstance(), 0)
                .chargeCommit(usage, 40_000, 70_000);

        assertThat(usage.getQuotaTimeUs()).isEqualTo(10_100_000);
    }

    private static UsageEntry.Builder readUsage(UsageEntry.Builder usage) {
        return Usage.getUsage(DatabaseEntry.newBuilder().setUsage(usage).build()).toBuilder();
    }

    private static void chargeRewrite(UsageEntry.Builder usage, boolean hasHistory) {
        Quotas quotas = new Quotas(PolicyEntry.newBuilder().setMaxBytes(1).build(), Request.getDefaultInstance(), 0);
        quotas.chargeBytes(
                usage,
                PreparedCommit.newBuilder()
                        .setAddedBytes(10)
                        .setRemovedBytes(20)
                        .setRemovedStoredBytes(20),
                () -> hasHistory);
    }
}
