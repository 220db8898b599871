package io.varve.protocol.grpc;

import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.FileReloader;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.PeerGrpc;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RequestBatch;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ResponseBatch;
import io.varve.protocol.v1.VarveGrpc;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Multiplexes requests over long-lived Exchange streams. Each address has a connection for each traffic class, so that
 * large blocks delay neither small commits nor probes. Futures complete on network threads, which must not block.
 */
public final class GrpcTransport implements Transport {
    private enum TrafficClass {
        /** Probes, whose delay would be mistaken for a node failure, and requests with reserved capacity. */
        CONTROL,
        /** Updates for a standby, which would read the store if they arrived out of order. */
        REPLICATION,
        SMALL,
        BULK
    }

    /** After a reload of the credentials, new requests use new connections, and the old ones close when idle. */
    private record ConnectionKey(String address, TrafficClass trafficClass, int stripe, ChannelSecurity security) {}

    /** Precedes the reason in the message of a failure that a TLS error caused. */
    public static final String TLS_FAILURE_PREFIX = "TLS failed: ";

    /** Precedes the reason in the message of a failure that a refused token caused. */
    public static final String DENIAL_PREFIX = "refused the caller: ";

    private static final int MAX_SMALL_REQUEST_BYTES = 256 << 10;
    private static final int BULK_THREAD_COUNT =
            Math.min(4, Runtime.getRuntime().availableProcessors());
    private static final int MAX_UNSTRIPED_BLOCK_READS = 8;
    private static final long IDLE_TIMEOUT_SECONDS = 300;
    private static final long BULK_IDLE_TIMEOUT_SECONDS = 15;
    private static final int STRIPE_BYTES = 1 << 20;
    /** No commit waits for a standby, and a takeover reads the last segments from the store in any case. */
    private static final int REPLICATION_INTERVAL_MILLIS = 5;

    private final MethodDescriptor<RequestBatch, ResponseBatch> method;
    private final FileReloader<ChannelSecurity> security;
    private final EventLoopGroup sharedEventLoop;
    private final EventLoopGroup bulkEventLoops;
    private final Map<ConnectionKey, Connection> connections = new ConcurrentHashMap<>();
    private final AtomicInteger pendingBlockReadCount = new AtomicInteger();
    private final AtomicLong stripedBytes = new AtomicLong();
    // Guarded by this.
    private boolean isClosed;

    private GrpcTransport(String name, MethodDescriptor<RequestBatch, ResponseBatch> method, Credentials credentials) {
        security = ChannelSecurity.loadCredentials(credentials);
        this.method = method;
        sharedEventLoop = GrpcSettings.newEventLoopGroup(name, 1);
        bulkEventLoops = GrpcSettings.newEventLoopGroup(name + "-bulk", BULK_THREAD_COUNT);
    }

    /** Returns a transport to the public service of nodes without TLS and authentication. */
    public static GrpcTransport forClient() {
        return forClient(Credentials.NONE);
    }

    /** Returns a transport to the public service. */
    public static GrpcTransport forClient(Credentials credentials) {
        return new GrpcTransport("varve-client-rpc", VarveGrpc.getExchangeMethod(), credentials);
    }

    /** Returns a transport to the service between nodes. */
    public static GrpcTransport forPeer(Credentials credentials) {
        return new GrpcTransport("varve-peer-rpc", PeerGrpc.getExchangeMethod(), credentials);
    }

    @Override
    public CompletableFuture<Response> send(String address, Request request, long timeoutNanos) {
        PendingCall call = new PendingCall(request, timeoutNanos);
        ConnectionKey key = selectConnection(address, call);
        Connection connection = connections.get(key);
        while (connection == null || !connection.tryEnqueue(call)) {
            connection = openConnection(key, connection);
            if (connection == null) {
                call.fail(FailureCode.UNREACHABLE, "Cannot send to " + address + ": the transport is closed");
                break;
            }
        }
        return call;
    }

    @Override
    public void cancelIfUnsent(CompletableFuture<Response> call) {
        if (call instanceof PendingCall pendingCall) {
            pendingCall.isObsolete = true;
        }
    }

    /** Fails pending requests and releases the connections and threads, without waiting for that. */
    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            security.close();
            connections.values().forEach(Connection::close);
            // The quiet period lets gRPC finish closing its channels on these threads.
            List.of(sharedEventLoop, bulkEventLoops)
                    .forEach(group -> group.shutdownGracefully(200, 5000, TimeUnit.MILLISECONDS));
        }
    }

    /** A node has up to 10,000 clients and a file descriptor limit, so a client with low load needs no connection for probes. */
    private ConnectionKey selectConnection(String address, PendingCall call) {
        ConnectionKey key =
                new ConnectionKey(address, classifyRequest(call.request), selectStripe(call), security.getValue());
        if (!call.request.hasGetClusterStatus()) {
            return key;
        }
        ConnectionKey sharedKey = new ConnectionKey(address, TrafficClass.SMALL, 0, key.security());
        Connection shared = connections.get(sharedKey);
        return shared == null || shared.hasLowLoad() ? sharedKey : key;
    }

    private synchronized @Nullable Connection openConnection(ConnectionKey key, @Nullable Connection closedConnection) {
        if (isClosed) {
            return null;
        }
        connections.remove(key, closedConnection);
        // One busy thread sleeps and wakes less often than several. Only bulk transfers need more than one core.
        EventLoop eventLoop = key.trafficClass() == TrafficClass.BULK ? bulkEventLoops.next() : sharedEventLoop.next();
        int minFlushIntervalMillis = key.trafficClass() == TrafficClass.REPLICATION ? REPLICATION_INTERVAL_MILLIS : 0;
        return connections.computeIfAbsent(
                key,
                ignored -> new Connection(
                        key.address(),
                        key.security(),
                        method,
                        eventLoop,
                        minFlushIntervalMillis,
                        key.trafficClass() == TrafficClass.BULK ? BULK_IDLE_TIMEOUT_SECONDS : IDLE_TIMEOUT_SECONDS,
                        idle -> connections.remove(key, idle)));
    }

    /** One connection carries about 1 GB/s, so a scan uses one for each thread (journal/block-scans.md). */
    private int selectStripe(PendingCall call) {
        if (!returnsBlock(call.request)) {
            return 0;
        }
        call.thenRun(pendingBlockReadCount::decrementAndGet);
        if (pendingBlockReadCount.incrementAndGet() <= MAX_UNSTRIPED_BLOCK_READS) {
            return 0;
        }
        int blockBytes = call.request.getReadBlock().getMaxStoredSize();
        return Math.floorMod(
                stripedBytes.addAndGet(blockBytes > 0 ? blockBytes : STRIPE_BYTES) / STRIPE_BYTES, BULK_THREAD_COUNT);
    }

    /** A forwarded read_block returns a location, or else a recent block that was small enough for the log. */
    private static boolean returnsBlock(Request request) {
        return request.hasReadBlock() && !request.hasInternal();
    }

    private static TrafficClass classifyRequest(Request request) {
        if (Requests.getKind(request) == Requests.Kind.NODE) {
            return request.getPeer().hasStandbyUpdate() ? TrafficClass.REPLICATION : TrafficClass.CONTROL;
        }
        if (Requests.hasReservedCapacity(request)) {
            return TrafficClass.CONTROL;
        }
        return returnsBlock(request) || request.getSerializedSize() > MAX_SMALL_REQUEST_BYTES
                ? TrafficClass.BULK
                : TrafficClass.SMALL;
    }
}
