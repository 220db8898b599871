package io.varve.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableChange;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonCodecTest {
    @ParameterizedTest
    @ValueSource(strings = {"1234", "-123", "1e30", "true", "[1234]", "[\"QQ==\"]"})
    void refusesBytesThatAreNoString(String value) {
        for (String change : new String[] {
            "{\"metadata\": %s}",
            "{\"added_blocks\": [{}, {\"uncompressed_data\": %s}]}",
            "{\"addedBlocks\": [{\"uncompressedData\": %s}]}"
        }) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> parseChange(change.formatted(value)))
                    .withMessageContaining("must be a base64 string");
        }
    }

    @Test
    void acceptsBase64AndNull() {
        assertThat(parseChange("{\"metadata\": \"QQ==\"}").getMetadata()).isEqualTo(ByteString.copyFromUtf8("A"));
        assertThat(parseChange("{\"metadata\": null, \"added_blocks\": null}"))
                .isEqualTo(TableChange.getDefaultInstance());
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 768, 769, 770, 100_000})
    void decodesLongBytesAsProtobufDoes(int size) throws InvalidProtocolBufferException {
        Random random = new Random(size);
        for (Base64.Encoder encoder :
                List.of(Base64.getEncoder(), Base64.getEncoder().withoutPadding(), Base64.getUrlEncoder())) {
            Object[] values = Stream.generate(() -> {
                        byte[] bytes = new byte[size];
                        random.nextBytes(bytes);
                        return encoder.encodeToString(bytes);
                    })
                    .limit(4)
                    .toArray();
            String json = """
                    {"metadata": "%s", "added_blocks": [{"data": "%s", "metadata": "%s"}, {}, {"uncompressedData": "%s"}]}
                    """.formatted(values);
            TableChange.Builder expected = TableChange.newBuilder();
            JsonFormat.parser().merge(json, expected);

            assertThat(parseChange(json)).isEqualTo(expected.build());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"data\": \"%s!\"}",
                "{\"content_hash\": \"%s\", \"contentHash\": \"QQ==\"}",
                "{\"data\": \"%s\"}, null"
            })
    void refusesInvalidBlockWithLongBytes(String block) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseChange("{\"added_blocks\": [" + block.formatted("QUFB".repeat(1000)) + "]}"));
    }

    private static TableChange parseChange(String json) {
        return JsonCodec.parseRequest(
                        ByteString.copyFromUtf8("{\"changes\": [" + json + "]}"),
                        Request.getDescriptor().findFieldByName("commit"))
                .getCommit()
                .getChanges(0);
    }
}
