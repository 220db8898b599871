package io.varve.engine.transaction;

import io.varve.engine.state.Keys;

/** Names a transaction within its shard. */
record TransactionKey(String database, String id) {
    static TransactionKey decodeTimerKey(byte[] timerKey) {
        String database = Keys.decodeName(timerKey, Long.BYTES);
        return new TransactionKey(database, Keys.decodeName(timerKey, Long.BYTES + Keys.encode(database).length));
    }

    byte[] encodeKey() {
        return Keys.append(Keys.encode(database), id);
    }

    byte[] encodeBatchKey(int batchIndex) {
        return Keys.append(encodeKey(), batchIndex);
    }

    byte[] encodeTimerKey(long dueMillis) {
        return Keys.append(Keys.append(Keys.encode(dueMillis), database), id);
    }
}
