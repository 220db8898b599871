package io.varve.simulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Receives one connection's requests, one at a time, and routes them. All state belongs to the channel's event loop. */
final class ConnectionHandler extends SimpleChannelInboundHandler<HttpObject> {
    /** Fits a Delete document of 1,000 fully escaped keys. Documents use the heap, so deletes work at the memory limit. */
    private static final int MAX_DOCUMENT_BYTES = 8 << 20;

    private final Channel channel;
    private final ScheduledExecutorService timer;
    private final SlabAllocator allocator;
    private final RequestScheduler scheduler;
    private final ControlEndpoint controlEndpoint;

    /** Whether the simulator has too many connections to keep this one. */
    private final boolean isRefused;

    private boolean isResponsePending;
    private boolean keepAlive = true;
    private long startNanos;
    private long objectRequestCount;
    private @Nullable RequestHead head;
    private @Nullable Upload upload;
    private ByteArrayOutputStream document = new ByteArrayOutputStream(0);
    /** Sent once the rest of the body has been discarded, because many clients read nothing while they write. */
    private @Nullable S3Error error;

    ConnectionHandler(
            Channel channel,
            ScheduledExecutorService timer,
            SlabAllocator allocator,
            RequestScheduler scheduler,
            ControlEndpoint controlEndpoint,
            boolean isRefused) {
        this.isRefused = isRefused;
        this.channel = channel;
        this.timer = timer;
        this.allocator = allocator;
        this.scheduler = scheduler;
        this.controlEndpoint = controlEndpoint;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (!channel.isActive()) {
            return;
        }
        if (message instanceof HttpRequest && isResponsePending) {
            // HTTP pipelining is unsupported: independent latencies would reorder the responses.
            channel.close();
            return;
        }
        if (message.decoderResult().isFailure()) {
            abortConnection(new S3Error(
                    400,
                    "InvalidRequest",
                    "Malformed HTTP request: " + message.decoderResult().cause().getMessage()));
            return;
        }
        try {
            receiveMessage(message);
        } catch (S3Exception e) {
            discardRequest();
            error = e.getError();
            scheduler.recordRefusal(error.status());
        }
        if (message instanceof LastHttpContent && error != null) {
            sendResponse(error.toResponse(), () -> {});
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        discardRequest();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent
                && objectRequestCount > 0
                && !isResponsePending
                && scheduler.getImperfections().closesIdleConnections()) {
            channel.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LoggerFactory.getLogger(ConnectionHandler.class)
                    .error("Closing the connection from {}", channel.remoteAddress(), cause);
        }
        channel.close();
    }

    private void receiveMessage(HttpObject message) {
        if (message instanceof HttpRequest request) {
            startRequest(request);
        }
        RequestHead currentHead = head;
        if (currentHead != null && message instanceof HttpContent content) {
            appendContent(content.content());
            if (message instanceof LastHttpContent) {
                finishRequest(currentHead);
                discardRequest();
            }
        }
    }

    private void startRequest(HttpRequest request) {
        startNanos = System.nanoTime();
        isResponsePending = true;
        keepAlive = HttpUtil.isKeepAlive(request);
        error = null;
        try {
            BrowserGuard.checkRequest(
                    request, (InetSocketAddress) channel.parent().localAddress());
            Upload.checkBodySize(HttpUtil.getContentLength(request, 0L), Upload.MAX_OBJECT_BYTES);
        } catch (S3Exception e) {
            abortConnection(e.getError());
            return;
        }
        if (HttpUtil.is100ContinueExpected(request)) {
            new Response(100).writeTo(channel, true);
        }
        head = new RequestHead(request);
        if (isRefused && !isControlRequest(head)) {
            keepAlive = false;
            throw new S3Exception(503, "SlowDown", "The simulator has too many open connections");
        }
        if (head.getMethod().equals("PUT") && !head.getKey().isEmpty() && !isControlRequest(head)) {
            upload = new Upload(head, allocator);
        }
    }

    private void appendContent(ByteBuf content) {
        if (upload != null) {
            upload.appendContent(content);
        } else {
            Upload.checkBodySize((long) document.size() + content.readableBytes(), MAX_DOCUMENT_BYTES);
            document.writeBytes(ByteBufUtil.getBytes(content));
        }
    }

    private void finishRequest(RequestHead head) {
        if (isControlRequest(head)) {
            sendResponse(controlEndpoint.handleRequest(head, document.toByteArray()), () -> {});
            return;
        }
        Response bucketResponse = BucketRequests.findResponse(head);
        if (bucketResponse != null) {
            sendResponse(bucketResponse, () -> {});
        } else {
            if (head.isDirectoryBucket()) {
                DirectoryBuckets.checkRequest(head);
            }
            S3Request request = upload != null ? upload.finishRequest() : parseRequest(head);
            upload = null;
            keepAlive &= ++objectRequestCount < scheduler.getImperfections().maxConnectionRequests();
            scheduler.scheduleRequest(request, head.getCaller(), startNanos, timer, this::sendResponse);
        }
    }

    private S3Request parseRequest(RequestHead head) {
        String method = head.getMethod();
        HttpHeaders headers = head.getHeaders();
        if (head.getKey().isEmpty()) {
            if (method.equals("GET") && head.getParameter("list-type").equals("2")) {
                return new ListRequest(head);
            }
            if (method.equals("POST") && head.hasParameter("delete")) {
                return BulkDeleteRequest.parseDocument(head.getBucketPath(), document.toByteArray());
            }
        } else if (method.equals("GET") || method.equals("HEAD")) {
            return new ReadRequest(
                    Operation.valueOf(method),
                    head.getBucketPath(),
                    head.getKey(),
                    headers.get("Range", ""),
                    headers.get("If-Match"),
                    headers.get("If-None-Match"),
                    headers.contains("x-amz-checksum-mode", "ENABLED", false));
        } else if (method.equals("DELETE") && !headers.contains("If-Match")) {
            return new DeleteRequest(head.getBucketPath(), head.getKey());
        }
        throw head.createUnsupportedException();
    }

    private void sendResponse(Response response, Runnable onWritten) {
        if (channel.eventLoop().inEventLoop()) {
            isResponsePending = false;
            response.writeTo(channel, keepAlive).addListener(unused -> onWritten.run());
        } else {
            channel.eventLoop().execute(() -> sendResponse(response, onWritten));
        }
    }

    private void abortConnection(S3Error cause) {
        discardRequest();
        cause.toResponse().writeTo(channel, false);
    }

    private void discardRequest() {
        if (upload != null) {
            upload.releaseBody();
        }
        upload = null;
        head = null;
        document = new ByteArrayOutputStream(0);
    }

    private static boolean isControlRequest(RequestHead head) {
        return head.getBucket().equals(ControlEndpoint.PATH_SEGMENT);
    }
}
