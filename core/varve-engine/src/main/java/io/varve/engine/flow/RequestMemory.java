package io.varve.engine.flow;

import com.google.protobuf.UnknownFieldSet;
import io.varve.protocol.Limits;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableChange;

/** Estimates the heap that a request occupies while a node works on it. */
public final class RequestMemory {
    /** A response of at most this heap size needs no reservation besides that of its request. */
    public static final int SMALL_RESPONSE_BYTES = 16 << 10;

    /** A parsed page of short names and numbers takes up to this many times its encoding in objects. */
    private static final int PAGE_OBJECT_FACTOR = 7;

    /** A larger page consists of metadata, or has about as many objects as the largest commit. */
    private static final int MAX_PAGE_OBJECT_BYTES = 32 << 20;

    /** The request's bytes are on the heap as parsed, and again in a segment, an upload or a forwarded message. */
    private static final int COPY_COUNT = 2;

    private static final int REQUEST_OVERHEAD_BYTES = 2 << 10;
    private static final int ELEMENT_OVERHEAD_BYTES = 256;

    /** Allows for the page that a watch gets. All watchers of a database get theirs at once. */
    private static final int WATCH_BYTES = 16 << 10;

    /** Allows for the index pages that a listing holds while it waits for more. */
    private static final int LISTING_BYTES = 128 << 10;

    /** The value of G1HeapRegionSize in the JVM options of a node. */
    private static final int HEAP_REGION_BYTES = 8 << 20;

    /** Covers the header of an array, and the trailer of a stored object. */
    private static final int ARRAY_OVERHEAD_BYTES = 64;

    /** The highest field number. A node discards the unknown fields of each request that it receives, so no caller can set it. */
    private static final int RESERVED_MARK_FIELD = (1 << 29) - 1;

    private static final UnknownFieldSet RESERVED_MARK = UnknownFieldSet.newBuilder()
            .addField(
                    RESERVED_MARK_FIELD,
                    UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    private RequestMemory() {}

    /** Returns {@code request} for a task of this process that has reserved the memory of the request and of its response. */
    public static Request markReserved(Request request) {
        return request.toBuilder().setUnknownFields(RESERVED_MARK).build();
    }

    public static boolean isReserved(Request request) {
        return request.getUnknownFields().hasField(RESERVED_MARK_FIELD);
    }

    /** Returns the heap that an array of {@code length} bytes occupies. From half a region on, it takes whole regions. */
    public static long estimateArrayBytes(long length) {
        return length + ARRAY_OVERHEAD_BYTES < HEAP_REGION_BYTES / 2
                ? length
                : (length / HEAP_REGION_BYTES + 1) * HEAP_REGION_BYTES;
    }

    private static long estimateUnusedBytes(long length) {
        return estimateArrayBytes(length) - length;
    }

    public static long estimateResponseBytes(Response response) {
        long size = response.getSerializedSize();
        if (response.hasBatchPage()) {
            return size
                    + ELEMENT_OVERHEAD_BYTES
                            * response.getBatchPage().getBatchesList().stream()
                                    .flatMap(batch -> batch.getChangesList().stream())
                                    .mapToLong(change -> 2L + change.getAddedBlocksCount())
                                    .sum();
        }
        return response.hasBlockContent() || response.hasRowPage() || response.hasEncodedRows()
                ? estimateArrayBytes(size)
                : size + Math.min(PAGE_OBJECT_FACTOR * size, MAX_PAGE_OBJECT_BYTES);
    }

    public static long estimateBytes(Request request) {
        long elementCount = request.getCommit().getTablesUnchanged().getTablesCount();
        long extraBytes = estimateUnusedBytes(Requests.getRows(request).size());
        for (TableChange change : Requests.getChanges(request)) {
            elementCount += 1 + change.getAddedBlocksCount() + change.getMarksCount() + change.getDeletedRowsCount();
            for (NewBlock block : change.getAddedBlocksList()) {
                int contentBytes = block.getUncompressedData().size();
                // The frame that the node compresses is one more copy.
                int frameBytes = Math.min(contentBytes, Limits.MAX_STORED_BLOCK_BYTES);
                extraBytes += estimateUnusedBytes(contentBytes)
                        + frameBytes
                        + COPY_COUNT
                                * estimateUnusedBytes(
                                        (long) frameBytes + block.getData().size());
            }
            extraBytes +=
                    (long) Long.BYTES * (change.getRemovedBlockIdsCount() + change.getRemovedVectorVersionsCount());
            for (int index = 0; index < change.getMovesCount(); index++) {
                elementCount++;
                // A number takes at least one byte in the request.
                extraBytes += (long) Integer.BYTES * change.getMoves(index).getSerializedSize();
            }
            for (int index = 0; index < change.getMarksCount(); index++) {
                extraBytes += (long) Integer.BYTES * change.getMarks(index).getRowsCount();
            }
        }
        return estimateBytes(request.getSerializedSize(), elementCount)
                + extraBytes
                + (request.hasWatch() ? WATCH_BYTES : 0)
                + (Requests.isListing(request) ? LISTING_BYTES : 0);
    }

    /** {@code elementCount} counts the nested messages and strings. */
    public static long estimateBytes(long serializedBytes, long elementCount) {
        return REQUEST_OVERHEAD_BYTES + COPY_COUNT * serializedBytes + ELEMENT_OVERHEAD_BYTES * elementCount;
    }
}
