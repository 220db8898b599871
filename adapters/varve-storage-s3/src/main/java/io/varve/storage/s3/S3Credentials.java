package io.varve.storage.s3;

import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.profiles.ProfileProperty;

/** Finds the credentials of this process. */
final class S3Credentials {
    private S3Credentials() {}

    /** Returns a provider that has already resolved credentials once, so that a missing configuration fails at once. */
    static AwsCredentialsProvider findProvider(S3Location location) {
        return location.endpoints().isEmpty() ? findDefaultProvider() : findStaticProvider(location);
    }

    private static AwsCredentialsProvider findDefaultProvider() {
        try {
            DefaultChain.PROVIDER.resolveCredentials();
            return DefaultChain.PROVIDER;
        } catch (SdkClientException e) {
            throw new IllegalArgumentException("No credentials for Amazon S3: " + e.getMessage(), e);
        }
    }

    private static AwsCredentialsProvider findStaticProvider(S3Location location) {
        try (AwsCredentialsProviderChain chain = AwsCredentialsProviderChain.of(
                SystemPropertyCredentialsProvider.create(),
                EnvironmentVariableCredentialsProvider.create(),
                (AwsCredentialsProvider) S3Credentials::readProfileKeys)) {
            return StaticCredentialsProvider.create(chain.resolveCredentials());
        } catch (SdkClientException e) {
            throw new IllegalArgumentException(
                    "No credentials for the S3 endpoint " + location.endpoints().get(0)
                            + ": set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, the system properties aws.accessKeyId"
                            + " and aws.secretAccessKey, or static keys in the AWS profile",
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

    /** One chain for the process. It refreshes in the background, because requests are signed on event loops. */
    private static final class DefaultChain {
        static final AwsCredentialsProvider PROVIDER = DefaultCredentialsProvider.builder()
                .asyncCredentialUpdateEnabled(true)
                .build();
    }
}
