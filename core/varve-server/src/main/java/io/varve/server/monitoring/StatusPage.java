package io.varve.server.monitoring;

import com.google.common.io.Resources;
import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.protobuf.ByteString;
import io.varve.server.http.HttpReply;
import io.varve.server.http.HttpRoutes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The files of the status page, and the documents that it polls. */
final class StatusPage {
    private static final Gson GSON = new GsonBuilder()
            .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
            .create();

    private StatusPage() {}

    static HttpReply formatReply(Object document) {
        return HttpReply.ofJson(200, GSON.toJson(document));
    }

    /** The files contain no data and need no token, so that the page can ask for one. */
    static void addFileRoutes(HttpRoutes routes) {
        addFileRoute(routes, "/", "index.html", "text/html");
        addFileRoute(routes, "/status/style.css", "style.css", "text/css");
        for (String name : List.of("main.js", "api.js", "chart.js", "database.js", "dom.js", "outcome.js", "view.js")) {
            addFileRoute(routes, "/status/" + name, name, "text/javascript");
        }
    }

    private static void addFileRoute(HttpRoutes routes, String path, String name, String contentType) {
        try {
            byte[] content = Resources.toByteArray(Resources.getResource(StatusPage.class, name));
            HttpReply reply = new HttpReply(200, contentType + "; charset=utf-8", ByteString.copyFrom(content));
            routes.addPublicGet(path, call -> CompletableFuture.completedFuture(reply));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the resource " + name, e);
        }
    }
}
