package io.varve.storage.azure;

import com.azure.core.credential.TokenCredential;
import com.azure.core.http.HttpClient;
import com.azure.identity.ManagedIdentityCredentialBuilder;
import com.azure.identity.WorkloadIdentityCredentialBuilder;
import com.azure.storage.blob.BlobServiceAsyncClient;
import com.azure.storage.blob.BlobServiceClientBuilder;
import com.azure.storage.blob.BlobServiceVersion;
import com.azure.storage.common.StorageSharedKeyCredential;
import com.azure.storage.common.policy.RequestRetryOptions;
import com.azure.storage.common.policy.RetryPolicyType;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Creates SDK clients that send each request once, because retries are the caller's (R1). */
final class BlobClients {
    private static final HttpClient HTTP_CLIENT = new JdkTransport();

    private BlobClients() {}

    /** Uses the first of an account key, a SAS token, a workload identity and a managed identity. */
    static BlobServiceAsyncClient createClient(AzureLocation location) {
        String accountKey = findSetting("AZURE_STORAGE_KEY");
        if (accountKey != null) {
            return createClient(location, accountKey);
        }
        String sasToken = findSetting("AZURE_STORAGE_SAS_TOKEN");
        if (sasToken != null) {
            return newBuilder(location).sasToken(sasToken).buildAsyncClient();
        }
        if (!location.allowsIdentity()) {
            throw new IllegalArgumentException("No credentials for the Azure endpoint " + location.endpoint()
                    + ": set AZURE_STORAGE_KEY or AZURE_STORAGE_SAS_TOKEN. To use a managed identity, add"
                    + " credentials=chain to the store URI");
        }
        return newBuilder(location).credential(createIdentity()).buildAsyncClient();
    }

    static BlobServiceAsyncClient createClient(AzureLocation location, String accountKey) {
        return newBuilder(location)
                .credential(new StorageSharedKeyCredential(location.account(), accountKey))
                .buildAsyncClient();
    }

    private static TokenCredential createIdentity() {
        return findSetting("AZURE_FEDERATED_TOKEN_FILE") != null
                ? new WorkloadIdentityCredentialBuilder()
                        .httpClient(HTTP_CLIENT)
                        .build()
                : new ManagedIdentityCredentialBuilder()
                        .clientId(findSetting("AZURE_CLIENT_ID"))
                        .httpClient(HTTP_CLIENT)
                        .build();
    }

    private static BlobServiceClientBuilder newBuilder(AzureLocation location) {
        return new BlobServiceClientBuilder()
                .endpoint(location.endpoint())
                .httpClient(HTTP_CLIENT)
                .addPolicy(new ResponseValidator())
                // The newest version that Azurite, on which the adapter is tested, accepts.
                .serviceVersion(BlobServiceVersion.V2025_11_05)
                .retryOptions(new RequestRetryOptions(RetryPolicyType.FIXED, 1, (Duration) null, null, null, null));
    }

    /** Like the SDK, accepts a system property in place of an environment variable. */
    private static @Nullable String findSetting(String name) {
        String value = System.getProperty(name, System.getenv(name));
        return value == null || value.isEmpty() ? null : value;
    }
}
