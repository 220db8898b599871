package io.varve.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestLimiterTest {
    private final RequestLimiter limiter = new RequestLimiter(1);
    private final List<String> started = new ArrayList<>();

    @Test
    void requestThatTimesOutInTheQueueNeitherStartsNorFreesAPermit() {
        CompletableFuture<Void> first = submitRequest("first");
        CompletableFuture<Void> timedOut = submitRequest("timed out");
        CompletableFuture<Void> third = submitRequest("third");
        timedOut.cancel(false);
        assertThat(started).containsExactly("first");

        first.complete(null);
        assertThat(started).containsExactly("first", "third");

        third.complete(null);
        submitRequest("fourth");
        submitRequest("fifth");
        assertThat(started).containsExactly("first", "third", "fourth");
    }

    private CompletableFuture<Void> submitRequest(String name) {
        CompletableFuture<Void> reply = new CompletableFuture<>();
        limiter.submitRequest(reply, () -> started.add(name));
        return reply;
    }
}
