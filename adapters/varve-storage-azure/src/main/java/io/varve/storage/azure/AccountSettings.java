package io.varve.storage.azure;

import com.azure.core.http.HttpHeaderName;
import com.azure.core.util.BinaryData;
import com.azure.storage.blob.specialized.BlockBlobAsyncClient;
import io.varve.storage.StoreFinding;
import io.varve.storage.StoreFinding.Verdict;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/** Finds out how the account stores data, and whether it keeps deleted data. It writes and deletes a blob, because a container's credentials cannot read the settings. */
final class AccountSettings {
    private static final String VERSIONING = "versioning";
    private static final String REDUNDANCY = "redundancy";
    private static final String NAMESPACE = "hierarchical namespace";
    private static final String SOFT_DELETE = "soft delete";
    private static final HttpHeaderName PERMANENT_DELETION = HttpHeaderName.fromString("x-ms-delete-type-permanent");
    private static final StoreFinding LIFECYCLE = new StoreFinding(
            "lifecycle", Verdict.UNCHECKED, "Only the management API shows it. No rule may delete or archive blobs");

    private AccountSettings() {}

    static Mono<List<StoreFinding>> inspectSettings(BlockBlobAsyncClient probeBlob, Duration requestTimeout) {
        return Flux.concat(inspectDeletion(probeBlob, requestTimeout), inspectAccount(probeBlob, requestTimeout))
                .flatMapIterable(findings -> findings)
                .collectList();
    }

    private static Mono<List<StoreFinding>> inspectAccount(BlockBlobAsyncClient probeBlob, Duration requestTimeout) {
        return AzureErrors.limitDuration(probeBlob.getAccountInfo(), requestTimeout)
                .map(account -> List.of(
                        assessRedundancy(String.valueOf(account.getSkuName())),
                        account.isHierarchicalNamespaceEnabled()
                                ? new StoreFinding(
                                        NAMESPACE,
                                        Verdict.WARNING,
                                        "Varve deletes no directories, so empty ones accumulate and slow its listings")
                                : new StoreFinding(NAMESPACE, Verdict.PASSED, "Not enabled")))
                .onErrorResume(failure -> Mono.just(List.of(new StoreFinding(
                        REDUNDANCY,
                        Verdict.UNCHECKED,
                        String.valueOf(AzureErrors.describeFailure("Get Account Information", failure)
                                .getMessage())))));
    }

    private static StoreFinding assessRedundancy(String skuName) {
        return skuName.endsWith("ZRS")
                ? new StoreFinding(REDUNDANCY, Verdict.PASSED, skuName)
                : new StoreFinding(
                        REDUNDANCY,
                        Verdict.WARNING,
                        skuName
                                + " is not zone-redundant, so the loss of one data center can lose acknowledged commits");
    }

    private static Mono<List<StoreFinding>> inspectDeletion(BlockBlobAsyncClient probeBlob, Duration requestTimeout) {
        Mono<List<StoreFinding>> findings = probeBlob
                .upload(BinaryData.fromBytes(new byte[1]))
                .flatMap(written -> probeBlob
                        .deleteWithResponse(null, null)
                        .map(deletion -> List.of(
                                assessVersioning(written.getVersionId()),
                                assessSoftDelete(deletion.getHeaders().getValue(PERMANENT_DELETION)),
                                LIFECYCLE)));
        return AzureErrors.limitDuration(findings, requestTimeout).onErrorResume(failure -> {
            String message = String.valueOf(AzureErrors.describeFailure("The write and deletion of a probe", failure)
                    .getMessage());
            return Mono.just(List.of(
                    new StoreFinding(VERSIONING, Verdict.UNCHECKED, message),
                    new StoreFinding(SOFT_DELETE, Verdict.UNCHECKED, message),
                    LIFECYCLE));
        });
    }

    private static StoreFinding assessVersioning(@Nullable String versionId) {
        return versionId == null
                ? new StoreFinding(VERSIONING, Verdict.PASSED, "Not enabled")
                : new StoreFinding(
                        VERSIONING,
                        Verdict.WARNING,
                        "Deleted and overwritten blobs stay readable and billed, so an erasure does not remove them");
    }

    private static StoreFinding assessSoftDelete(@Nullable String isPermanent) {
        if (isPermanent == null) {
            return new StoreFinding(
                    SOFT_DELETE, Verdict.UNCHECKED, "The response to a deletion has no " + PERMANENT_DELETION);
        }
        return Boolean.parseBoolean(isPermanent)
                ? new StoreFinding(SOFT_DELETE, Verdict.PASSED, "Not enabled")
                : new StoreFinding(
                        SOFT_DELETE,
                        Verdict.WARNING,
                        "Deleted blobs stay recoverable and billed for the retention period, also after an erasure");
    }
}
