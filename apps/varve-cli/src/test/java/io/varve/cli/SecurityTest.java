package io.varve.cli;

import static io.varve.cli.SecuredCluster.fetchStatus;
import static io.varve.cli.SecuredCluster.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.DatabaseInfo;
import io.varve.client.NotFoundException;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdentity;
import io.varve.client.Transaction;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.protocol.Limits;
import io.varve.protocol.RequestId;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.Token;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.InternalContext;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.NodeAddresses;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.server.security.SecurityConfig;
import io.varve.storage.memory.MemoryObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecurityTest {
    private static final byte[] CONTENT = {1, 2, 3};

    private static SecuredCluster cluster;
    private static NodeServer node;
    private static VarveClient admin;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = new SecuredCluster(directory);
        node = cluster.nodes.get(0);
        admin = cluster.openClient(cluster.secrets.getAdminTokenFile());
    }

    @AfterAll
    static void closeCluster() {
        admin.close();
        cluster.close();
    }

    @Test
    void eachPermissionAllowsOnlyItsOperations() {
        admin.createDatabase("levels");
        try (VarveClient writer = cluster.openClient(cluster.createToken("writer", "write", "--database=levels"));
                VarveClient reader = cluster.openClient(cluster.createToken("reader", "read", "--database=levels"))) {
            writer.getDatabase("levels")
                    .newCommit()
                    .addBlock("events", CONTENT)
                    .idempotencyKey("job")
                    .commit();
            Database readOnly = reader.getDatabase("levels");

            assertThat(readOnly.getSnapshot().readBlock("events", 1)).isEqualTo(CONTENT);
            assertDenied(() -> readOnly.newCommit().addBlock("events", CONTENT).commit());
            assertDenied(readOnly::beginTransaction);
            assertDenied(() -> writer.dropDatabase("levels"));
            // The job has committed, so a denial must not be a plain error.
            assertThatThrownBy(() -> readOnly.newCommit()
                            .addBlock("events", CONTENT)
                            .idempotencyKey("job")
                            .commit())
                    .isInstanceOf(UncertainOutcomeException.class);
            assertThatThrownBy(() -> readOnly.resolve(RequestIdentity.ofIdempotencyKey("other")))
                    .hasMessageContaining("lacks the write permission");
        }
    }

    @Test
    void deniedCommandIsUncertainOnlyIfAnotherRunMayHaveCommitted() {
        admin.createDatabase("readable");
        List<String> options = List.of(
                "--endpoints=" + node.getAddress(),
                "--cacert=" + cluster.secrets.getCaFile(),
                "--token-file=" + cluster.createToken("cli-reader", "read", "--all-databases"));
        CommandResult.runCommand(options, "db", "create", "denied").assertExitCode(1);
        CommandResult.runCommand(options, "commit", "readable", "--table=t").assertExitCode(1);
        CommandResult.runCommand(options, "tag", "create", "readable", "tag").assertExitCode(1);
        CommandResult.runCommand(options, "table", "drop", "readable", "t").assertExitCode(1);
        assertThat(CommandResult.runCommand(options, "commit", "readable", "--table=t", "--idempotency-key=job")
                        .assertExitCode(4)
                        .stderr())
                .contains("with a token that has the write permission");
    }

    @Test
    void everyOperationOnAnotherTenantsDatabaseIsDenied() {
        Path token = cluster.createToken("tenant", "admin", "--database=tenant");
        Set<String> withoutDatabase = Set.of("peer", "list_databases", "get_cluster_status");
        try (Transport transport = GrpcTransport.forClient(cluster.getCredentials(token))) {
            for (FieldDescriptor operation :
                    Request.getDescriptor().getOneofs().get(0).getFields()) {
                if (!withoutDatabase.contains(operation.getName())) {
                    Request.Builder request = Request.newBuilder().setDatabase("tenant2");
                    request.setField(operation, request.getField(operation));
                    assertThat(sendRequest(transport, node, request)
                                    .getFailure()
                                    .getCode())
                            .as(operation.getName())
                            .isEqualTo(FailureCode.PERMISSION_DENIED);
                }
            }
        }
    }

    @Test
    void anotherTenantsIdsResolveToNothingInTheSameShard() {
        List<Database> databases = IntStream.range(0, 100)
                .mapToObj(index -> "shared" + index)
                .filter(name -> Requests.getShard(name, 2) == 0)
                .limit(2)
                .map(admin::getDatabase)
                .toList();
        databases.forEach(database -> admin.createDatabase(database.getName()));
        CommitResult commit = databases
                .get(0)
                .newCommit()
                .addBlock("events", CONTENT)
                .idempotencyKey("job")
                .commit();
        Database other = databases.get(1);

        assertThat(other.getOutcome(RequestIdentity.ofIdempotencyKey("job")).commit())
                .isEmpty();
        assertThat(other.getOutcome(RequestIdentity.ofRequestId(RequestId.parse(commit.requestId())))
                        .commit())
                .isEmpty();
        try (Transaction transaction = databases.get(0).beginTransaction()) {
            assertThat(other.listTransactions().toList()).isEmpty();
            assertThatThrownBy(() -> other.getTransaction(transaction.getId())).isInstanceOf(NotFoundException.class);
        }
    }

    @Test
    void deniedKeyedCommitDoesNotFailOthersOfTheSameClient() {
        admin.createDatabase("allowed");
        try (VarveClient client = cluster.openClient(cluster.createToken("mixed", "write", "--database=allowed"))) {
            client.getClusterStatus();
            List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
            for (int index = 0; index < 50; index++) {
                for (int other = 0; other < 8; other++) {
                    client.getDatabase("denied" + other)
                            .newCommit()
                            .idempotencyKey("job")
                            .commitAsync();
                }
                commits.add(client.getDatabase("allowed")
                        .newCommit()
                        .idempotencyKey("job" + index)
                        .commitAsync());
            }

            assertThat(commits).map(commit -> commit.join().version()).doesNotHaveDuplicates();
        }
    }

    @Test
    void listingSkipsWholePagesOfOtherTenants() {
        IntStream.range(0, 3 * Limits.MAX_PAGE_ENTRIES)
                .mapToObj(index -> admin.createDatabaseAsync("a" + index))
                .toList()
                .forEach(CompletableFuture::join);
        List.of("own/1", "own/2", "own/3", "owner").forEach(admin::createDatabase);

        try (VarveClient client = cluster.openClient(cluster.createToken("lister", "read", "--database-prefix=own/"))) {
            assertThat(client.listDatabases())
                    .extracting(DatabaseInfo::name)
                    .containsExactly("own/1", "own/2", "own/3");
        }
    }

    @Test
    void administratorCannotActAsANode() {
        Credentials credentials = cluster.secrets.getAdminCredentials();
        try (Transport peer = GrpcTransport.forPeer(credentials);
                Transport client = GrpcTransport.forClient(credentials)) {
            Request.Builder internal = Request.newBuilder()
                    .setDatabase("any")
                    .setInternal(InternalContext.getDefaultInstance())
                    .setGetSnapshot(GetSnapshot.getDefaultInstance());

            assertThat(fetchStatus(peer, node).getFailure().getMessage()).contains("permission node");
            assertThat(sendRequest(client, node, internal).getFailure().getMessage())
                    .contains("only between nodes");
        }
    }

    @Test
    void revocationAppliesToOpenStreams() {
        Path token = cluster.createToken("revoked", "node", "--all-databases");
        try (Transport client = GrpcTransport.forClient(cluster.getCredentials(token));
                Transport peer = GrpcTransport.forPeer(cluster.getCredentials(token))) {
            assertThat(List.of(fetchStatus(client, node), fetchStatus(peer, node)))
                    .allMatch(Response::hasCluster);

            cluster.runTokenCommand("revoke", "revoked").assertExitCode(0);
            cluster.waitForAcceptance(token, false);

            assertThat(fetchStatus(client, node).getFailure().getCode()).isEqualTo(FailureCode.UNAUTHENTICATED);
            assertThat(fetchStatus(peer, node).getFailure().getMessage()).contains("permission node");
        }
    }

    @Test
    void callerNeedsTlsATrustedCertificateAndAToken() {
        Credentials tokenOnly = Credentials.NONE.withTokenFile(cluster.secrets.getAdminTokenFile());
        try (Transport plaintext = GrpcTransport.forClient(tokenOnly);
                Transport distrusting = GrpcTransport.forClient(tokenOnly.withTls())) {
            assertThat(fetchStatus(plaintext, node).getFailure().getMessage()).contains("may require TLS");
            assertThat(fetchStatus(distrusting, node).getFailure().getMessage()).contains("TLS failed");
        }
        List<String> options = List.of("--endpoints=" + node.getAddress(), "--cacert=" + cluster.secrets.getCaFile());
        assertThat(CommandResult.runCommand(options, "db", "create", "cli")
                        .assertExitCode(1)
                        .stderr())
                .contains("token is missing");
        CommandResult.runCommand(options, "db", "create", "cli", "--token-file", cluster.secrets.getAdminTokenFile())
                .assertExitCode(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void addressBeyondLoopbackRequiresTlsAndTokens(boolean isHttp) {
        NodeAddresses addresses = NodeAddresses.resolve(
                isHttp ? "127.0.0.1:0" : "0.0.0.0:0", isHttp ? "0.0.0.0:0" : "127.0.0.1:0", node.getAddress());
        SecurityConfig tlsOnly = new SecurityConfig(
                cluster.secrets.getCertificateFile(), cluster.secrets.getKeyFile(), null, Credentials.NONE, false);

        for (SecurityConfig config : List.of(SecurityConfig.LOOPBACK_ONLY, tlsOnly)) {
            assertThatThrownBy(() -> NodeServer.start(new MemoryObjectStore(), addresses, config, NodeOptions.DEFAULT))
                    .hasMessageContaining("or --insecure");
        }
        new SecurityConfig(null, null, null, Credentials.NONE, true)
                .checkListenAddress(isHttp ? addresses.http() : addresses.rpc());
    }

    @Test
    void nodeThatPeersWouldRefuseDoesNotStart() {
        assertThatThrownBy(() -> cluster.startNode("127.0.0.1:0", cluster.secrets.getAdminTokenFile()))
                .hasMessageContaining("permission node");
        assertThatThrownBy(() -> cluster.startNode("localhost:0", cluster.secrets.getNodeTokenFile()))
                .hasMessageContainingAll("TLS failed", "localhost");
    }

    @Test
    void tokenCommandsStoreNoSecretAndRequireAScope() throws IOException {
        String secret = cluster.runTokenCommand("create", "printed", "--permission=read", "--database=a")
                .assertExitCode(0)
                .stdout()
                .toStringUtf8()
                .strip();

        assertThat(Files.readString(cluster.secrets.getGrantsFile()))
                .contains(Token.parse(secret).computeHash())
                .doesNotContain(secret);
        assertThat(cluster.runTokenCommand("list").stdout().toStringUtf8()).contains("printed");
        cluster.runTokenCommand("create", "printed", "--permission=read", "--database=a")
                .assertExitCode(2);
        cluster.runTokenCommand("create", "wide", "--permission=read").assertExitCode(2);
        cluster.runTokenCommand("create", "wide", "--permission=read", "--database-prefix", "")
                .assertExitCode(2);
        cluster.runTokenCommand("create", "wide", "--permission=node", "--database=a")
                .assertExitCode(2);
        cluster.runTokenCommand("revoke", "misspelled").assertExitCode(2);
    }

    private static void assertDenied(ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        RejectedException.class,
                        error -> assertThat(error.getCode()).isEqualTo(FailureCode.PERMISSION_DENIED));
    }
}
