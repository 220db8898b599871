package io.varve.storage.azure;

import com.azure.storage.blob.BlobServiceAsyncClient;
import com.azure.storage.blob.models.BlobRetentionPolicy;
import com.azure.storage.blob.models.BlobServiceProperties;
import io.varve.storage.StoreFinding;
import io.varve.storage.StoreFinding.Verdict;
import java.time.Duration;
import java.util.List;
import reactor.core.publisher.Mono;

/** Reads the storage account's settings that affect Varve, as far as the Blob service exposes them. */
final class AccountSettings {
    private static final String SOFT_DELETE = "soft delete";
    private static final StoreFinding LIFECYCLE = new StoreFinding(
            "lifecycle and versioning",
            Verdict.UNCHECKED,
            "Only the management API shows them. No rule may delete or archive blobs, and versioning should be off");

    private AccountSettings() {}

    static Mono<List<StoreFinding>> inspectSettings(BlobServiceAsyncClient service, Duration requestTimeout) {
        return AzureErrors.limitDuration(service.getProperties(), requestTimeout, 0)
                .map(AccountSettings::assessSoftDelete)
                .onErrorResume(failure -> Mono.just(new StoreFinding(
                        SOFT_DELETE,
                        Verdict.UNCHECKED,
                        String.valueOf(AzureErrors.describeFailure("Get Blob Service Properties", failure)
                                .getMessage()))))
                .map(softDelete -> List.of(softDelete, LIFECYCLE));
    }

    private static StoreFinding assessSoftDelete(BlobServiceProperties properties) {
        BlobRetentionPolicy policy = properties.getDeleteRetentionPolicy();
        return policy != null && policy.isEnabled()
                ? new StoreFinding(
                        SOFT_DELETE,
                        Verdict.WARNING,
                        "Deleted and overwritten blobs stay stored and billed for " + policy.getDays() + " days")
                : new StoreFinding(SOFT_DELETE, Verdict.PASSED, "Not enabled");
    }
}
