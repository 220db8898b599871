package io.varve.engine.block;

import com.google.protobuf.ByteString;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.store.KeySource;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.storage.ObjectBody;
import java.util.List;

/**
 * The new names under which one upload may be stored, so that its hedges avoid a slow server. Only the name that is confirmed first is
 * registered. A copy under another is swept like an upload whose request was lost (R16).
 */
final class UploadKeys implements KeySource {
    private final ObjectFormat format;
    private final List<String> names;
    private final List<String> keys;
    private volatile int confirmedIndex = -1;

    UploadKeys(ObjectFormat format, int shard, List<String> names) {
        this.format = format;
        this.names = names;
        keys = names.stream().map(name -> ShardLayout.getObjectKey(shard, name)).toList();
    }

    /** Call it after the write has succeeded. */
    String getConfirmedName() {
        return names.get(confirmedIndex);
    }

    @Override
    public List<String> getKeys() {
        return keys;
    }

    @Override
    public ObjectBody encodeObject(String key, ObjectBody body) {
        return format.encodeBody(key, ObjectType.DATA, body, ByteString.EMPTY);
    }

    @Override
    public void recordConfirmation(String key) {
        confirmedIndex = keys.indexOf(key);
    }

    @Override
    public boolean blocksOtherWrites() {
        return false;
    }
}
