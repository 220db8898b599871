package io.varve.storage.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.varve.storage.ObjectBody;
import io.varve.storage.internal.BodySlicer;
import java.io.IOException;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection, with at most one request in flight. Any failure closes it, so no reply can reach a later request. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final int MAX_BODY_BYTES = 1 << 30;
    // Amazon S3 closes a connection after about 6 idle seconds, and a request that races with the close fails.
    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(4);
    // MinIO closes a connection just after status 412, without a "Connection: close" header.
    private static final long REUSE_DELAY_AFTER_412_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Channel channel;
    private final Deque<HttpConnection> idleConnections;
    private @Nullable HttpExchange exchange;
    private boolean isRequestWritten;
    private @Nullable S3Reply reply;
    private boolean isHeadRequest;
    private boolean keepAlive;
    private long idleSinceNanos;
    private long reuseDelayNanos;

    HttpConnection(Channel channel, Deque<HttpConnection> idleConnections) {
        this.channel = channel;
        this.idleConnections = idleConnections;
    }

    void sendRequest(HttpExchange nextExchange) {
        if (nextExchange.getReply().isDone()) {
            closeChannel();
            return;
        }
        exchange = nextExchange;
        nextExchange.getReply().whenComplete((result, failure) -> {
            if (failure != null) {
                resetChannel();
            }
        });
        isRequestWritten = false;
        try {
            SignedRequest request = nextExchange.createRequest();
            isHeadRequest = request.head().method().equals(HttpMethod.HEAD);
            channel.write(request.head(), channel.voidPromise());
            writeNextSlice(nextExchange, request.body(), new BodySlicer(request.body()));
        } catch (RuntimeException e) {
            failConnection("cannot build the request", e);
        }
    }

    /** The next slice follows once the socket has accepted this one, so neither a copy nor TLS holds a whole body in direct memory. */
    private void writeNextSlice(HttpExchange current, ObjectBody body, BodySlicer slicer) {
        ByteBuf slice;
        try {
            slice = RequestContent.wrapNextSlice(body, slicer);
        } catch (RuntimeException | Error e) {
            failConnection("cannot send the body", e);
            return;
        }
        current.recordProgress(slice.readableBytes());
        channel.writeAndFlush(slicer.hasRemaining() ? new DefaultHttpContent(slice) : new DefaultLastHttpContent(slice))
                .addListener(write -> {
                    if (!write.isSuccess()) {
                        failConnection("the connection failed", write.cause());
                    } else if (!slicer.hasRemaining()) {
                        isRequestWritten = true;
                        current.recordProgress(0);
                    } else if (!current.getReply().isDone()) {
                        writeNextSlice(current, body, slicer);
                    }
                });
    }

    boolean isReusable(long nowNanos) {
        return nowNanos - idleSinceNanos >= reuseDelayNanos && channel.isActive();
    }

    void returnToPool() {
        idleConnections.addLast(this);
    }

    boolean isExpired() {
        return System.nanoTime() - idleSinceNanos > MAX_IDLE_NANOS;
    }

    void closeChannel() {
        if (channel.isOpen()) {
            channel.close();
        }
    }

    /** After an orderly close, the kernel would keep sending the bytes of the aborted request, and TLS would wait for them. */
    private void resetChannel() {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            channel.pipeline().firstContext().close();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
        HttpExchange current = exchange;
        if (current == null || message.decoderResult().isFailure()) {
            failConnection("invalid response", message.decoderResult().cause());
            return;
        }
        // A response with a status of 1xx precedes the final one.
        if (message instanceof HttpResponse response
                && response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            keepAlive = HttpUtil.isKeepAlive(response);
            reply = new S3Reply(response.status().code(), response.headers(), allocateBody(response));
        }
        if (message instanceof HttpContent content && reply != null) {
            current.recordProgress(content.content().readableBytes());
            reply.body().writeBytes(content.content());
            if (content instanceof LastHttpContent) {
                completeExchange(current, reply);
            }
        }
    }

    private ByteBuf allocateBody(HttpResponse response) throws IOException {
        long length = isHeadRequest ? 0 : HttpUtil.getContentLength(response, -1L);
        if (length > MAX_BODY_BYTES) {
            throw new IOException("Content-Length " + length + " exceeds the limit of " + MAX_BODY_BYTES);
        }
        if (length < 0 && !HttpUtil.isTransferEncodingChunked(response)) {
            throw new IOException("status " + response.status().code()
                    + " has no Content-Length, so a truncated body would look complete");
        }
        return Unpooled.buffer((int) Math.max(length, 0), MAX_BODY_BYTES);
    }

    private void completeExchange(HttpExchange completed, S3Reply completedReply) {
        exchange = null;
        reply = null;
        ConnectionLease lease = completed.getLease();
        // A failed condition proves nothing without a read (R1), which has a lease of its own.
        if (lease != null && completedReply.status() != 412) {
            lease.recordReply();
        }
        // A server may refuse a write before it has read the body.
        if (!isRequestWritten) {
            resetChannel();
        } else if (keepAlive && channel.isActive()) {
            idleSinceNanos = System.nanoTime();
            reuseDelayNanos = completedReply.status() == 412 ? REUSE_DELAY_AFTER_412_NANOS : 0;
            if (lease == null || reuseDelayNanos > 0 || !lease.tryHold(this)) {
                returnToPool();
            }
        } else {
            closeChannel();
        }
        completed.getReply().complete(completedReply);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failConnection("the connection closed before the response was complete", null);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failConnection("the connection failed", cause);
    }

    private void failConnection(String message, @Nullable Throwable cause) {
        HttpExchange failed = exchange;
        exchange = null;
        reply = null;
        idleConnections.remove(this);
        resetChannel();
        if (failed != null) {
            failed.failRequest(message, cause);
        }
    }
}
