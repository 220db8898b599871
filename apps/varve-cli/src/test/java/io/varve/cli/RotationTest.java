package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.localcluster.LocalSecrets;
import io.varve.localcluster.Polling;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RotationTest {
    @Test
    void tokensAndCertificatesRotateWithoutAFailedCommit(@TempDir Path directory) throws IOException {
        LocalSecrets next = LocalSecrets.openOrCreate(directory.resolve("next"));
        try (SecuredCluster cluster = new SecuredCluster(directory);
                VarveClient client = cluster.openClient(cluster.secrets.getAdminTokenFile())) {
            LocalSecrets secrets = cluster.secrets;
            client.createDatabase("acme");
            Database database = client.getDatabase("acme");
            AtomicBoolean isStopped = new AtomicBoolean();
            CompletableFuture<Long> commitCount = CompletableFuture.supplyAsync(
                    () -> {
                        long count = 0;
                        for (; !isStopped.get(); count++) {
                            database.newCommit().addBlock("events", new byte[1]).commit();
                        }
                        return count;
                    },
                    task -> new Thread(task).start());

            Files.writeString(secrets.getCaFile(), Files.readString(next.getCaFile()), StandardOpenOption.APPEND);
            Files.copy(next.getKeyFile(), secrets.getKeyFile(), StandardCopyOption.REPLACE_EXISTING);
            // These open new connections while the key does not match the certificate.
            rotateToken(cluster, "admin", secrets.getAdminTokenFile());
            rotateToken(cluster, "node", secrets.getNodeTokenFile());
            Files.copy(next.getCertificateFile(), secrets.getCertificateFile(), StandardCopyOption.REPLACE_EXISTING);

            try (Transport transport =
                    GrpcTransport.forClient(secrets.getAdminCredentials().withCaFile(next.getCaFile()))) {
                // One of the nodes must forward this, with the new node token.
                Request.Builder request =
                        Request.newBuilder().setDatabase("acme").setGetLogPosition(GetLogPosition.getDefaultInstance());
                Polling.waitUntil(
                        "the new certificate",
                        Duration.ofSeconds(30),
                        () -> cluster.nodes.stream()
                                .allMatch(node -> SecuredCluster.sendRequest(transport, node, request)
                                        .hasLogStatus()));
            }
            isStopped.set(true);
            assertThat(commitCount.join())
                    .isPositive()
                    .isEqualTo(database.getSnapshot().getVersion());
        }
    }

    private static void rotateToken(SecuredCluster cluster, String name, Path file) throws IOException {
        Path oldFile = Files.copy(file, Path.of(file + ".old"));
        Files.move(cluster.createToken(name + "-2", name, "--all-databases"), file, StandardCopyOption.ATOMIC_MOVE);
        // One thread reloads all files of this process, so two reloads of the grants imply one of the token.
        cluster.createToken(name + "-3", "read", "--all-databases");
        cluster.createToken(name + "-4", "read", "--all-databases");
        cluster.runTokenCommand("revoke", name).assertExitCode(0);
        cluster.waitForAcceptance(oldFile, false);
    }
}
