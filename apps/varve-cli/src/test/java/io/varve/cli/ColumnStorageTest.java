package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.Zstd;
import io.varve.protocol.BlockCodec;
import io.varve.server.NodeAddresses;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.server.security.SecurityConfig;
import io.varve.sql.internal.query.SqlSession;
import io.varve.storage.ByteRange;
import io.varve.storage.StoredObject;
import io.varve.testkit.InterceptedStore;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Counts the bytes that a table takes in the store, and that queries read from it. */
class ColumnStorageTest {
    private static final String ROWS =
            "SELECT range AS id, ['new', 'paid', 'shipped'][1 + (hash(range) % 3)::INT] AS status,"
                    + " (hash(range, 1) % 4000)::BIGINT AS quantity, ((hash(range, 2) % 90000) / 100)::DECIMAL(18,2) AS total FROM range(250000)";

    private final AtomicLong readBytes = new AtomicLong();
    private final NodeServer node = NodeServer.start(
            new InterceptedStore() {
                @Override
                public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
                    if (range instanceof ByteRange.Slice slice) {
                        readBytes.addAndGet(slice.length());
                    }
                    return super.get(key, range);
                }
            },
            NodeAddresses.resolve("127.0.0.1:0", null, null),
            SecurityConfig.LOOPBACK_ONLY,
            NodeOptions.builder().shardCount(1).build());

    @AfterEach
    void closeNode() {
        node.close();
    }

    @Test
    void storesAndFetchesColumnsSeparately(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("t.parquet");
        try (SqlSession session = SqlSession.openAsync().join()) {
            session.execute("COPY (%s) TO '%s'".formatted(ROWS, file));
        }
        runCommand("db", "create", "d");
        runCommand("import", "d", "t", file);
        assertThat(runCommand("table", "describe", "d", "t").get("stored_bytes").longValue())
                .isLessThan(Files.size(file));

        assertSameResult("count(*)");
        assertThat(readBytes).hasValue(0);
        assertSameResult("sum(quantity)");
        // The column has 12 bits of information in each row.
        assertThat(readBytes).hasValueBetween(370_000, 400_000);
        assertSameResult("sum(hash(total, id, status))");

        // A client without the column encodings gets a zstd frame.
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + node.getHttpAddress() + "/v1/read_block"))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"database\": \"d\", \"table\": \"t\", \"version\": 1, \"block_id\": 1}"))
                .build();
        JsonNode block = new ObjectMapper()
                .readTree(HttpClient.newHttpClient()
                        .send(request, HttpResponse.BodyHandlers.ofString())
                        .body())
                .get("block_content");
        byte[] content = Zstd.decompress(
                block.get("data").binaryValue(),
                block.at("/block/uncompressed_size").intValue());
        assertThat(BlockCodec.hashContent(content).toByteArray())
                .isEqualTo(block.at("/block/content_hash").binaryValue());
    }

    private void assertSameResult(String aggregate) {
        assertThat(runCommand("sql", "d", "SELECT " + aggregate + " FROM t").get("rows"))
                .isEqualTo(runCommand("sql", "d", "SELECT " + aggregate + " FROM (" + ROWS + ")")
                        .get("rows"));
    }

    private JsonNode runCommand(Object... arguments) {
        return CommandResult.runCommand(List.of("--endpoints", node.getAddress(), "--output", "json"), arguments)
                .parseJson(0);
    }
}
