package io.varve.engine.store;

import java.util.List;

/** Deletes a batch of keys, and retries those whose deletion is unconfirmed. The result is the number of keys. */
final class DeleteOperation extends StoreOperation<Integer> {
    private final int keyCount;
    private List<String> remainingKeys;

    DeleteOperation(StoreClient client, List<String> keys) {
        super(client, new HedgePolicy.RequestClass(false, 0, Priority.BACKGROUND));
        keyCount = keys.size();
        remainingKeys = keys;
    }

    @Override
    void sendAttempt() {
        submitAttempt(null, context -> client.getStore().delete(remainingKeys), (result, startNanos) -> {
            remainingKeys = remainingKeys.stream()
                    .filter(result.failures()::containsKey)
                    .toList();
            result.checkConfirmed();
            completeOperation(keyCount);
        });
    }

    @Override
    boolean isHedged() {
        return false;
    }
}
