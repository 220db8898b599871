package io.varve.cli;

import io.varve.client.VarveClient;
import io.varve.localcluster.LocalSecrets;
import io.varve.localcluster.Polling;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.v1.GetClusterStatus;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.NodeAddresses;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.server.security.SecurityConfig;
import io.varve.storage.memory.MemoryObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Two in-process nodes with TLS and authentication. */
final class SecuredCluster implements AutoCloseable {
    final LocalSecrets secrets;
    final List<NodeServer> nodes = new ArrayList<>();
    private final MemoryObjectStore store = new MemoryObjectStore();

    SecuredCluster(Path directory) {
        secrets = LocalSecrets.openOrCreate(directory.resolve("secrets"));
        startNode("127.0.0.1:0", secrets.getNodeTokenFile());
        startNode("127.0.0.1:0", secrets.getNodeTokenFile());
    }

    void startNode(String listen, Path nodeTokenFile) {
        SecurityConfig config = new SecurityConfig(
                secrets.getCertificateFile(),
                secrets.getKeyFile(),
                secrets.getGrantsFile(),
                getCredentials(nodeTokenFile),
                false);
        nodes.add(NodeServer.start(
                store,
                NodeAddresses.resolve(listen, null, null),
                config,
                NodeOptions.builder().shardCount(2).build()));
    }

    String getAddress() {
        return nodes.get(0).getAddress();
    }

    Credentials getCredentials(Path tokenFile) {
        return secrets.getAdminCredentials().withTokenFile(tokenFile);
    }

    VarveClient openClient(Path tokenFile) {
        return VarveClient.builder()
                .endpoints(getAddress())
                .credentials(getCredentials(tokenFile))
                .build();
    }

    /** Returns the file that holds the new token. */
    Path createToken(String name, String permission, String scope) {
        Path file = secrets.directory().resolve(name + ".token");
        runTokenCommand("create", name, "--permission", permission, scope, "--secret-file", file)
                .assertExitCode(0);
        waitForAcceptance(file, true);
        return file;
    }

    CommandResult runTokenCommand(String name, Object... arguments) {
        return CommandResult.runCommand(List.of("token", name, "--grants-file=" + secrets.getGrantsFile()), arguments);
    }

    void waitForAcceptance(Path tokenFile, boolean expected) {
        try (Transport transport = GrpcTransport.forClient(getCredentials(tokenFile))) {
            Polling.waitUntil(
                    "the nodes to reload",
                    Duration.ofSeconds(30),
                    () -> nodes.stream()
                            .allMatch(node -> fetchStatus(transport, node).hasCluster() == expected));
        }
    }

    static Response fetchStatus(Transport transport, NodeServer node) {
        return sendRequest(
                transport, node, Request.newBuilder().setGetClusterStatus(GetClusterStatus.getDefaultInstance()));
    }

    static Response sendRequest(Transport transport, NodeServer node, Request.Builder request) {
        return transport
                .send(node.getAddress(), request.build(), TimeUnit.SECONDS.toNanos(30))
                .join();
    }

    @Override
    public void close() {
        nodes.forEach(NodeServer::close);
    }
}
