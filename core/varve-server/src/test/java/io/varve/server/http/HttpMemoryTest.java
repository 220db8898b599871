package io.varve.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.MemoryPool;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.Response;
import io.varve.server.rpc.UnreadResponses;
import io.varve.server.security.Authenticator;
import io.varve.server.security.Authorizer;
import io.varve.server.security.Grant;
import io.varve.testkit.VirtualEnvironment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;

class HttpMemoryTest {
    private static final int POOL_BYTES = 16 << 20;
    private static final int BLOCK_BYTES = 256 << 10;

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final FlowControl flowControl = new FlowControl(environment, POOL_BYTES);
    private final MemoryPool pool = flowControl.memoryPool();
    private final HttpRoutes routes = new HttpRoutes();

    @Test
    void blocksThatWaitToBePrintedAreReservedOrShed() {
        CompletableFuture<Response> block = new CompletableFuture<>();
        new JsonApi(new Authorizer(request -> block), flowControl, request -> UnreadResponses.SHED_RESPONSE)
                .addRoutes(routes);
        HttpCall call = new HttpCall(
                Map.of(), "", ByteString.copyFromUtf8("{\"database\": \"a\"}"), Grant.UNRESTRICTED, byteCount -> true);
        List<CompletableFuture<HttpReply>> replies = Stream.generate(
                        () -> routes.findRoute("/v1/read_block").handler().handleCall(call))
                .limit(200)
                .toList();
        environment.runFor(Duration.ofSeconds(1));

        block.complete(Response.newBuilder()
                .setBlockContent(BlockContent.newBuilder().setData(ByteString.copyFrom(new byte[BLOCK_BYTES])))
                .build());
        assertThat(BLOCK_BYTES
                        * replies.stream().filter(reply -> !reply.isDone()).count())
                .isBetween(1L, POOL_BYTES / 2L);
        assertThat(replies)
                .extracting(reply -> environment.await(reply).status())
                .containsOnly(200, 429);
        assertThat(pool.getUsedBytes(MemoryPool.Stage.REQUESTS)).isZero();
    }

    @Test
    void idleConnectionKeepsNoBufferOfItsLastBody() {
        routes.addPost("/body", call -> CompletableFuture.completedFuture(HttpReply.ofText(200, "")));
        ConnectionTable connections = new ConnectionTable();
        HttpConnectionHandler handler = new HttpConnectionHandler(
                new HttpAdmission(routes, Authenticator.DISABLED, "localhost"),
                connections,
                pool,
                new UnreadResponses(pool));
        EmbeddedChannel channel = new EmbeddedChannel(handler) {
            @Override
            protected SocketAddress localAddress0() {
                return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
            }
        };
        connections.addConnection(channel);
        HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/body");
        request.headers().set("host", "localhost").set("content-type", HttpReply.JSON);

        channel.writeInbound(
                request,
                new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[BLOCK_BYTES])),
                new DefaultLastHttpContent(Unpooled.wrappedBuffer(new byte[1])));
        assertThat(channel.<FullHttpResponse>readOutbound().status().code()).isEqualTo(200);
        assertThat(handler)
                .extracting("body.buffer", InstanceOfAssertFactories.BYTE_ARRAY)
                .hasSizeLessThan(1 << 10);
        channel.finishAndReleaseAll();
    }
}
