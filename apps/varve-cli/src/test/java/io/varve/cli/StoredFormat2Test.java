package io.varve.cli;

import static io.varve.cli.StoredFormatTest.readOutput;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the store and the backups that releases 0.2.0 and 0.3.0 wrote for stores/create-store-and-backups. */
@ParameterizedClass
@ValueSource(strings = {"format-2.zip", "format-2-overflow.zip"})
class StoredFormat2Test {
    private static final Path TYPES_FILE = Path.of("src/test/resources/typed-files/text_types.csv");
    private static final long FIRST_IMPORT_SUM =
            LongStream.rangeClosed(1, 20_000).map(id -> id * id % 65_521).sum();
    private static final String ORDER_TOTALS = "SELECT count(*), sum(COLUMNS('amount|quantity')) FROM orders";

    @TempDir
    private Path directory;

    @Parameter
    private String archiveName;

    @BeforeEach
    void unpackArchive() throws IOException {
        StoredFormatTest.extractStore(archiveName, directory.resolve("archive"));
    }

    @Test
    void storeIsReadableWithoutNode() {
        assertEveryVersion(List.of("--store", getArchiveUri("store").toString()));
        assertConsistent(getArchiveUri("store"));
    }

    @Test
    void nodeContinuesStore() throws IOException {
        checkWithNode(getArchiveUri("store"), false);
    }

    @Test
    @Tag("slow")
    void clusterBackupRestores() throws IOException {
        URI store = Files.createDirectory(directory.resolve("restored")).toUri();
        readOutput(List.of(), "backup", "restore", "--from", getArchiveUri("cluster-backup"), "--store", store);
        checkWithNode(store, false);
    }

    @Test
    @Tag("slow")
    void databaseBackupRestores() throws IOException {
        checkWithNode(Files.createDirectory(directory.resolve("empty")).toUri(), true);
    }

    private void checkWithNode(URI storeUri, boolean restoresDatabase) throws IOException {
        NodeOptions options = NodeOptions.builder().shardCount(2).build();
        try (ObjectStore store = ObjectStores.open(storeUri);
                NodeServer node = NodeServer.start(store, HostAndPort.fromParts("127.0.0.1", 0), null, options)) {
            List<String> cluster = List.of("--endpoints", node.getAddress());
            if (restoresDatabase) {
                readOutput(cluster, "backup", "restore", "--from", getArchiveUri("database-backup"));
            } else {
                assertThat(readOutput(cluster, "policy", "list", "--output=json"))
                        .contains("\"max_bytes\":1000000000");
            }
            assertEveryVersion(cluster);
            assertKeysReplay(cluster);

            assertThat(readOutput(cluster, "compact", "acme", "orders", "--dropped-columns", "--output=json"))
                    .contains("\"version\":15,");
            assertThat(queryRows(cluster, ORDER_TOTALS, 15)).isEqualTo(queryRows(cluster, ORDER_TOTALS, 14));
            assertTagHasId(cluster);
        }
        assertConsistent(storeUri);
    }

    /** Those releases stored no tag id. */
    private static void assertTagHasId(List<String> cluster) {
        JsonNode tagId = CommandResult.runCommand(cluster, "tag", "list", "acme", "--output=json")
                .parseJson(0)
                .findValue("tag_id");
        readOutput(cluster, "tag", "delete", "acme", "release", "--tag-id", tagId);
        readOutput(cluster, "tag", "create", "acme", "release");
        CommandResult.runCommand(cluster, "tag", "delete", "acme", "release", "--tag-id", tagId)
                .assertExitCode(3);
    }

    private static void assertEveryVersion(List<String> source) {
        assertThat(IntStream.of(1, 2, 3, 4, 14)
                        .mapToObj(version -> readOutput(source, "cat", "acme", "raw", "--at-version", version)))
                .containsExactly("one", "onetwo", "twothree", "onetwo", "onetwofour");
        assertThat(readOutput(source, "cat", "acme", "raw", "--tag", "release")).isEqualTo("onetwo");
        assertThat(queryRows(source, "FROM types", 14)).startsWith(StoredTablesTest.TYPES_ROWS_PREFIX);
        assertThat(IntStream.rangeClosed(7, 13).mapToObj(version -> queryRows(source, ORDER_TOTALS, version)))
                .containsExactly(
                        formatTotals(20_000, 0),
                        formatTotals(20_000, 0),
                        formatTotals(20_000, 0),
                        formatTotals(20_000, 0),
                        formatTotals(20_003, 6),
                        formatTotals(20_003, 5_000_000_004L),
                        formatTotals(20_002, 5_000_000_001L));
        assertThat(queryRows(source, "FROM orders WHERE id = 300", 7)).isEqualTo("[[300,24479,'n6']]");
        assertThat(queryRows(source, "FROM orders WHERE id = 300", 14)).isEqualTo("[[300,24479]]");
        assertThat(readOutput(source, "offset", "list", "acme", "--output=json"))
                .contains("{\"name\":\"orders/0\",\"value\":20000,\"changed_version\":7}");
        assertThat(readOutput(source, "db", "list")).contains("acme").doesNotContain("dropped");
    }

    private void assertKeysReplay(List<String> cluster) throws IOException {
        Path block = Files.writeString(directory.resolve("block"), "one");
        Path correction = Files.writeString(directory.resolve("correction.csv"), "id,amount\n20002,5000000000\n");
        assertReplayed(cluster, 1, "commit", "acme", "--table=raw", "--add", block, "--idempotency-key=job-1");
        assertReplayed(cluster, 6, "import", "acme", "types", TYPES_FILE, "--idempotency-key=types");
        assertReplayed(
                cluster, 12, "import", "acme", "orders", correction, "--upsert-key=id", "--idempotency-key=correction");
    }

    private static void assertReplayed(List<String> cluster, int expectedVersion, Object... arguments) {
        assertThat(readOutput(List.of(cluster.get(0), cluster.get(1), "--output=json"), arguments))
                .contains("\"version\":" + expectedVersion + ",", "\"replayed\":true");
    }

    private static void assertConsistent(URI store) {
        assertThat(readOutput(List.of(), "fsck", "--store", store, "--output=json"))
                .contains("\"missing_block_count\":0", "\"corrupt_object_count\":0", "\"invalid_data_count\":0");
    }

    private static String formatTotals(int rowCount, long laterSum) {
        return "[[" + rowCount + "," + (FIRST_IMPORT_SUM + laterSum) + "]]";
    }

    private static String queryRows(List<String> source, String sql, int version) {
        return readOutput(source, "sql", "acme", sql, "--at-version", version, "--output=json")
                .replaceFirst("(?s).*\"rows\":(.*\\]).*", "$1")
                .replace('"', '\'');
    }

    private URI getArchiveUri(String name) {
        return directory.resolve("archive").resolve(name).toUri();
    }
}
