package io.varve.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.varve.storage.ObjectBody;
import io.varve.storage.RequestContext;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

class HttpTransportTest {
    @Test
    void aBurstToOneOfManyServersReusesItsConnections() throws IOException {
        HttpResources resources = HttpResources.create(100, /* isAmazon= */ false);
        try (ScriptedServer server = new ScriptedServer(HttpServer.create());
                HttpTransport transport = new HttpTransport(
                        URI.create("http://127.0.0.1:" + server.getPort()), resources, Duration.ofSeconds(60))) {
            List<CompletableFuture<S3Reply>> replies = IntStream.range(0, 300)
                    .mapToObj(index -> transport.sendRequest(
                            RequestKind.OTHER,
                            null,
                            new RequestContext(),
                            () -> new SignedRequest(
                                    new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.HEAD, "/"),
                                    ObjectBody.of(ByteBuffer.allocate(0)))))
                    .toList();

            assertThat(replies)
                    .allSatisfy(reply -> assertThat(reply.join().status()).isEqualTo(404));
            // Each of up to four event loops has its own idle connections.
            assertThat(server.requests.stream()
                            .map(ScriptedServer.Request::clientPort)
                            .distinct()
                            .count())
                    .isLessThanOrEqualTo(4 * 16);
        }
    }

    @Test
    void failureNamesTheReasonForARefusedCertificate() {
        HttpResources resources = HttpResources.create(1, /* isAmazon= */ true);
        URI url = URI.create("https://127.0.0.1");
        HttpExchange exchange = new HttpExchange(
                url, () -> null, resources.eventLoops().next(), null, new RequestContext(), Duration.ofSeconds(60));

        exchange.failRequest(
                "the connection failed",
                new SSLHandshakeException("General OpenSslEngine problem")
                        .initCause(new CertificateException("unable to find valid certification path")));

        assertThatThrownBy(exchange.getReply()::join).hasMessageContaining("unable to find valid certification path");
        resources.eventLoops().shutdownGracefully();
    }
}
