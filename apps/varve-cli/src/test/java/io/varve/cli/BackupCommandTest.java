package io.varve.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.LocalCluster;
import io.varve.server.EmbeddedVarve;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupCommandTest {
    @TempDir
    Path directory;

    @Test
    void restoresIntoAnotherClusterOnlyWithAnOperatorToken() throws IOException {
        URI store = Files.createDirectory(directory.resolve("store")).toUri();
        URI backup = directory.resolve("backup").toUri();
        try (EmbeddedVarve source = EmbeddedVarve.open(Path.of(store))) {
            source.getClient().createDatabase("acme");
            Database database = source.getClient().getDatabase("acme");
            database.newCommit().addBlock("events", new byte[] {7}).commit();
            CommandResult.runCommand(List.of("backup", "create"), "--to", backup, "--store", store, "misspelled")
                    .assertExitCode(1);
            CommandResult.runCommand(List.of("backup", "create"), "--to", backup, "--store", store, "acme")
                    .assertExitCode(0);
        }

        try (SecuredCluster cluster = new SecuredCluster(directory)) {
            List<String> restore = List.of(
                    "backup",
                    "restore",
                    "--from=" + backup,
                    "--endpoints=" + cluster.getAddress(),
                    "--cacert=" + cluster.secrets.getCaFile());
            Path tenantToken = cluster.createToken("tenant", "admin", "--database=acme");
            assertThat(CommandResult.runCommand(restore, "--token-file", tenantToken)
                            .assertExitCode(1)
                            .stderr())
                    .contains("on all databases");
            CommandResult.runCommand(restore, "--token-file", cluster.secrets.getAdminTokenFile())
                    .assertExitCode(0);
            try (VarveClient client = cluster.openClient(tenantToken)) {
                assertThat(client.getDatabase("acme").getSnapshot().readBlock("events", 1))
                        .containsExactly(7);
            }
        }
    }

    @Test
    void reportsAnUnfinishedRestoreAsUncertain() throws IOException {
        Path backup = directory.resolve("backup");
        Path store = Files.createDirectory(directory.resolve("store"));
        try (EmbeddedVarve source = EmbeddedVarve.open(store)) {
            source.getClient().createDatabase("acme");
            source.getClient()
                    .getDatabase("acme")
                    .newCommit()
                    .addBlock("events", "unreadable".getBytes(UTF_8))
                    .commit();
            CommandResult.runCommand(
                            List.of("backup", "create"), "--to", backup.toUri(), "--store", store.toUri(), "acme")
                    .assertExitCode(0);
        }
        assertThat(CommandResult.runCommand(List.of("backup", "verify"), "--from", backup.toUri())
                        .assertExitCode(0)
                        .stdout()
                        .toStringUtf8())
                .contains("verified bytes");
        try (Stream<Path> files = Files.walk(backup)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (Files.readString(file, ISO_8859_1).contains("unreadable")) {
                    Files.delete(file);
                }
            }
        }
        assertThat(CommandResult.runCommand(List.of("backup", "verify"), "--from", backup.toUri())
                        .assertExitCode(1)
                        .stderr())
                .contains("pages/");

        try (SecuredCluster cluster = new SecuredCluster(directory)) {
            List<String> connection = List.of(
                    "--endpoints=" + cluster.getAddress(),
                    "--cacert=" + cluster.secrets.getCaFile(),
                    "--token-file=" + cluster.secrets.getAdminTokenFile());
            CommandResult.runCommand(List.of("backup", "restore", "--from=" + backup.toUri()), connection.toArray())
                    .assertExitCode(4);
            CommandResult.runCommand(List.of("db", "drop", "acme", "--dry-run"), connection.toArray())
                    .assertExitCode(0);
        }
    }

    @Test
    void repeatedRestoreOfAClusterIsAReplay() throws IOException {
        List<String> create = createBackup(new byte[] {7});
        List<String> restore = List.of(
                "backup",
                "restore",
                "--output=json",
                "--from=" + directory.resolve("backup").toUri(),
                "--store=" + directory.resolve("restored").toUri());

        for (boolean isReplay : List.of(false, true)) {
            assertThat(CommandResult.runCommand(restore)
                            .parseJson(0)
                            .get("replayed")
                            .booleanValue())
                    .isEqualTo(isReplay);
        }

        CommandResult.runCommand(create).assertExitCode(0);
        CommandResult.runCommand(restore).assertExitCode(1);
    }

    /** The file keeps its size and its version token. A run replaces a page of one database, and names an object of a cluster. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterBackupFindsCorruptedBytes(boolean isOfDatabase) throws IOException {
        byte[] content = new byte[1 << 20];
        new Random(1).nextBytes(content);
        List<String> create = isOfDatabase ? createBackup(content, "acme") : createBackup(content);
        try (Stream<Path> files = Files.walk(directory.resolve("backup"))) {
            Path file = files.filter(path -> path.toFile().length() > content.length)
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[content.length / 2] ^= 1;
            Files.write(file, bytes);
        }

        CommandResult.runCommand(create).assertExitCode(isOfDatabase ? 0 : 1);

        CommandResult.runCommand(List.of(
                        "backup",
                        "verify",
                        "--from=" + directory.resolve("backup").toUri()))
                .assertExitCode(isOfDatabase ? 0 : 1);
    }

    /** Backs up a new store with one block, and returns that command. */
    private List<String> createBackup(byte[] content, String... arguments) throws IOException {
        Path store = Files.createDirectory(directory.resolve("store"));
        try (EmbeddedVarve source = EmbeddedVarve.open(store)) {
            source.getClient().createDatabase("acme");
            source.getClient()
                    .getDatabase("acme")
                    .newCommit()
                    .addBlock("events", content)
                    .commit();
        }
        List<String> command = Stream.concat(
                        Stream.of(
                                "backup",
                                "create",
                                "--store=" + store.toUri(),
                                "--to=" + directory.resolve("backup").toUri()),
                        Stream.of(arguments))
                .toList();
        CommandResult.runCommand(command).assertExitCode(0);
        return command;
    }

    @Test
    void refreshesAStagingCopyWithOwnCommitsOnlyOnRequest() throws IOException {
        Path store = Files.createDirectory(directory.resolve("store"));
        URI backup = directory.resolve("backup").toUri();
        try (EmbeddedVarve source = EmbeddedVarve.open(store)) {
            source.getClient().createDatabase("acme");
            source.getClient()
                    .getDatabase("acme")
                    .newCommit()
                    .addBlock("events", new byte[] {7})
                    .commit();
            CommandResult.runCommand(List.of("backup", "create"), "--to", backup, "--store", store.toUri(), "acme")
                    .assertExitCode(0);
        }

        try (SecuredCluster cluster = new SecuredCluster(directory);
                VarveClient client = cluster.openClient(cluster.secrets.getAdminTokenFile())) {
            List<String> update = List.of(
                    "backup",
                    "restore",
                    "--update",
                    "--as=staging",
                    "--from=" + backup,
                    "--endpoints=" + cluster.getAddress(),
                    "--cacert=" + cluster.secrets.getCaFile());
            String adminOption = "--token-file=" + cluster.secrets.getAdminTokenFile();
            Path tenantToken = cluster.createToken("tenant", "admin", "--database=staging");
            assertThat(CommandResult.runCommand(update, "--token-file", tenantToken)
                            .assertExitCode(1)
                            .stderr())
                    .contains("on all databases");
            client.createDatabase("acme");
            assertThat(CommandResult.runCommand(
                                    update.stream()
                                            .filter(option -> !option.startsWith("--as"))
                                            .toList(),
                                    adminOption,
                                    "--output=json")
                            .parseJson(1)
                            .get("error")
                            .asText())
                    .isEqualTo("update_refused");
            CommandResult.runCommand(update, adminOption).assertExitCode(0);
            Database staging = client.getDatabase("staging");
            staging.newCommit().addBlock("events", new byte[] {8}).commit();

            assertThat(CommandResult.runCommand(update, adminOption)
                            .assertExitCode(1)
                            .stderr())
                    .contains("--discard-changes");
            assertThat(staging.getSnapshot().getVersion()).isEqualTo(2);

            CommandResult.runCommand(update, adminOption, "--discard-changes").assertExitCode(0);
            assertThat(staging.getSnapshot().getVersion()).isEqualTo(4);
            CommandResult.runCommand(update, adminOption).assertExitCode(0);
            assertThat(staging.getSnapshot().scanBlocks("events"))
                    .extracting(block -> block.getContent()[0])
                    .containsExactly((byte) 7);
        }
    }

    @Test
    @Tag("slow")
    void restoresADroppedDatabaseUnderItsOwnName() throws IOException {
        URI backup = directory.resolve("backup").toUri();
        try (LocalCluster cluster = LocalCluster.start(
                        new ClusterConfig(directory).nodeCount(1).shardCount(1));
                VarveClient client = VarveClient.connect(cluster.getEndpoints())) {
            client.createDatabase("acme");
            Database database = client.getDatabase("acme");
            database.newCommit().addBlock("events", new byte[] {7}).commit();
            CommandResult.runCommand(
                            List.of("backup", "create"), "--to", backup, "--endpoints", cluster.getEndpoints(), "acme")
                    .assertExitCode(0);
            client.dropDatabase("acme");

            CommandResult.runCommand(
                            List.of("backup", "restore"), "--from", backup, "--endpoints", cluster.getEndpoints())
                    .assertExitCode(0);
            assertThat(database.getSnapshot().getVersion()).isEqualTo(2);
            assertThat(database.getSnapshot().readBlock("events", 1)).containsExactly(7);
        }
    }
}
