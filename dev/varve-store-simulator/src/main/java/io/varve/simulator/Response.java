package io.varve.simulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Instant;
import java.util.Date;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the caller receives: an HTTP response, part of one, or a closed connection. It owns its content buffer. */
final class Response {
    /** The status under which a connection closed without a response is counted. */
    private static final int DISCONNECT_STATUS = 0;

    private FullHttpResponse message;
    private boolean isTruncated;
    private @Nullable Workload workload;

    Response(int status) {
        this(status, Unpooled.EMPTY_BUFFER);
    }

    Response(int status, ByteBuf content) {
        message = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), content);
        message.headers().setInt("Content-Length", content.readableBytes());
        message.headers().set("Date", Date.from(Instant.now()));
    }

    static Response createDisconnect() {
        return new Response(DISCONNECT_STATUS);
    }

    int getStatus() {
        return message.status().code();
    }

    Response setHeader(String name, Object value) {
        message.headers().set(name, value);
        return this;
    }

    /** Records the size of a get or a list, which is known only after it has executed. */
    Response setWorkload(Workload workload) {
        this.workload = workload;
        return this;
    }

    @Nullable
    Workload getWorkload() {
        return workload;
    }

    Response replaceWith(Response replacement) {
        message.release();
        replacement.workload = workload;
        return replacement;
    }

    Response corruptContent(RandomGenerator random) {
        if (hasObjectBytes()) {
            // The content may be a view of the stored object, which must stay intact.
            byte[] bytes = ByteBufUtil.getBytes(message.content());
            bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
            message.release();
            message = message.replace(Unpooled.wrappedBuffer(bytes));
        }
        return this;
    }

    Response truncateContent(RandomGenerator random) {
        if (hasObjectBytes()) {
            message.content().writerIndex(random.nextInt(message.content().readableBytes()));
            isTruncated = true;
        }
        return this;
    }

    ChannelFuture writeTo(Channel channel, boolean keepAlive) {
        if (getStatus() == DISCONNECT_STATUS) {
            return channel.close();
        }
        HttpUtil.setKeepAlive(message, keepAlive);
        return channel.writeAndFlush(message)
                .addListener(
                        keepAlive && !isTruncated
                                ? ChannelFutureListener.CLOSE_ON_FAILURE
                                : ChannelFutureListener.CLOSE);
    }

    private boolean hasObjectBytes() {
        return getStatus() < 300 && message.content().isReadable();
    }
}
