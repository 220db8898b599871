package io.varve.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The content of an object to be written, as a sequence of heap or direct buffers that are not joined. Thread-safe.
 *
 * <p>The buffers can be pooled memory, so a body counts its references. Its creator holds the first one. The content is constant while
 * a reference is held, and must not be read without one. Nobody may modify it.
 */
public final class ObjectBody {
    private final List<ByteBuffer> parts;

    /** The bodies that this one concatenates, if its checksum must still be derived from theirs. */
    private final List<ObjectBody> sources;

    private final @Nullable Runnable releaseListener;
    private final int size;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    // All attempts of a write share these results. A race only computes one twice.
    private volatile @Nullable Integer checksum;
    private volatile @Nullable ByteBuffer heapCopy;

    /** It takes over {@code parts}, which start at position zero. */
    private ObjectBody(List<ByteBuffer> parts, List<ObjectBody> sources, @Nullable Runnable releaseListener) {
        this.parts = parts;
        this.sources = sources;
        this.releaseListener = releaseListener;
        int byteCount = 0;
        for (ByteBuffer part : parts) {
            byteCount = Math.addExact(byteCount, part.remaining());
        }
        this.size = byteCount;
    }

    /** Returns a body of the remaining content of {@code bytes}, which must never change. */
    public static ObjectBody of(ByteBuffer bytes) {
        return new ObjectBody(List.of(bytes.slice()), List.of(), null);
    }

    /** Returns a body of the remaining content of {@code parts}. The thread that releases the last reference runs {@code releaseListener}. */
    public static ObjectBody of(List<ByteBuffer> parts, Runnable releaseListener) {
        List<ByteBuffer> slices = new ArrayList<>(parts);
        slices.replaceAll(ByteBuffer::slice);
        return new ObjectBody(slices, List.of(), releaseListener);
    }

    /** Like {@link #of(List, Runnable)}, for content whose CRC-32C is known. */
    public static ObjectBody of(List<ByteBuffer> parts, int checksum, Runnable releaseListener) {
        ObjectBody body = of(parts, releaseListener);
        body.checksum = checksum;
        return body;
    }

    /** Like {@link #of(ByteBuffer)}, for content whose CRC-32C is known. */
    public static ObjectBody of(ByteBuffer bytes, int checksum) {
        ObjectBody body = of(bytes);
        body.checksum = checksum;
        return body;
    }

    /** Returns the concatenation of {@code bodies}, which takes over one reference to each. Its checksum is derived from theirs. */
    public static ObjectBody concatenateBodies(List<ObjectBody> bodies) {
        // A segment has hundreds of small blocks. Visiting them again on other threads would miss the CPU's caches each
        // time.
        List<ByteBuffer> parts = new ArrayList<>(bodies.size());
        List<ObjectBody> pooledBodies = new ArrayList<>();
        boolean hasChecksums = true;
        for (ObjectBody body : bodies) {
            body.parts.forEach(parts::add);
            hasChecksums &= body.checksum != null;
            if (body.releaseListener == null) {
                body.release();
            } else {
                pooledBodies.add(body);
            }
        }
        ObjectBody result = new ObjectBody(
                parts, hasChecksums ? List.of() : List.copyOf(bodies), () -> pooledBodies.forEach(ObjectBody::release));
        result.checksum = hasChecksums ? combineChecksums(bodies) : null;
        return result;
    }

    public int getSize() {
        return size;
    }

    /** Returns views of the buffers, whose positions the caller may change. */
    public List<ByteBuffer> getParts() {
        return parts.stream().map(ByteBuffer::duplicate).toList();
    }

    /** Returns the CRC-32C of the content. */
    public int getChecksum() {
        Integer result = checksum;
        if (result == null) {
            result = sources.isEmpty() ? computeChecksum() : combineChecksums(sources);
            checksum = result;
        }
        return result;
    }

    private int computeChecksum() {
        CRC32C crc = new CRC32C();
        parts.forEach(part -> crc.update(part.duplicate()));
        return (int) crc.getValue();
    }

    private static int combineChecksums(List<ObjectBody> sources) {
        int result = 0;
        for (ObjectBody source : sources) {
            result = Checksums.combineChecksums(result, source.getChecksum(), source.size);
        }
        return result;
    }

    /** Returns the content in one buffer, which stays valid after the last reference is released. */
    public ByteBuffer toByteBuffer() {
        ByteBuffer result = releaseListener == null ? parts.get(0) : heapCopy;
        if (result == null) {
            result = copySuffix(size);
            heapCopy = result;
        }
        return result.duplicate();
    }

    /** Returns a heap copy of the last {@code maxSize} bytes, or of a smaller body's whole content. */
    public ByteBuffer copySuffix(int maxSize) {
        ByteBuffer suffix = ByteBuffer.allocate(Math.min(maxSize, size));
        for (int index = parts.size() - 1, offset = suffix.capacity(); offset > 0; index--) {
            ByteBuffer part = parts.get(index);
            int length = Math.min(offset, part.remaining());
            offset -= length;
            suffix.put(offset, part, part.remaining() - length, length);
        }
        return suffix;
    }

    /** Adds a reference and returns true, unless the last one has been released. */
    public boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    /** Removes one reference. It throws {@link IllegalStateException} if none is left. */
    public void release() {
        int previousCount = referenceCount.getAndUpdate(count -> Math.max(0, count - 1));
        if (previousCount == 0) {
            throw new IllegalStateException("The body of " + size + " bytes has no reference to release");
        }
        if (previousCount == 1 && releaseListener != null) {
            releaseListener.run();
        }
    }
}
