package io.varve.server.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.varve.engine.flow.MemoryPool;
import io.varve.protocol.Failures;
import io.varve.server.http.HttpAdmission.AdmittedRequest;
import io.varve.server.routing.ErrorResponses;
import io.varve.server.rpc.StallTimer;
import io.varve.server.rpc.UnreadResponses;
import io.varve.server.security.Grant;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one connection, one at a time. All state is confined to the connection's event loop. */
final class HttpConnectionHandler extends SimpleChannelInboundHandler<HttpObject> {
    static final int MAX_BODY_BYTES = 16 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnectionHandler.class);
    /** Limits each wait for the client: for headers, for a body, and for it to read a reply. */
    private static final long CLIENT_TIMEOUT_SECONDS = 60;

    private static final long LINGER_SECONDS = 5;

    private final HttpAdmission admission;
    private final ConnectionTable connections;
    private final MemoryPool memoryPool;
    private final UnreadResponses unreadResponses;

    /** Replaced after each request, because a reset would keep its largest buffer. */
    private ByteString.Output body = ByteString.newOutput();

    private HttpMemory memory;
    /** The request whose body is arriving. */
    private @Nullable AdmittedRequest admitted;

    /** Runs while a body arrives, because its whole length is reserved from the start. */
    private final StallTimer uploadTimer;

    private @Nullable Future<?> timeout;
    private boolean isKeepAlive;
    private boolean isRefused;

    HttpConnectionHandler(
            Channel channel,
            HttpAdmission admission,
            ConnectionTable connections,
            MemoryPool memoryPool,
            UnreadResponses unreadResponses) {
        this.admission = admission;
        this.connections = connections;
        this.memoryPool = memoryPool;
        this.unreadResponses = unreadResponses;
        memory = new HttpMemory(memoryPool, Grant.NONE);
        uploadTimer = new StallTimer(channel.eventLoop(), memoryPool::getRefusalCount, channel::close);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        restartTimeout(context);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        cancelTimeout();
        uploadTimer.stop();
        // A dispatched request keeps its memory until its handler completes.
        if (admitted != null) {
            admitted = null;
            memory.release();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        // The message of a TLS error can contain the received bytes, and so a token.
        LOGGER.debug(
                "Closing HTTP connection {} after {}",
                context.channel(),
                error.getClass().getName());
        context.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
        if (isRefused || !context.channel().isActive()) {
            return;
        }
        try {
            if (message.decoderResult().isFailure()) {
                throw new HttpRefusalException(400, "The request is not valid HTTP/1.1, or its headers are too long");
            }
            if (message instanceof HttpRequest request) {
                startRequest(context, request);
            }
            if (message instanceof HttpContent content) {
                reserveBody((long) body.size() + content.content().readableBytes());
                uploadTimer.recordProgress(content.content().readableBytes());
                content.content().readBytes(body, content.content().readableBytes());
            }
            if (message instanceof LastHttpContent) {
                dispatchRequest(context, Objects.requireNonNull(admitted));
            }
        } catch (HttpRefusalException e) {
            refuseRequest(context, e.getReply());
        }
    }

    private void startRequest(ChannelHandlerContext context, HttpRequest request) throws HttpRefusalException {
        restartTimeout(context);
        isKeepAlive = HttpUtil.isKeepAlive(request);

        InetSocketAddress localAddress = (InetSocketAddress) context.channel().localAddress();
        admitted = admission.admitRequest(request, localAddress.getAddress().isLoopbackAddress());
        Grant grant = admitted.grant();
        memory = new HttpMemory(memoryPool, grant);
        if (!grant.equals(Grant.NONE) && !connections.tryStartRequest(context.channel(), grant.name())) {
            throw new HttpRefusalException(HttpReply.ofResponse(Failures.newOverloadResponse(
                    "Token '" + grant.name() + "' has too many HTTP requests in progress")));
        }
        reserveBody(HttpUtil.getContentLength(request, 0L));
        uploadTimer.recordProgress(0);
        if (HttpUtil.is100ContinueExpected(request)) {
            context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void reserveBody(long size) throws HttpRefusalException {
        if (size > MAX_BODY_BYTES) {
            throw new HttpRefusalException(
                    413, "The body has at least " + size + " bytes; the limit is " + MAX_BODY_BYTES);
        }
        if (!memory.tryReserveBody(size)) {
            throw new HttpRefusalException(HttpReply.ofResponse(MemoryPool.EXHAUSTED_RESPONSE));
        }
    }

    /** Discards further input and lets the client close, because a reset could destroy the reply in transit. */
    private void refuseRequest(ChannelHandlerContext context, HttpReply reply) {
        isRefused = true;
        uploadTimer.stop();
        connections.finishRequest(context.channel());
        admitted = null;
        body = ByteString.newOutput();
        memory.release();
        context.writeAndFlush(encodeReply(reply, false));
        restartTimeout(context);
    }

    private void dispatchRequest(ChannelHandlerContext context, AdmittedRequest request) {
        cancelTimeout();
        uploadTimer.stop();
        context.channel().config().setAutoRead(false);
        HttpCall call = new HttpCall(
                request.parameters(),
                request.accept(),
                body.toByteString(),
                request.grant(),
                memory::tryResizeResponse,
                memory::releaseBody);
        admitted = null;
        body = ByteString.newOutput();
        CompletableFuture.completedFuture(call)
                .thenCompose(request.handler()::handleCall)
                .exceptionally(error -> HttpReply.ofResponse(ErrorResponses.describeError(error)))
                .thenAcceptAsync(reply -> writeReply(context, reply), context.executor());
    }

    private void writeReply(ChannelHandlerContext context, HttpReply reply) {
        restartTimeout(context);
        Future<?> stallTimer = unreadResponses.startStallTimer(context.executor(), context::close);
        context.writeAndFlush(encodeReply(reply, isKeepAlive)).addListener(write -> {
            stallTimer.cancel(false);
            connections.finishRequest(context.channel());
            memory.release();
            if (isKeepAlive && write.isSuccess()) {
                context.channel().config().setAutoRead(true);
            } else {
                cancelTimeout();
                context.close();
            }
        });
    }

    private static FullHttpResponse encodeReply(HttpReply reply, boolean isKeepAlive) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(reply.status()),
                Unpooled.wrappedBuffer(reply.body().asReadOnlyByteBuffer()));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, reply.body().size())
                .set(HttpHeaderNames.CONNECTION, isKeepAlive ? "keep-alive" : "close")
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(
                        HttpHeaderNames.CONTENT_SECURITY_POLICY,
                        "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'")
                .set("cross-origin-resource-policy", "same-origin")
                .set("x-content-type-options", "nosniff");
        if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
            // The Basic challenge makes a browser ask for the token, as the password.
            response.headers()
                    .add(HttpHeaderNames.WWW_AUTHENTICATE, List.of("Bearer realm=\"varve\"", "Basic realm=\"varve\""));
        }
        return response;
    }

    private void restartTimeout(ChannelHandlerContext context) {
        cancelTimeout();
        Runnable closeConnection = context::close;
        timeout = context.executor()
                .schedule(closeConnection, isRefused ? LINGER_SECONDS : CLIENT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private void cancelTimeout() {
        if (timeout != null) {
            timeout.cancel(false);
        }
    }
}
