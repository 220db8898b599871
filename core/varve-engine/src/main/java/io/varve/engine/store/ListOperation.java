package io.varve.engine.store;

import io.varve.storage.ListPage;
import org.jspecify.annotations.Nullable;

/** Reads one page of a listing. */
final class ListOperation extends StoreOperation<ListPage> {
    private final String prefix;
    private final @Nullable String continuation;

    ListOperation(StoreClient client, String prefix, @Nullable String continuation, Priority priority) {
        super(client, new HedgePolicy.RequestClass(false, 0, priority));
        this.prefix = prefix;
        this.continuation = continuation;
    }

    @Override
    void sendAttempt() {
        submitAttempt(
                null,
                context -> client.getStore().list(prefix, continuation),
                (page, startNanos) -> completeOperation(page));
    }

    @Override
    boolean isHedged() {
        return requestClass.priority() != Priority.BACKGROUND;
    }
}
