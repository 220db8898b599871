package io.varve.table;

import com.google.protobuf.ByteString;
import io.varve.protocol.v1.StoredRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** How a client or a node reads parts of one block, and where it decodes them. */
public interface BlockAccess {
    /** Returns the concatenated {@code ranges} of the stored bytes. */
    CompletableFuture<ByteString> fetchRanges(List<StoredRange> ranges);

    /** Runs {@code computation} on a thread that may be busy for milliseconds. It may run more than once. */
    <T> CompletableFuture<T> runComputation(Supplier<T> computation);
}
