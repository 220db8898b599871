package io.varve.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

class CredentialCacheTest {
    private static final AwsCredentials FIRST = AwsBasicCredentials.create("first", "secret");
    private static final AwsCredentials SECOND = AwsBasicCredentials.create("second", "secret");

    private final List<CompletableFuture<CredentialCache.Lease>> loads = new ArrayList<>();
    private Duration now = Duration.ZERO;
    private final CredentialCache cache = new CredentialCache(this::startLoad, () -> now.toNanos());

    @Test
    void servesValidCredentialsWhileRenewalsFailAndNeverExpiredOnes() {
        CompletableFuture<AwsCredentials> initial = cache.getCredentials();
        completeLoad(0, FIRST);
        assertThat(initial).isCompletedWithValue(FIRST);

        now = Duration.ofMinutes(3);
        assertThat(cache.getCredentials()).isCompletedWithValue(FIRST);
        loads.get(1).completeExceptionally(new IllegalStateException("outage"));
        assertThat(cache.getCredentials()).isCompletedWithValue(FIRST);
        assertThat(loads).hasSize(2);

        now = Duration.ofMinutes(5);
        List<CompletableFuture<AwsCredentials>> waiting = List.of(cache.getCredentials(), cache.getCredentials());
        assertThat(loads).hasSize(3);
        completeLoad(2, SECOND);
        assertThat(waiting).allSatisfy(result -> assertThat(result).isCompletedWithValue(SECOND));
    }

    @Test
    void doesNotCallAProviderOnTheRequestingThread() {
        CompletableFuture<AwsCredentials> assumedRole = new CompletableFuture<>();
        CompletableFuture<AwsCredentials> result =
                S3Credentials.pollProvider(assumedRole::join).getCredentials();
        assertThat(result).isNotDone();
        assumedRole.complete(FIRST);
        assertThat(result.join()).isEqualTo(FIRST);
    }

    private CompletableFuture<CredentialCache.Lease> startLoad() {
        loads.add(new CompletableFuture<>());
        return loads.get(loads.size() - 1);
    }

    private void completeLoad(int index, AwsCredentials credentials) {
        loads.get(index).complete(new CredentialCache.Lease(credentials, Duration.ofMinutes(3), Duration.ofMinutes(5)));
    }
}
