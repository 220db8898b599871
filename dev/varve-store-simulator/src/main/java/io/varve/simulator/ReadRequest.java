package io.varve.simulator;

import io.netty.handler.codec.DateFormatter;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** GetObject or HeadObject. */
record ReadRequest(
        Operation operation,
        String bucketPath,
        String key,
        String rangeHeader,
        @Nullable String ifMatch,
        @Nullable String ifNoneMatch,
        boolean requestsChecksum)
        implements S3Request {
    private static final Pattern RANGE = Pattern.compile("bytes=(?:(\\d{1,19})-(\\d{1,19})?|-(\\d{1,19}))");

    private record Range(long start, long end) {}

    @Override
    public List<String> keys() {
        return List.of(key);
    }

    @Override
    public Workload getMinimumWorkload() {
        return Workload.HEAD;
    }

    @Override
    public Response executeOn(ObjectTable table, FaultPlan plan) {
        StoredObject object = table.getObject(bucketPath + key);
        if (object == null) {
            return S3Error.NO_SUCH_KEY.toResponse();
        }
        if (ifMatch != null && !object.matchesEtag(ifMatch)) {
            return S3Error.PRECONDITION_FAILED.toResponse();
        }
        if (ifNoneMatch != null && object.matchesEtag(ifNoneMatch)) {
            return new Response(304).setHeader("ETag", object.getEtag());
        }
        int size = object.body().getSize();
        Range range = parseRange(size);
        if (operation == Operation.GET
                && object.body() instanceof DiscardedBody discarded
                && (range == null || !discarded.keepsBytesFrom(range.start()))) {
            return new S3Error(
                            BodySampling.ERROR_STATUS,
                            BodySampling.ERROR_CODE,
                            "The simulator discarded the body of " + key + ", because of --body-sample-interval")
                    .toResponse();
        }
        if (range == null) {
            return readObject(200, object, 0, size);
        }
        if (range.start() >= size) {
            return new S3Error(
                            416,
                            "InvalidRange",
                            "Range " + rangeHeader + " is outside the object of " + size + " bytes")
                    .toResponse()
                    .setHeader("Content-Range", "bytes */" + size);
        }
        return readObject(206, object, (int) range.start(), (int) (range.end() - range.start()))
                .setHeader("Content-Range", "bytes " + range.start() + "-" + (range.end() - 1) + "/" + size);
    }

    /** Returns null for an absent, malformed or multi-part range, all of which S3 ignores. */
    private @Nullable Range parseRange(int size) {
        Matcher matcher = RANGE.matcher(rangeHeader);
        if (!matcher.matches()) {
            return null;
        }
        if (matcher.group(3) != null) {
            return new Range(Math.max(0, size - parseOffset(matcher.group(3))), size);
        }
        long first = parseOffset(matcher.group(1));
        long last = matcher.group(2) == null ? Long.MAX_VALUE : parseOffset(matcher.group(2));
        return last < first ? null : new Range(first, Math.min(last, size - 1L) + 1);
    }

    private static long parseOffset(String digits) {
        long offset = Long.parseUnsignedLong(digits);
        return offset < 0 ? Long.MAX_VALUE : offset;
    }

    private Response readObject(int status, StoredObject object, int offset, int length) {
        Response response = operation == Operation.HEAD
                ? new Response(status).setHeader("Content-Length", length)
                : new Response(status, object.body().readRange(offset, length))
                        .setWorkload(new Workload(Operation.GET, length, 1));
        if (requestsChecksum && status == 200 && object.checksum() != null) {
            response.setHeader(Upload.CRC32C_HEADER, object.checksum());
        }
        return response.setHeader("ETag", object.getEtag())
                .setHeader(
                        "Last-Modified", DateFormatter.format(Date.from(Instant.ofEpochMilli(object.modifiedMillis()))))
                .setHeader("Accept-Ranges", "bytes")
                .setHeader("Content-Type", "application/octet-stream");
    }
}
