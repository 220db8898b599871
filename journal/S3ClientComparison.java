import io.varve.storage.*;
import io.varve.storage.s3.S3ObjectStoreProvider;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import software.amazon.awssdk.auth.credentials.*;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.async.*;
import software.amazon.awssdk.core.checksums.*;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.*;
import software.amazon.awssdk.http.crt.AwsCrtAsyncHttpClient;
import software.amazon.awssdk.http.nio.netty.*;
import software.amazon.awssdk.identity.spi.*;
import software.amazon.awssdk.services.s3.*;
import software.amazon.awssdk.services.s3.model.*;

/** Process CPU per request in an open loop. Arguments: endpoint, then varve or (netty|crt|sync)[-tuned]. */
public class S3ClientComparison {
    interface Client {
        CompletableFuture<String> putObject(String key, String token, byte[] body);

        CompletableFuture<Integer> getLength(String key);
    }

    public static void main(String[] arguments) throws Exception {
        long start = System.nanoTime();
        Client client = arguments[1].equals("varve") ? openVarve(arguments[0]) : Sdk.openClient(arguments[0], arguments[1]);
        String prefix = Long.toString(start);
        client.putObject(prefix + "/small", null, new byte[256]).join();
        long coldMillis = (System.nanoTime() - start) / 1_000_000;
        IntFunction<CompletableFuture<?>> small = prepareSwaps(client, prefix + "/s", 2048, 20 << 10);
        IntFunction<CompletableFuture<?>> large = prepareSwaps(client, prefix + "/l", 128, 1 << 20);
        IntFunction<CompletableFuture<?>> get =
                index -> client.getLength(prefix + "/small").thenAccept(length -> Objects.checkIndex(255, length));
        runLoad(4000, 20, index -> (index % 200 == 1 ? large.apply(index / 200) : index % 4 == 0 ? get.apply(index) : small.apply(index)));
        System.out.printf("%-12s cold_ms=%d put_20k=%s get=%s put_1m=%s scan_mib_s=%d%n",
                arguments[1], coldMillis, runLoad(3000, 4, small), runLoad(3000, 4, get), runLoad(200, 4, large), measureScan(client, prefix + "/scan"));
        System.exit(0);
    }

    // Rewriting the same body keeps the ETag valid and the store's size constant.
    static IntFunction<CompletableFuture<?>> prepareSwaps(Client client, String prefix, int keyCount, int size) {
        byte[] body = new byte[size];
        new Random().nextBytes(body);
        String token = client.putObject(prefix, null, body).join();
        runLoad(keyCount, 1, index -> client.putObject(prefix + index, null, body));
        return index -> client.putObject(prefix + index % keyCount, token, body);
    }

    static String runLoad(int rate, int seconds, IntFunction<CompletableFuture<?>> request) {
        long cpuStart = getCpuNanos();
        long start = System.nanoTime();
        AtomicInteger failureCount = new AtomicInteger();
        CompletableFuture<?>[] results = new CompletableFuture<?>[rate * seconds];
        for (int index = 0; index < results.length; index++) {
            // Requests leave once a millisecond, which keeps the generator's own wake-ups cheap.
            LockSupport.parkNanos(start + index * 1000L / rate * 1_000_000 - System.nanoTime());
            results[index] = request.apply(index).handle((result, failure) -> failure == null ? 0 : failureCount.incrementAndGet());
        }
        CompletableFuture.allOf(results).join();
        return (getCpuNanos() - cpuStart) / 1000 / results.length + "us(" + failureCount + " failed)";
    }

    // 64 readers of a 4 MiB object for 3 s, in a closed loop.
    static int measureScan(Client client, String key) {
        client.putObject(key, null, new byte[4 << 20]).join();
        Semaphore permits = new Semaphore(64);
        AtomicInteger mebibytes = new AtomicInteger();
        for (long end = System.nanoTime() + 3_000_000_000L; System.nanoTime() < end; ) {
            permits.acquireUninterruptibly();
            client.getLength(key).thenAccept(length -> mebibytes.addAndGet(length >> 20)).whenComplete((result, failure) -> permits.release());
        }
        return mebibytes.get() / 3;
    }

    static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    static Client openVarve(String endpoint) {
        ObjectStore store = S3ObjectStoreProvider.open(URI.create("s3://varve?region=us-east-1&endpoint=" + endpoint), "key", "secret");
        return new Client() {
            public CompletableFuture<String> putObject(String key, String token, byte[] body) {
                ByteBuffer bytes = ByteBuffer.wrap(body);
                return (token == null ? store.putIfAbsent(key, bytes) : store.compareAndSwap(key, token, bytes))
                        .thenApply(result -> ((WriteResult.Applied) result).token());
            }

            public CompletableFuture<Integer> getLength(String key) {
                return store.get(key, new ByteRange.All()).thenApply(object -> object.orElseThrow().bytes().remaining());
            }
        };
    }

    static class Sdk {
        static Client openClient(String endpoint, String name) {
            if (name.startsWith("sync")) {
                S3Client s3 = configureBuilder(S3Client.builder(), endpoint, name)
                        .httpClientBuilder(Apache5HttpClient.builder().maxConnections(8192)).build();
                Executor threads = Executors.newCachedThreadPool();
                return new Client() {
                    public CompletableFuture<String> putObject(String key, String token, byte[] body) {
                        RequestBody content = RequestBody.fromContentProvider(() -> new ByteArrayInputStream(body), body.length, "application/octet-stream");
                        return CompletableFuture.supplyAsync(() -> s3.putObject(createPut(key, token), content).eTag(), threads);
                    }

                    public CompletableFuture<Integer> getLength(String key) {
                        return CompletableFuture.supplyAsync(() -> s3.getObjectAsBytes(get -> get.bucket("varve").key(key)).asByteArrayUnsafe().length, threads);
                    }
                };
            }
            S3AsyncClient s3 = configureBuilder(S3AsyncClient.builder(), endpoint, name)
                    .httpClientBuilder(name.startsWith("crt")
                            ? AwsCrtAsyncHttpClient.builder().maxConcurrency(8192)
                            : NettyNioAsyncHttpClient.builder().maxConcurrency(8192).eventLoopGroupBuilder(SdkEventLoopGroup.builder().numberOfThreads(4)))
                    .asyncConfiguration(async -> async.advancedOption(
                            software.amazon.awssdk.core.client.config.SdkAdvancedAsyncClientOption.FUTURE_COMPLETION_EXECUTOR, Runnable::run))
                    .build();
            return new Client() {
                public CompletableFuture<String> putObject(String key, String token, byte[] body) {
                    return s3.putObject(createPut(key, token), AsyncRequestBody.fromBytesUnsafe(body)).thenApply(PutObjectResponse::eTag);
                }

                public CompletableFuture<Integer> getLength(String key) {
                    return s3.getObject(get -> get.bucket("varve").key(key), AsyncResponseTransformer.toBytes()).thenApply(bytes -> bytes.asByteArrayUnsafe().length);
                }
            };
        }

        static PutObjectRequest createPut(String key, String token) {
            return PutObjectRequest.builder().bucket("varve").key(key).ifNoneMatch(token == null ? "*" : null).ifMatch(token).build();
        }

        static <B extends S3BaseClientBuilder<B, ?>> B configureBuilder(B builder, String endpoint, String name) {
            builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true).region(software.amazon.awssdk.regions.Region.US_EAST_1)
                    .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("key", "secret")))
                    .overrideConfiguration(configuration -> configuration.retryStrategy(AwsRetryStrategy.doNotRetry()));
            if (name.endsWith("-tuned")) {
                builder.requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                        .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                        .putAuthScheme(new UnsignedPayload());
            }
            return builder;
        }
    }

    /** The SDK always hashes the payload on plain HTTP. Hiding it from the signer gives the cost that it has on TLS. */
    static class UnsignedPayload implements AwsV4AuthScheme, AwsV4HttpSigner {
        final AwsV4HttpSigner delegate = AwsV4HttpSigner.create();

        public String schemeId() {
            return SCHEME_ID;
        }

        public IdentityProvider<AwsCredentialsIdentity> identityProvider(IdentityProviders providers) {
            return providers.identityProvider(AwsCredentialsIdentity.class);
        }

        public AwsV4HttpSigner signer() {
            return this;
        }

        public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
            return delegate.sign(request.toBuilder().payload(null).putProperty(PAYLOAD_SIGNING_ENABLED, false).build())
                    .toBuilder().payload(request.payload().orElse(null)).build();
        }

        public CompletableFuture<AsyncSignedRequest> signAsync(AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
            return delegate.signAsync(request.toBuilder().payload(null).putProperty(PAYLOAD_SIGNING_ENABLED, false).build())
                    .thenApply(signed -> signed.toBuilder().payload(request.payload().orElse(null)).build());
        }
    }
}
