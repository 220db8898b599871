package io.varve.storage.s3;

import io.netty.buffer.ByteBufInputStream;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.StorageException;
import io.varve.storage.StoreKeys;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** Classifies S3 responses (R1). Anything unrecognized is an error or an unknown write, never an answer. */
final class S3Responses {
    private static final int MAX_ERROR_BYTES = 1024;
    // MinIO describes a suffix of an empty object as "bytes 0--1/0".
    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d+)--?\\d+/(\\d+)");
    // An error body is not always XML: a proxy may have written it.
    private static final Pattern ERROR_CODE = Pattern.compile("<Code>([^<]*)</Code>");
    private static final Pattern ERROR_MESSAGE = Pattern.compile("<Message>([^<]*)</Message>");

    private S3Responses() {}

    static WriteResult parsePut(HttpReply response, String key) {
        if (response.status() == 200) {
            return new WriteResult.Applied(getToken(response), findDateMillis(response));
        }
        if (response.status() == 412 || isKeyAbsent(response)) {
            return new WriteResult.ConditionFailed();
        }
        WriteResult.Reason reason = switch (response.status()) {
            case 409 -> WriteResult.Reason.CONFLICT;
            case 429, 503 -> WriteResult.Reason.THROTTLED;
            default -> WriteResult.Reason.OTHER;
        };
        return new WriteResult.Unknown(reason, "S3 write of " + key + " failed: " + describeError(response));
    }

    /** Extracts {@code range} from a response that may hold a different part of the object. */
    static Optional<StoredObject> parseGet(HttpReply response, ByteRange range) {
        if (isKeyAbsent(response)) {
            return Optional.empty();
        }
        int bodyLength = response.body().readableBytes();
        long bodyOffset = 0;
        long objectSize = bodyLength;
        if (response.status() == 206) {
            String contentRange = response.headers().get(HttpHeaderNames.CONTENT_RANGE, "");
            Matcher matcher = CONTENT_RANGE.matcher(contentRange);
            if (!matcher.matches()) {
                throw new StorageException("invalid Content-Range '" + contentRange + "'", null);
            }
            bodyOffset = Long.parseLong(matcher.group(1));
            objectSize = Long.parseLong(matcher.group(2));
        } else {
            checkStatus(response);
        }
        long start = range.getStart(objectSize);
        long end = range.getEnd(objectSize);
        if (start < end && (start < bodyOffset || end > bodyOffset + bodyLength)) {
            throw new StorageException(
                    "expected " + (end - start) + " bytes at offset " + start + ", received " + bodyLength
                            + " at offset " + bodyOffset,
                    null);
        }
        ByteBuffer bytes = start == end
                ? ByteBuffer.allocate(0)
                : response.body().nioBuffer((int) (start - bodyOffset), (int) (end - start));
        return Optional.of(new StoredObject(bytes, getToken(response), objectSize));
    }

    static ListPage parseList(HttpReply response, String storePrefix) {
        XmlElement result = parseXml(response, "ListBucketResult");
        List<ListPage.Entry> entries = new ArrayList<>();
        for (XmlElement object : result.getElementsByName("Contents")) {
            String key = getText(object, "Key").substring(storePrefix.length());
            // Other keys, such as a console's directory markers, are not objects of this store.
            if (StoreKeys.isValidKey(key)) {
                entries.add(new ListPage.Entry(key, Long.parseLong(getText(object, "Size"))));
            }
        }
        return new ListPage(
                entries,
                getText(result, "IsTruncated").equals("false") ? null : getText(result, "NextContinuationToken"));
    }

    static DeleteResult parseDelete(HttpReply response, String storePrefix) {
        Map<String, String> failures = new TreeMap<>();
        for (XmlElement error : parseXml(response, "DeleteResult").getElementsByName("Error")) {
            String code = getText(error, "Code");
            if (!code.equals("NoSuchKey")) {
                failures.put(getText(error, "Key").substring(storePrefix.length()), code);
            }
        }
        return new DeleteResult(failures);
    }

    // NoSuchBucket has status 404 too, and must not look like the end of a log.
    private static boolean isKeyAbsent(HttpReply response) {
        return response.status() == 404 && findErrorField(response, ERROR_CODE).equals("NoSuchKey");
    }

    private static String getToken(HttpReply response) {
        String entityTag = response.headers().get(HttpHeaderNames.ETAG);
        if (entityTag == null) {
            throw new StorageException("the response has no ETag", null);
        }
        return entityTag.replace("\"", "");
    }

    private static OptionalLong findDateMillis(HttpReply response) {
        Date date = DateFormatter.parseHttpDate(response.headers().get(HttpHeaderNames.DATE, ""));
        return date == null
                ? OptionalLong.empty()
                : OptionalLong.of(date.toInstant().toEpochMilli());
    }

    private static void checkStatus(HttpReply response) {
        if (response.status() != 200) {
            throw new StorageException(describeError(response), null);
        }
    }

    // S3 can send an Error document with status 200.
    private static XmlElement parseXml(HttpReply response, String rootName) {
        checkStatus(response);
        XmlElement root =
                XmlDomParser.parse(new ByteBufInputStream(response.body().duplicate()));
        if (!rootName.equals(root.elementName())) {
            throw new StorageException(
                    "expected a " + rootName + " document, received " + describeError(response), null);
        }
        return root;
    }

    private static String getText(XmlElement parent, String name) {
        return parent.getOptionalElementByName(name)
                .orElseThrow(() -> new StorageException(parent.elementName() + " has no " + name + " element", null))
                .textContent();
    }

    private static String describeError(HttpReply response) {
        return ("status " + response.status() + " " + findErrorField(response, ERROR_CODE) + " "
                        + findErrorField(response, ERROR_MESSAGE))
                .strip();
    }

    private static String findErrorField(HttpReply response, Pattern field) {
        int length = Math.min(response.body().readableBytes(), MAX_ERROR_BYTES);
        Matcher matcher = field.matcher(response.body().toString(0, length, StandardCharsets.UTF_8));
        return matcher.find() ? matcher.group(1) : "";
    }
}
