package io.varve.server.http;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.FailureCode;
import io.varve.server.security.Authenticator;
import io.varve.server.security.Grant;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Decides from the headers alone whether a request may reach a handler, so no refused body is kept in memory.
 *
 * <p>No web page may drive or read a node. The check of Host stops DNS rebinding, and that of Origin stops cross-origin requests. A form
 * cannot send a POST with the JSON content type, and no preflight request is granted. A GET has no effect, and the headers of each reply
 * forbid framing, embedding and content sniffing.
 */
final class HttpAdmission {
    record AdmittedRequest(HttpHandler handler, Map<String, List<String>> parameters, String accept, Grant grant) {}

    private final HttpRoutes routes;
    private final Authenticator authenticator;
    private final String ownHost;

    HttpAdmission(HttpRoutes routes, Authenticator authenticator, String ownHost) {
        this.routes = routes;
        this.authenticator = authenticator;
        this.ownHost = ownHost;
    }

    AdmittedRequest admitRequest(HttpRequest request, boolean isLoopback) throws HttpRefusalException {
        String host = request.headers().get(HttpHeaderNames.HOST, "");
        // After DNS rebinding a page has the node's origin, but it still sends its own name, and it has no token.
        if (isLoopback && authenticator.equals(Authenticator.DISABLED) && !isOwnHost(host)) {
            throw new HttpRefusalException(403, "Host is '" + host + "'; expected localhost or an IP address");
        }
        String origin = request.headers().get(HttpHeaderNames.ORIGIN);
        if (origin != null && !origin.equals("http://" + host) && !origin.equals("https://" + host)) {
            throw new HttpRefusalException(403, "Origin '" + origin + "' is not this node's origin");
        }
        QueryStringDecoder uri = decodeUri(request.uri());
        HttpRoutes.Route route = routes.findRoute(uri.rawPath());
        if (route == null) {
            throw new HttpRefusalException(404, "Path '" + uri.rawPath() + "' has no route");
        }
        HttpMethod method = request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
        if (!method.equals(route.method())) {
            throw new HttpRefusalException(405, "Method is " + request.method() + "; expected " + route.method());
        }
        if (method.equals(HttpMethod.GET)
                && (HttpUtil.isTransferEncodingChunked(request) || HttpUtil.getContentLength(request, 0L) > 0)) {
            throw new HttpRefusalException(400, "A GET request must have no body");
        }
        Grant grant = route.isPublic() ? Grant.NONE : authenticateRequest(request);
        // A page cannot send this type to another origin without a preflight request, which is never granted.
        String type = Objects.toString(HttpUtil.getMimeType(request), "").strip();
        if (method.equals(HttpMethod.POST) && !Ascii.equalsIgnoreCase(type, HttpReply.JSON)) {
            throw new HttpRefusalException(415, "Content-Type is '" + type + "'; expected " + HttpReply.JSON);
        }
        return new AdmittedRequest(
                route.handler(), uri.parameters(), request.headers().get(HttpHeaderNames.ACCEPT, ""), grant);
    }

    private Grant authenticateRequest(HttpRequest request) throws HttpRefusalException {
        return authenticator
                .authenticateCaller(request.headers().get(HttpHeaderNames.AUTHORIZATION))
                .get()
                .orElseThrow(() -> new HttpRefusalException(HttpReply.ofResponse(
                        Failures.newResponse(FailureCode.UNAUTHENTICATED, Authenticator.FAILURE_MESSAGE))));
    }

    private static QueryStringDecoder decodeUri(String uri) throws HttpRefusalException {
        try {
            QueryStringDecoder decoder =
                    QueryStringDecoder.builder().semicolonIsNormalChar(true).build(uri);
            decoder.parameters();
            return decoder;
        } catch (IllegalArgumentException e) {
            throw new HttpRefusalException(400, "Malformed query: " + e.getMessage());
        }
    }

    private boolean isOwnHost(String header) {
        try {
            String host = HostAndPort.fromString(header).getHost();
            return InetAddresses.isInetAddress(host)
                    || Ascii.equalsIgnoreCase(host, "localhost")
                    || Ascii.equalsIgnoreCase(host, ownHost);
        } catch (IllegalArgumentException e) {
            return false;
        }
    }
}
