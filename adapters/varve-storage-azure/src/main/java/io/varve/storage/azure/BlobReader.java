package io.varve.storage.azure;

import com.azure.core.util.FluxUtil;
import com.azure.storage.blob.models.BlobDownloadAsyncResponse;
import com.azure.storage.blob.models.BlobDownloadHeaders;
import com.azure.storage.blob.models.BlobRange;
import com.azure.storage.blob.models.DownloadRetryOptions;
import com.azure.storage.blob.specialized.BlockBlobAsyncClient;
import io.varve.storage.ByteRange;
import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import io.varve.storage.internal.ErrorPages;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reactor.core.publisher.Mono;

/**
 * Reads one range of a blob. Azure has no suffix ranges, so a suffix read fetches the start of the blob, which is all of a
 * small one and gives the size of a large one. The bytes, token and size of a result always come from one response.
 */
final class BlobReader {
    private static final int MIN_FIRST_READ_BYTES = 64 << 10;
    /** More than two are needed only if the blob is replaced between them. */
    private static final int MAX_READ_COUNT = 4;

    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d+)--?\\d+/(\\d+)");

    private record Part(long offset, ByteBuffer bytes, String token, long blobSize) {}

    private final BlockBlobAsyncClient blob;
    private final ByteRange range;
    private final Duration requestTimeout;
    private final RequestContext context;

    BlobReader(BlockBlobAsyncClient blob, ByteRange range, Duration requestTimeout, RequestContext context) {
        this.context = context;
        this.blob = blob;
        this.range = range;
        this.requestTimeout = requestTimeout;
    }

    Mono<StoredObject> readRange() {
        if (range instanceof ByteRange.Slice slice) {
            return readFrom(
                    new BlobRange(slice.offset(), Math.min(slice.length(), Long.MAX_VALUE - slice.offset())), 1);
        }
        if (range instanceof ByteRange.Suffix suffix) {
            return readFrom(new BlobRange(0, (long) Math.max(suffix.length(), MIN_FIRST_READ_BYTES)), 1);
        }
        return readFrom(new BlobRange(0), 1);
    }

    private Mono<StoredObject> readFrom(BlobRange request, int readCount) {
        return fetchPart(request).flatMap(part -> {
            long start = range.getStart(part.blobSize());
            long length = range.getEnd(part.blobSize()) - start;
            long index = length == 0 ? 0 : start - part.offset();
            if (index >= 0 && index + length <= part.bytes().remaining()) {
                // A copy keeps a cached footer from retaining the rest of the response.
                byte[] bytes = length == part.bytes().remaining()
                        ? part.bytes().array()
                        : Arrays.copyOfRange(part.bytes().array(), (int) index, (int) (index + length));
                return Mono.just(new StoredObject(ByteBuffer.wrap(bytes), part.token(), part.blobSize()));
            }
            return readCount < MAX_READ_COUNT
                    ? readFrom(new BlobRange(start, length), readCount + 1)
                    : Mono.error(new StorageException(
                            "expected %d bytes at offset %d, received %d at offset %d"
                                    .formatted(length, start, part.bytes().remaining(), part.offset()),
                            null));
        });
    }

    private Mono<Part> fetchPart(BlobRange request) {
        DownloadRetryOptions noRetries = new DownloadRetryOptions().setMaxRetryRequests(0);
        return AzureErrors.monitorTransfer(
                        requestTimeout,
                        context,
                        progressListener -> blob.downloadStreamWithResponse(request, noRetries, null, false))
                .flatMap(this::receivePart)
                .onErrorResume(failure -> AzureErrors.hasStatus(failure, 416), failure -> fetchProperties());
    }

    private Mono<Part> receivePart(BlobDownloadAsyncResponse response) {
        BlobDownloadHeaders headers = response.getDeserializedHeaders();
        int length = Math.toIntExact(headers.getContentLength());
        return AzureErrors.monitorTransfer(
                        requestTimeout,
                        context,
                        progressListener -> FluxUtil.collectBytesInByteBufferStream(
                                response.getValue().doOnNext(progressListener), Math.max(1, length)))
                .map(bytes -> {
                    ErrorPages.checkObjectType(headers.getContentType(), ByteBuffer.wrap(bytes));
                    String token = AzureErrors.requireToken(headers.getETag());
                    if (response.getStatusCode() != 206) {
                        return new Part(0, ByteBuffer.wrap(bytes), token, length);
                    }
                    Matcher matcher = CONTENT_RANGE.matcher(String.valueOf(headers.getContentRange()));
                    if (!matcher.matches()) {
                        throw new StorageException("invalid Content-Range '" + headers.getContentRange() + "'", null);
                    }
                    return new Part(
                            Long.parseLong(matcher.group(1)),
                            ByteBuffer.wrap(bytes),
                            token,
                            Long.parseLong(matcher.group(2)));
                });
    }

    /** The error for a range beyond the end carries no token. */
    private Mono<Part> fetchProperties() {
        return AzureErrors.limitDuration(blob.getProperties(), requestTimeout)
                .map(properties -> new Part(
                        0,
                        ByteBuffer.allocate(0),
                        AzureErrors.requireToken(properties.getETag()),
                        properties.getBlobSize()));
    }
}
