package io.varve.simulator;

import io.netty.handler.codec.http.HttpRequest;
import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/** Keeps web pages away from the simulator, which verifies no signature and holds a local cluster's data. */
final class BrowserGuard {
    private static final Pattern LOCAL_HOST = Pattern.compile("(?i)(localhost|[0-9.]+|\\[[0-9a-f:.]+])(:[0-9]+)?");

    private BrowserGuard() {}

    static void checkRequest(HttpRequest request, InetSocketAddress listenAddress) {
        if (request.headers().contains("Origin")) {
            throw new S3Exception(403, "AccessDenied", "A request with an Origin header is refused");
        }
        // After DNS rebinding, a page sends its own name as the host.
        String host = request.headers().get("Host", "localhost");
        if (listenAddress.getAddress().isLoopbackAddress()
                && !LOCAL_HOST.matcher(host).matches()) {
            throw new S3Exception(403, "AccessDenied", "Host is '" + host + "'; expected localhost or an IP address");
        }
    }
}
