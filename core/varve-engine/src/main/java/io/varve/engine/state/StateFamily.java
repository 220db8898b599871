package io.varve.engine.state;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** An index family whose values are messages of type {@code V}. */
public record StateFamily<V extends MessageLite>(Family family, Parser<V> parser) {
    public @Nullable V get(IndexView view, byte[] key) {
        ByteString value = view.get(family, key);
        return value == null ? null : parseValue(value);
    }

    /** Returns the value of the lowest key in a range. */
    public @Nullable V getFirst(IndexView view, byte[] fromInclusive, byte[] toExclusive) {
        Cursor cursor = view.scan(family, fromInclusive, toExclusive);
        return cursor.next() ? parseValue(cursor.getValue()) : null;
    }

    /** Iterates lazily over the values of a key range. */
    public Iterator<V> scanValues(IndexView view, byte[] fromInclusive, byte[] toExclusive) {
        Cursor cursor = view.scan(family, fromInclusive, toExclusive);
        return new AbstractIterator<>() {
            @Override
            protected @Nullable V computeNext() {
                return cursor.next() ? parseValue(cursor.getValue()) : endOfData();
            }
        };
    }

    public void put(WriteBatch batch, byte[] key, V value) {
        batch.put(family, key, value);
    }

    public V parseValue(ByteString value) {
        try {
            return parser.parseFrom(value);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(
                    "Index family " + family + " has a malformed value with a valid checksum", e);
        }
    }
}
