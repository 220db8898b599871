package io.varve.server.http;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.handler.codec.http.HttpMethod;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The handlers of an {@link HttpServer}, by exact path. A GET handler must have no effect. Thread-safe. */
public final class HttpRoutes {
    record Route(HttpMethod method, boolean isPublic, HttpHandler handler) {}

    private final Map<String, Route> routes = new ConcurrentHashMap<>();

    /** Adds a route that needs no token, such as a health check. Its caller's grant covers no database. */
    public void addPublicGet(String path, HttpHandler handler) {
        addRoute(path, new Route(HttpMethod.GET, true, handler));
    }

    /** Adds a route that needs a valid token if the node has authentication. */
    public void addGet(String path, HttpHandler handler) {
        addRoute(path, new Route(HttpMethod.GET, false, handler));
    }

    /** Like {@link #addGet}, for a request with a JSON body. */
    void addPost(String path, HttpHandler handler) {
        addRoute(path, new Route(HttpMethod.POST, false, handler));
    }

    @Nullable
    Route findRoute(String path) {
        return routes.get(path);
    }

    private void addRoute(String path, Route route) {
        checkArgument(routes.putIfAbsent(path, route) == null, "Path %s already has a route", path);
    }
}
