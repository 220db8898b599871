package io.varve.engine.state;

import static com.google.common.base.Preconditions.checkArgument;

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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An index family whose values the engine handles as {@code V}, and stores as the messages that {@code encoder} returns. */
public final class StateFamily<V extends MessageLite> {
    private final Family family;
    private final Function<V, ? extends MessageLite> encoder;
    private final Function<ByteString, V> decoder;

    public StateFamily(Family family, Parser<V> parser) {
        this(family, parser, Function.identity(), Function.identity());
    }

    public <R extends MessageLite> StateFamily(
            Family family, Parser<R> parser, Function<V, R> encoder, Function<R, V> decoder) {
        this.family = family;
        this.encoder = encoder;
        this.decoder = value -> decoder.apply(parseRecord(parser, value));
        Class<?> recordClass = parseRecord(parser, ByteString.EMPTY).getClass();
        checkArgument(
                recordClass.getPackageName().equals("io.varve.engine.format"),
                "Family %s would store the wire message %s",
                family,
                recordClass);
    }

    public Family family() {
        return family;
    }

    public @Nullable V get(IndexView view, byte[] key) {
        return view.getDecoded(family, key, decoder);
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
        batch.put(family, key, encoder.apply(value));
    }

    public ByteString encodeValue(V value) {
        return encoder.apply(value).toByteString();
    }

    public V parseValue(ByteString value) {
        return decoder.apply(value);
    }

    private <R> R parseRecord(Parser<R> parser, ByteString value) {
        try {
            return parser.parseFrom(value);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(
                    "Index family " + family + " has a malformed value with a valid checksum", e);
        }
    }
}
