package io.varve.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Where a node listens for gRPC and HTTP, and the HOST:PORT at which others reach its gRPC listener. */
public record NodeAddresses(
        InetSocketAddress rpc,
        InetSocketAddress http,
        @Nullable HostAndPort advertised) {
    public static final int HTTP_PORT_OFFSET = 1000;

    private static final int MAX_PORT = 65_535;

    /**
     * Resolves the addresses, or throws {@link IllegalArgumentException}. Port 0 selects a free port.
     *
     * @param httpListen by default the host of {@code listen} and its port plus 1000, or 0 if that is 0
     * @param advertise by default the bound address
     */
    public static NodeAddresses resolve(String listen, @Nullable String httpListen, @Nullable String advertise) {
        InetSocketAddress rpc = resolveAddress(listen);
        checkArgument(
                advertise != null || !rpc.getAddress().isAnyLocalAddress(),
                "Listen address '%s' is a wildcard, so an advertised address is required",
                listen);
        HostAndPort advertised = advertise == null ? null : HostAndPort.fromString(advertise);
        checkArgument(
                advertised == null || advertised.getPortOrDefault(0) != 0,
                "Advertised address '%s' has no port",
                advertise);
        if (httpListen != null) {
            return new NodeAddresses(rpc, resolveAddress(httpListen), advertised);
        }
        int httpPort = rpc.getPort() == 0 ? 0 : rpc.getPort() + HTTP_PORT_OFFSET;
        checkArgument(
                httpPort <= MAX_PORT, "The default HTTP port %s exceeds %s; pass --http-listen", httpPort, MAX_PORT);
        return new NodeAddresses(rpc, new InetSocketAddress(rpc.getAddress(), httpPort), advertised);
    }

    private static InetSocketAddress resolveAddress(String text) {
        HostAndPort parsed = HostAndPort.fromString(text);
        checkArgument(parsed.hasPort(), "Listen address '%s' has no port", text);
        InetSocketAddress address = new InetSocketAddress(parsed.getHost(), parsed.getPort());
        checkArgument(!address.isUnresolved(), "The host of listen address '%s' does not resolve", text);
        return address;
    }

    /** Returns whether only this host can reach either listener. */
    boolean isLoopback() {
        return rpc.getAddress().isLoopbackAddress() && http.getAddress().isLoopbackAddress();
    }

    String formatRpcAddress(int boundPort) {
        return (advertised == null ? HostAndPort.fromParts(rpc.getHostString(), boundPort) : advertised).toString();
    }

    String formatHttpAddress(int boundPort) {
        return HostAndPort.fromParts(getHttpHost(), boundPort).toString();
    }

    String getHttpHost() {
        boolean sharesHost =
                http.getAddress().isAnyLocalAddress() || http.getAddress().equals(rpc.getAddress());
        String rpcHost = advertised == null ? rpc.getHostString() : advertised.getHost();
        return sharesHost ? rpcHost : http.getHostString();
    }
}
