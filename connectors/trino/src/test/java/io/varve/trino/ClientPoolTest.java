package io.varve.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.VarveClient;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.Token;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SnapshotDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ClientPoolTest {
    private static final Response SNAPSHOT = Response.newBuilder()
            .setSnapshot(SnapshotDescriptor.newBuilder().setVersion(7))
            .build();

    @AutoClose
    private final ClientPool pool =
            new ClientPool(_ -> VarveClient.connect(_ -> CompletableFuture.completedFuture(SNAPSHOT)));

    @Test
    void equalTokensShareAClient() {
        Token token = Token.generate();
        VarveClient client = acquireClient(token).getClient();

        assertThat(acquireClient(Token.parse(token.getSecret())).getClient()).isSameAs(client);
        assertThat(acquireClient(Token.generate()).getClient()).isNotSameAs(client);
        assertThat(pool.acquireClient(Credentials.NONE).getClient()).isNotSameAs(client);
    }

    @Test
    void onlyTheOldestIdleClientsAreClosed() {
        Token leasedToken = Token.generate();
        ClientPool.Lease leased = acquireClient(leasedToken);
        ClientPool.Lease closedTwice = acquireClient(leasedToken);
        closedTwice.close();
        closedTwice.close();
        List<VarveClient> idle = new ArrayList<>();
        for (int index = 0; index <= ClientPool.MAX_IDLE_CLIENT_COUNT; index++) {
            try (ClientPool.Lease lease = acquireClient(Token.generate())) {
                idle.add(lease.getClient());
            }
        }

        assertThatThrownBy(idle.get(0).getDatabase("acme")::getSnapshot).hasMessageContaining("closed");
        assertThat(idle.get(1).getDatabase("acme").getSnapshot().getVersion()).isEqualTo(7);
        assertThat(leased.getClient().getDatabase("acme").getSnapshot().getVersion())
                .isEqualTo(7);
    }

    private ClientPool.Lease acquireClient(Token token) {
        return pool.acquireClient(Credentials.NONE.withToken(token));
    }
}
