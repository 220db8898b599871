package io.varve.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.simulator.LatencyProfile;
import io.varve.simulator.Operation;
import io.varve.simulator.SimulatorConfig;
import io.varve.simulator.StoreSimulator;
import io.varve.storage.ObjectStore;
import io.varve.storage.WriteResult;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.SetSystemProperty;

class S3ConfigurationTest {
    @ParameterizedTest
    @CsvSource({
        "s3://bucket/a?region=eu-west-1,https://bucket.s3.eu-west-1.amazonaws.com",
        "s3://dotted.bucket?region=eu-west-1,https://s3.eu-west-1.amazonaws.com/dotted.bucket",
        "s3://bucket?region=cn-north-1,https://bucket.s3.cn-north-1.amazonaws.com.cn",
        "s3://log--usw2-az1--x-s3?region=us-west-2,https://log--usw2-az1--x-s3.s3express-usw2-az1.us-west-2.amazonaws.com",
        "s3://point--usw2-az1--xa-s3?region=us-west-2,https://point--usw2-az1--xa-s3.s3express-usw2-az1.us-west-2.amazonaws.com",
        "s3://bucket?endpoint=http://[::1]:9000/,http://[::1]:9000/bucket"
    })
    void computesTheBucketUrl(URI uri, URI expectedUrl) {
        assertThat(BucketEndpoint.resolveEndpoints(S3Location.parseUri(uri)))
                .extracting(BucketEndpoint::url)
                .containsExactly(expectedUrl);
    }

    @ParameterizedTest
    @CsvSource({"'',true", "&managed=false,true", "&managed=true,false"})
    @SetSystemProperty(key = "aws.accessKeyId", value = "test")
    @SetSystemProperty(key = "aws.secretAccessKey", value = "unchecked")
    void nodeKeepsAMarkerUnlessTheEndpointIsManaged(String parameter, boolean expectsMarker) {
        try (StoreSimulator simulator = StoreSimulator.start(new SimulatorConfig().profile(LatencyProfile.NONE));
                ObjectStore store = new S3ObjectStoreProvider()
                        .open(URI.create(
                                "s3://bucket?region=us-east-1&endpoint=" + simulator.getEndpoint() + parameter))) {
            assertThat(store.putIfAbsent("nodes/first", ByteBuffer.allocate(1)).join())
                    .isInstanceOf(WriteResult.Applied.class);

            assertThat(store.list("probe/", null).join().entries().isEmpty()).isNotEqualTo(expectsMarker);
        }
    }

    @Test
    void managedEndpointsKeepNoMarkerAndStillRefuseAnotherOrder() {
        try (StoreSimulator first = S3ConformanceTest.startSimulator();
                StoreSimulator second = S3ConformanceTest.startSimulator();
                ObjectStore store = openManaged(first, second);
                ObjectStore reversed = openManaged(second, first)) {
            assertThat(store.putIfAbsent("nodes/first", ByteBuffer.allocate(1)).join())
                    .isInstanceOf(WriteResult.Applied.class);
            first.getControl().resetCounters();
            second.getControl().resetCounters();
            for (int index = 0; index < 20; index++) {
                assertThat(store.putIfAbsent("log/" + index, ByteBuffer.allocate(1))
                                .join())
                        .isInstanceOf(WriteResult.Applied.class);
            }

            for (StoreSimulator simulator : List.of(first, second)) {
                assertThat(simulator.getControl().getCounters().requests())
                        .isNotEmpty()
                        .allMatch(row -> row.operation() == Operation.PUT);
            }
            assertThat(store.list("probe/", null).join().entries()).isEmpty();
            assertThat(reversed.putIfAbsent("log/reversed", ByteBuffer.allocate(1))
                            .join())
                    .isInstanceOf(WriteResult.Unknown.class);
        }
    }

    private static ObjectStore openManaged(StoreSimulator first, StoreSimulator second) {
        return S3ObjectStoreProvider.open(
                URI.create("s3://bucket?region=us-east-1&managed=true&endpoint=" + first.getEndpoint() + ","
                        + second.getEndpoint()),
                "key",
                "secret");
    }

    @Test
    @SetSystemProperty(key = "aws.accessKeyId", value = "test")
    @SetSystemProperty(key = "aws.secretAccessKey", value = "unchecked")
    void nodeChecksItsMarkerByHead() {
        try (StoreSimulator simulator = StoreSimulator.start(new SimulatorConfig().profile(LatencyProfile.NONE));
                ObjectStore store = new S3ObjectStoreProvider()
                        .open(URI.create("s3://bucket?region=us-east-1&endpoint=" + simulator.getEndpoint()))) {
            for (int index = 0; index < 200; index++) {
                assertThat(store.putIfAbsent("nodes/" + index, ByteBuffer.allocate(1))
                                .join())
                        .isInstanceOf(WriteResult.Applied.class);
            }

            assertThat(simulator.getControl().getCounters().getRequestCount(Operation.HEAD))
                    .isGreaterThan(simulator.getControl().getCounters().getRequestCount(Operation.GET));
        }
    }

    @Test
    void managedEndpointGetsNoRoleCredentialsByDefault() {
        assertThat(S3Location.parseUri(URI.create("s3://bucket?endpoint=http://a&managed=true"))
                        .usesCredentialChain())
                .isFalse();
    }

    @Test
    void signsForTheRegionOfTheGlobalEndpoint() {
        assertThat(BucketEndpoint.resolveEndpoints(S3Location.parseUri(URI.create("s3://bucket?region=aws-global"))))
                .extracting(BucketEndpoint::region)
                .containsExactly("us-east-1");
    }

    @ParameterizedTest
    @CsvSource({"s3://bucket,''", "s3://bucket/,''", "s3://bucket/a/b,a/b/", "s3://bucket/a/b/,a/b/"})
    void normalizesThePrefix(URI uri, String expectedPrefix) {
        assertThat(S3Location.parseUri(uri).prefix()).isEqualTo(expectedPrefix);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "s3:bucket|s3://bucket",
                "s3:///prefix|s3://bucket",
                "s3://host:9000/bucket|s3://bucket",
                "s3://bucket/a/../b|a/../b",
                "s3://bucket?endpont=x|endpont",
                "s3://bucket?region|exactly one value",
                "s3://bucket?region=a&region=b|exactly one value",
                "s3://bucket?endpoint=host:9000|endpoint must have the form",
                "s3://bucket?endpoint=http://host/path|endpoint must have the form",
                "s3://bucket?endpoint=http://a,|http[s]://host",
                "s3://bucket?endpoint=http://a,http://a|duplicate",
                "s3://bucket?managed=true|needs the parameter 'endpoint'",
                "s3://bucket?endpoint=http://a&managed=yes|[true, false]",
                "s3://bucket?sse=kms|aws:kms",
                "s3://bucket?sse=AES256&kms-key-id=alias/varve|aws:kms",
                "s3://log--usw2-az1--x-s3?sse=aws:kms|key id or key ARN",
                "s3://log--usw2-az1--x-s3?kms-key-id=alias/varve|key id or key ARN",
                "s3://log--usw2-az1--x-s3?kms-key-id=arn:aws:kms:us-west-2:1:alias/varve|key id or key ARN",
                "s3://bucket?credentials=password|chain",
                "s3://id:password@bucket|credentials"
            })
    void refusesAnInvalidUri(URI uri, String expectedMessage) {
        assertThatThrownBy(() -> S3Location.parseUri(uri))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("password");
    }
}
