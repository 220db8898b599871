package io.varve.localcluster;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Cuts, slows and limits links between local processes without privileges. Each process reaches the nodes through its own HTTP CONNECT
 * proxy, which thus knows both ends of every connection. A cut holds bytes back, as TCP does while packets are lost.
 */
public final class ProxyNetwork implements AutoCloseable {
    private static final Pattern CONNECT_REQUEST = Pattern.compile("CONNECT 127\\.0\\.0\\.1:(\\d{1,5}) ");
    private static final int MAX_REQUEST_BYTES = 4096;
    private static final int BUFFER_BYTES = 64 * 1024;

    private final ExecutorService threads = Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setNameFormat("proxy-%d").setDaemon(true).build());
    private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
    private final Set<Tunnel> tunnels = ConcurrentHashMap.newKeySet();
    private final Map<Integer, String> nodeNamesByPort = new ConcurrentHashMap<>();
    private final Map<String, TrafficShaper> egressShapers = new ConcurrentHashMap<>();
    private final Map<String, TrafficShaper> ingressShapers = new ConcurrentHashMap<>();
    private final Set<Link> cutLinks = new HashSet<>();

    /** One direction between two processes. */
    public record Link(String sender, String receiver) {
        public Link reverse() {
            return new Link(receiver, sender);
        }
    }

    private record Tunnel(String caller, Socket callerSocket, Socket nodeSocket) {}

    /** Starts the proxy of {@code process}, and returns the JVM options that make gRPC use it. */
    public List<String> startProxy(String process) {
        try {
            ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
            listeners.add(listener);
            threads.execute(() -> acceptConnections(process, listener));
            return List.of(
                    "-Dhttps.proxyHost=" + listener.getInetAddress().getHostAddress(),
                    "-Dhttps.proxyPort=" + listener.getLocalPort(),
                    "-Dhttp.nonProxyHosts=");
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot start the proxy of " + process, e);
        }
    }

    void addNode(String name, int port) {
        nodeNamesByPort.put(port, name);
    }

    /** Registers {@code nodes}, which must have connected to each other through their proxies. */
    public void addNodes(List<ServerProcess> nodes) {
        for (ServerProcess node : nodes) {
            checkState(
                    tunnels.stream().anyMatch(tunnel -> tunnel.caller().equals(node.getName())),
                    "%s bypasses its proxy, so cuts would have no effect",
                    node.getName());
            addNode(node.getName(), HostAndPort.fromString(node.getAddress()).getPort());
        }
    }

    /** Returns the shaper of all that {@code process} sends. */
    public TrafficShaper getEgress(String process) {
        return egressShapers.computeIfAbsent(process, unused -> new TrafficShaper());
    }

    /** Returns the shaper of all that {@code process} receives. */
    public TrafficShaper getIngress(String process) {
        return ingressShapers.computeIfAbsent(process, unused -> new TrafficShaper());
    }

    public synchronized void cutLinks(Collection<Link> links) {
        cutLinks.addAll(links);
    }

    /** Ends all cuts. The held bytes arrive late, or are lost with their connections if {@code resetConnections}. */
    public synchronized void healLinks(boolean resetConnections) {
        for (Tunnel tunnel : tunnels) {
            if (resetConnections && (isCut(tunnel, true) || isCut(tunnel, false))) {
                closeTunnel(tunnel);
            }
        }
        cutLinks.clear();
        notifyAll();
    }

    @Override
    public void close() {
        listeners.forEach(ProxyNetwork::closeSocket);
        tunnels.forEach(this::closeTunnel);
        healLinks(false);
    }

    private void acceptConnections(String process, ServerSocket listener) {
        try {
            while (true) {
                Socket socket = listener.accept();
                threads.execute(() -> openTunnel(process, socket));
            }
        } catch (IOException e) {
            closeSocket(listener);
        }
    }

    private void openTunnel(String process, Socket callerSocket) {
        try {
            int port = readTargetPort(callerSocket.getInputStream());
            Tunnel tunnel = new Tunnel(process, callerSocket, new Socket(InetAddress.getLoopbackAddress(), port));
            tunnels.add(tunnel);
            callerSocket.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
            threads.execute(() -> copyBytes(tunnel, false));
            copyBytes(tunnel, true);
        } catch (IOException e) {
            closeSocket(callerSocket);
        }
    }

    private static int readTargetPort(InputStream input) throws IOException {
        StringBuilder request = new StringBuilder();
        while (request.indexOf("\r\n\r\n") < 0) {
            int next = input.read();
            if (next < 0 || request.length() >= MAX_REQUEST_BYTES) {
                throw new IOException("Incomplete CONNECT request");
            }
            request.append((char) next);
        }
        Matcher matcher = CONNECT_REQUEST.matcher(request);
        if (!matcher.lookingAt()) {
            throw new IOException("Not a CONNECT request for a loopback port");
        }
        return Integer.parseInt(matcher.group(1));
    }

    private void copyBytes(Tunnel tunnel, boolean isToNode) {
        Socket source = isToNode ? tunnel.callerSocket() : tunnel.nodeSocket();
        Socket target = isToNode ? tunnel.nodeSocket() : tunnel.callerSocket();
        byte[] buffer = new byte[BUFFER_BYTES];
        CompletableFuture<Void> delayedWrite = CompletableFuture.completedFuture(null);
        try {
            target.setTcpNoDelay(true);
            for (int count = 0; count >= 0; count = source.getInputStream().read(buffer)) {
                waitWhileCut(tunnel, isToNode);
                Link link = getLink(tunnel, isToNode);
                long delayNanos = getEgress(link.sender()).admitBytes(count)
                        + getIngress(link.receiver()).admitBytes(count);
                if (delayNanos == 0 && delayedWrite.isDone()) {
                    target.getOutputStream().write(buffer, 0, count);
                } else {
                    byte[] bytes = Arrays.copyOf(buffer, count);
                    long dueNanos = System.nanoTime() + delayNanos;
                    delayedWrite = delayedWrite.thenRunAsync(() -> writeWhenDue(target, bytes, dueNanos), threads);
                }
            }
        } catch (IOException e) {
            // A reset ends the tunnel like the end of the stream does.
        }
        delayedWrite.join();
        // Bytes that the other direction holds still arrive, as the last request of a dead worker would.
        waitWhileCut(tunnel, isToNode);
        closeSocket(target);
        if (source.isClosed()) {
            tunnels.remove(tunnel);
        }
    }

    private static void writeWhenDue(Socket target, byte[] bytes, long dueNanos) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(dueNanos - System.nanoTime()));
        try {
            target.getOutputStream().write(bytes);
        } catch (IOException e) {
            closeSocket(target);
        }
    }

    private synchronized void waitWhileCut(Tunnel tunnel, boolean isToNode) {
        try {
            while (isCut(tunnel, isToNode)) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean isCut(Tunnel tunnel, boolean isToNode) {
        return cutLinks.contains(getLink(tunnel, isToNode));
    }

    private Link getLink(Tunnel tunnel, boolean isToNode) {
        Link link = new Link(
                tunnel.caller(),
                nodeNamesByPort.getOrDefault(tunnel.nodeSocket().getPort(), ""));
        return isToNode ? link : link.reverse();
    }

    private void closeTunnel(Tunnel tunnel) {
        tunnels.remove(tunnel);
        closeSocket(tunnel.callerSocket());
        closeSocket(tunnel.nodeSocket());
    }

    private static void closeSocket(Closeable socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot close " + socket, e);
        }
    }
}
