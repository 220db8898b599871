package io.varve.engine.transaction;

import io.varve.engine.format.BatchRecord;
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

    byte[] encodeBatchKey(BatchRecord batch) {
        return encodeBatchKey(batch.getWriterId(), batch.getIndex());
    }

    /** The owner has the writer id 0. The keys of other writers follow all of its keys. */
    byte[] encodeBatchKey(long writerId, int batchIndex) {
        return Keys.append(writerId == 0 ? encodeKey() : Keys.append(encodeWritersPrefix(), writerId), batchIndex);
    }

    /** No batch index reaches this value. */
    byte[] encodeWritersPrefix() {
        return Keys.append(encodeKey(), Integer.MAX_VALUE);
    }

    byte[] encodeTimerKey(long dueMillis) {
        return Keys.append(Keys.append(Keys.encode(dueMillis), database), id);
    }
}
