package io.varve.storage.s3;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.varve.storage.StorageException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.profiles.ProfileProperty;

/** Finds the credentials of this process. */
final class S3Credentials {
    /** The SDK's providers cache and renew credentials themselves, so polling them is cheap. */
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration MAX_LIFETIME = Duration.ofDays(1);

    private S3Credentials() {}

    /** Resolves credentials once, so that a missing configuration fails at once. */
    static CredentialCache findCredentials(S3Location location) {
        return location.usesCredentialChain()
                ? pollProvider(findDefaultProvider())
                : cacheKeys(EndpointKeys.findKeys(location).orElseGet(() -> findStaticKeys(location)));
    }

    static CredentialCache cacheKeys(AwsCredentials keys) {
        return new CredentialCache(
                () -> CompletableFuture.completedFuture(new CredentialCache.Lease(keys, MAX_LIFETIME, MAX_LIFETIME)),
                System::nanoTime);
    }

    /** A provider may block on STS, a metadata service or a child process, so it is never called on an event loop. */
    static CredentialCache pollProvider(AwsCredentialsProvider provider) {
        Executor executor = new ThreadPoolExecutor(
                0,
                1,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("varve-s3-credentials", true));
        return new CredentialCache(
                () -> CompletableFuture.supplyAsync(() -> createLease(provider.resolveCredentials()), executor)
                        .orTimeout(LOOKUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                        .exceptionally(failure -> {
                            throw StorageException.wrapFailure("The credential lookup", failure);
                        }),
                System::nanoTime);
    }

    private static CredentialCache.Lease createLease(AwsCredentials credentials) {
        Duration lifetime = credentials
                .expirationTime()
                .map(expiry -> Duration.between(Instant.now(), expiry))
                .filter(remaining -> remaining.compareTo(MAX_LIFETIME) < 0)
                .orElse(MAX_LIFETIME);
        return new CredentialCache.Lease(credentials, POLL_INTERVAL, lifetime);
    }

    private static AwsCredentialsProvider findDefaultProvider() {
        try {
            DefaultChain.PROVIDER.resolveCredentials();
            return DefaultChain.PROVIDER;
        } catch (SdkClientException e) {
            throw new IllegalArgumentException("No credentials for Amazon S3: " + e.getMessage(), e);
        }
    }

    private static AwsCredentials findStaticKeys(S3Location location) {
        try (AwsCredentialsProviderChain chain = AwsCredentialsProviderChain.of(
                SystemPropertyCredentialsProvider.create(),
                EnvironmentVariableCredentialsProvider.create(),
                (AwsCredentialsProvider) S3Credentials::readProfileKeys)) {
            return chain.resolveCredentials();
        } catch (SdkClientException e) {
            throw new IllegalArgumentException(
                    "No credentials for the S3 endpoint of bucket " + location.bucket()
                            + ": set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, the system properties aws.accessKeyId"
                            + " and aws.secretAccessKey, or static keys in the AWS profile. To use a role, add"
                            + " credentials=chain to the store URI",
                    e);
        }
    }

    // ProfileCredentialsProvider would follow a profile's credential_source to a metadata address.
    private static AwsCredentials readProfileKeys() {
        Profile profile = ProfileFile.defaultProfileFile()
                .profile(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow())
                .orElseThrow();
        String accessKeyId = profile.property(ProfileProperty.AWS_ACCESS_KEY_ID).orElseThrow();
        String secretAccessKey =
                profile.property(ProfileProperty.AWS_SECRET_ACCESS_KEY).orElseThrow();
        return profile.property(ProfileProperty.AWS_SESSION_TOKEN)
                .<AwsCredentials>map(token -> AwsSessionCredentials.create(accessKeyId, secretAccessKey, token))
                .orElseGet(() -> AwsBasicCredentials.create(accessKeyId, secretAccessKey));
    }

    /** One chain for the process. */
    private static final class DefaultChain {
        static final AwsCredentialsProvider PROVIDER = DefaultCredentialsProvider.builder()
                .asyncCredentialUpdateEnabled(true)
                .build();
    }
}
