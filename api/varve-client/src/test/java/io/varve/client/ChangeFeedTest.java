package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ChangeFeedTest {
    @Test
    void lastVersionIsLastOneThatNextReturned() {
        try (VarveClient client = VarveClient.connect(ChangeFeedTest::returnTwoVersions)) {
            ChangeFeed feed = client.getDatabase("acme").watch(0);
            Iterator<VersionInfo> versions = feed.iterator();
            assertThat(versions.next().version()).isEqualTo(1);
            assertThat(versions.hasNext()).isTrue();
            assertThat(feed.getLastVersion()).isEqualTo(1);
            assertThat(feed.poll()).extracting(VersionInfo::version).containsExactly(2L, 3L);
            assertThat(versions.next().version()).isEqualTo(4);
        }
    }

    private static CompletableFuture<Response> returnTwoVersions(Request request) {
        Response.Builder response = Response.newBuilder();
        if (request.hasWatch()) {
            response.getHistoryPageBuilder()
                    .addManifestsBuilder()
                    .setVersion(request.getWatch().getAfterVersion() + 1);
            response.getHistoryPageBuilder()
                    .addManifestsBuilder()
                    .setVersion(request.getWatch().getAfterVersion() + 2);
        } else {
            response.getClusterBuilder().addShardsBuilder();
        }
        return CompletableFuture.completedFuture(response.build());
    }
}
