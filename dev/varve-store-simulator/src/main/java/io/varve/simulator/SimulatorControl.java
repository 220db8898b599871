package io.varve.simulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe, blocking client for a simulator's control API. Its methods throw {@link IllegalArgumentException} if
 * the simulator refuses an argument and {@link UncheckedIOException} if it cannot be reached.
 */
public final class SimulatorControl {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final HttpClient HTTP_CLIENT = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    private final URI endpoint;

    public SimulatorControl(URI endpoint) {
        this.endpoint = endpoint;
    }

    public Counters getCounters() {
        try {
            return ControlEndpoint.JSON.readValue(sendRequest("GET", "counters", null), Counters.class);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot parse the counters of " + endpoint, e);
        }
    }

    public void resetCounters() {
        sendRequest("DELETE", "counters", null);
    }

    /** Activates a fault for requests that arrive from now on, and returns its id. */
    public long addFault(Fault fault) {
        return Long.parseLong(sendRequest("POST", "faults", fault));
    }

    /** Removes a fault. Requests that it has already selected are still affected. */
    public void removeFault(long faultId) {
        sendRequest("DELETE", "faults/" + faultId, null);
    }

    public void clearFaults() {
        sendRequest("DELETE", "faults", null);
    }

    public void setProfile(LatencyProfile profile) {
        setProfile(profile, 1);
    }

    public void setProfile(LatencyProfile profile, double latencyMultiplier) {
        sendRequest("PUT", "profile", new LatencyModel(profile, latencyMultiplier));
    }

    private String sendRequest(String method, String resource, @Nullable Object body) {
        URI uri = endpoint.resolve("/" + ControlEndpoint.PATH_SEGMENT + "/" + resource);
        try {
            String json = body == null ? "" : ControlEndpoint.JSON.writeValueAsString(body);
            HttpRequest request = HttpRequest.newBuilder(uri)
                    .timeout(TIMEOUT)
                    .method(method, HttpRequest.BodyPublishers.ofString(json))
                    .build();
            HttpResponse<String> response = HTTP_CLIENT.send(request, HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() == 400) {
                throw new IllegalArgumentException(method + " " + uri + " was refused: " + response.body());
            }
            if (response.statusCode() >= 300) {
                throw new IOException("Status " + response.statusCode() + ": " + response.body());
            }
            return response.body();
        } catch (IOException e) {
            throw new UncheckedIOException(method + " " + uri + " failed", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(method + " " + uri + " was interrupted", e);
        }
    }
}
