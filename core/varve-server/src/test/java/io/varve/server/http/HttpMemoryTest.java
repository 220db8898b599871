package io.varve.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import io.varve.engine.flow.RequestMemory;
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
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
                Map.of(),
                "",
                ByteString.copyFromUtf8("{\"database\": \"a\"}"),
                Grant.UNRESTRICTED,
                byteCount -> true,
                () -> {});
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
        EmbeddedChannel channel = openChannel(pool);

        channel.writeInbound(
                newRequest("/body"),
                new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[BLOCK_BYTES])),
                new DefaultLastHttpContent(Unpooled.wrappedBuffer(new byte[1])));
        assertThat(channel.<FullHttpResponse>readOutbound().status().code()).isEqualTo(200);
        assertThat(channel.pipeline().get(HttpConnectionHandler.class))
                .extracting("body.buffer", InstanceOfAssertFactories.BYTE_ARRAY)
                .hasSizeLessThan(1 << 10);
        channel.finishAndReleaseAll();
    }

    @ParameterizedTest
    @ValueSource(ints = {1_200_000, 4 << 20})
    void idleNodeWithSmallHeapAcceptsCommitOfOneBlock(int blockBytes) {
        assertThat(postCommit(formatAddedBlock(blockBytes))).startsWith("200 ");
    }

    @Test
    void bodyThatCanNeverBeParsedIsRefusedAndNotShed() {
        assertThat(postCommit(formatAddedBlock(4 << 20) + "," + formatAddedBlock(4 << 20)))
                .startsWith("413 ")
                .contains("NOT_ADMITTED", "TOO_LARGE", "64 MiB");
    }

    @Test
    void shortTokensCountMoreThanTheirText() {
        assertThat(postCommit("{\"table\": \"t\", \"removed_block_ids\": [" + "1,".repeat(400_000) + "1]}"))
                .startsWith("413 ");
    }

    @Test
    void bodyIsReleasedOnceItIsParsed() {
        new JsonApi(
                        new Authorizer(request -> new CompletableFuture<>()),
                        flowControl,
                        request -> UnreadResponses.SHED_RESPONSE)
                .addRoutes(routes);
        EmbeddedChannel channel = openChannel(pool);
        String body = "{\"database\": \"a\", \"changes\": [" + formatAddedBlock(BLOCK_BYTES) + "]}";

        channel.writeInbound(newRequest("/v1/commit"), new DefaultLastHttpContent(Unpooled.copiedBuffer(body, UTF_8)));
        assertThat(pool.getUsedBytes(MemoryPool.Stage.REQUESTS)).isGreaterThan(BLOCK_BYTES);
        environment.runFor(Duration.ofSeconds(1));

        assertThat(pool.getUsedBytes(MemoryPool.Stage.REQUESTS)).isZero();
        channel.finishAndReleaseAll();
    }

    /** The body arrives at {@code bytesPerCheck} each half second, while another request does or does not lack memory. */
    @ParameterizedTest
    @CsvSource({"0, true, false", "1000, true, false", "0, false, true", "32768, true, true"})
    void stalledUploadYieldsItsMemoryDuringAShortage(
            int bytesPerCheck, boolean hasShortage, boolean expectsOpenChannel) {
        routes.addPost("/body", call -> CompletableFuture.completedFuture(HttpReply.ofText(200, "")));
        EmbeddedChannel channel = openChannel(pool);
        channel.freezeTime();
        HttpRequest request = newRequest("/body");
        request.headers().set("content-length", 4 << 20);
        channel.writeInbound(request);

        for (int count = 0; count < 10 && channel.isOpen(); count++) {
            channel.writeInbound(new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[bytesPerCheck])));
            if (hasShortage) {
                assertThat(pool.newReservation(MemoryPool.Stage.REQUESTS, "other")
                                .tryResize(6 << 20))
                        .isFalse();
            }
            channel.advanceTimeBy(500, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }

        assertThat(channel.isOpen()).isEqualTo(expectsOpenChannel);
        assertThat(pool.getUsedBytes(MemoryPool.Stage.REQUESTS) > 0).isEqualTo(expectsOpenChannel);
        channel.finishAndReleaseAll();
    }

    private static String formatAddedBlock(int byteCount) {
        return "{\"table\": \"t\", \"added_blocks\": [{\"uncompressed_data\": \"%s\"}]}"
                .formatted(Base64.getEncoder().encodeToString(new byte[byteCount]));
    }

    /** Returns the status and the body of the reply of an idle node with a heap of 256 MiB. */
    private String postCommit(String changes) {
        FlowControl nodeFlowControl = new FlowControl(environment, 128 << 20);
        MemoryPool nodePool = nodeFlowControl.memoryPool();
        Authorizer authorizer = new Authorizer(request -> CompletableFuture.completedFuture(
                nodePool.newReservation(MemoryPool.Stage.REQUESTS, "a").tryResize(RequestMemory.estimateBytes(request))
                        ? Response.getDefaultInstance()
                        : MemoryPool.EXHAUSTED_RESPONSE));
        new JsonApi(authorizer, nodeFlowControl, request -> UnreadResponses.SHED_RESPONSE).addRoutes(routes);
        EmbeddedChannel channel = openChannel(nodePool);

        channel.writeInbound(
                newRequest("/v1/commit"),
                new DefaultLastHttpContent(
                        Unpooled.copiedBuffer("{\"database\": \"a\", \"changes\": [" + changes + "]}", UTF_8)));
        environment.runFor(Duration.ofSeconds(1));
        channel.runPendingTasks();
        FullHttpResponse reply = channel.readOutbound();
        channel.finishAndReleaseAll();
        return reply.status().code() + " " + reply.content().toString(UTF_8);
    }

    private EmbeddedChannel openChannel(MemoryPool nodePool) {
        ConnectionTable connections = new ConnectionTable();
        EmbeddedChannel channel = new EmbeddedChannel() {
            @Override
            protected SocketAddress localAddress0() {
                return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
            }
        };
        channel.pipeline()
                .addLast(new HttpConnectionHandler(
                        channel,
                        new HttpAdmission(routes, Authenticator.DISABLED, "localhost"),
                        connections,
                        nodePool,
                        new UnreadResponses(nodePool)));
        connections.addConnection(channel);
        return channel;
    }

    private static HttpRequest newRequest(String path) {
        HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, path);
        request.headers().set("host", "localhost").set("content-type", HttpReply.JSON);
        return request;
    }
}
