package io.varve.storage.s3;

import io.netty.buffer.ByteBufInputStream;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectSummary;
import io.varve.storage.StorageException;
import io.varve.storage.StoreKeys;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.storage.internal.ErrorPages;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/**
 * Classifies S3 responses (R1). Anything unrecognized is an error or an unknown write, never an answer.
 *
 * <ul>
 *   <li>200 or 206 needs an ETag. A write's reply must have no body, and a read's must not be an error page.
 *   <li>412 is a failed condition. 404 {@code NoSuchKey} is one too for a write, and an absent key for a read.
 *   <li>416 is an empty range, whose token and size need a further read.
 *   <li>409 is a conflict. 429, 503, or a throttling error code with any status, is throttling.
 * </ul>
 */
final class S3Responses {
    private static final int MAX_ERROR_BYTES = 1024;
    // MinIO describes a suffix of an empty object as "bytes 0--1/0".
    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d+)--?\\d+/(\\d+)");
    // An error body is not always XML: a proxy may have written it.
    private static final Pattern ERROR_CODE = Pattern.compile("<Code>([^<]*)</Code>");
    private static final Pattern ERROR_MESSAGE = Pattern.compile("<Message>([^<]*)</Message>");
    // AWS Support asks for the first two. The last shows a wrong region in the store URI.
    private static final List<String> DIAGNOSTIC_HEADERS =
            List.of("x-amz-request-id", "x-amz-id-2", "x-amz-bucket-region");

    private S3Responses() {}

    static WriteResult parsePut(S3Reply response) {
        if (response.status() == 200) {
            String token = getToken(response);
            if (response.body().isReadable()) {
                throw new StorageException(
                        "expected no body, received a document with " + describeError(response),
                        null,
                        classifyError(response),
                        response.status());
            }
            return new WriteResult.Applied(token, findDateMillis(response));
        }
        if (response.status() == 412 || isKeyAbsent(response)) {
            return new WriteResult.ConditionFailed();
        }
        throw createStatusError(response);
    }

    /** Extracts {@code range} from a response that may hold a different part of the object. */
    static Optional<StoredObject> parseGet(S3Reply response, ByteRange range) {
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
        ErrorPages.checkObjectType(
                response.headers().get(HttpHeaderNames.CONTENT_TYPE),
                response.body().nioBuffer());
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

    /** Returns the token. Without a body, an absent key and an absent bucket have the same response. */
    static Optional<String> parseHead(S3Reply response) {
        if (response.status() == 404) {
            return Optional.empty();
        }
        checkStatus(response);
        ErrorPages.checkObjectType(response.headers().get(HttpHeaderNames.CONTENT_TYPE));
        return Optional.of(getToken(response));
    }

    static Optional<ObjectSummary> parseSummary(S3Reply response) {
        String checksum = response.headers().get(S3Requests.CHECKSUM_HEADER);
        return parseHead(response)
                .map(token -> new ObjectSummary(
                        token,
                        Long.parseLong(response.headers().get(HttpHeaderNames.CONTENT_LENGTH, "-1")),
                        checksum == null
                                ? OptionalInt.empty()
                                : OptionalInt.of(
                                        ByteBuffer.wrap(Base64.getDecoder().decode(checksum))
                                                .getInt())));
    }

    static ListPage parseList(S3Reply response, String storePrefix) {
        XmlElement result = parseXml(response, "ListBucketResult");
        List<ListPage.Entry> entries = new ArrayList<>();
        for (XmlElement object : result.getElementsByName("Contents")) {
            String key = getText(object, "Key").substring(storePrefix.length());
            // Other keys, such as a console's directory markers, are not objects of this store.
            if (StoreKeys.isValidKey(key)) {
                String token = object.getOptionalElementByName("ETag")
                        .map(XmlElement::textContent)
                        .orElse("");
                entries.add(new ListPage.Entry(key, Long.parseLong(getText(object, "Size")), token));
            }
        }
        return new ListPage(
                entries,
                getText(result, "IsTruncated").equals("false") ? null : getText(result, "NextContinuationToken"));
    }

    static DeleteResult parseDelete(S3Reply response, String storePrefix) {
        Map<String, StorageException> failures = new TreeMap<>();
        for (XmlElement error : parseXml(response, "DeleteResult").getElementsByName("Error")) {
            String code = getText(error, "Code");
            if (code.equals("SlowDown")) {
                throw new StorageException(
                        code + describeRequest(response), null, WriteResult.Reason.THROTTLED, response.status());
            }
            if (!code.equals("NoSuchKey")) {
                failures.put(
                        getText(error, "Key").substring(storePrefix.length()),
                        new StorageException(
                                code + describeRequest(response),
                                null,
                                code.equals("AccessDenied") ? WriteResult.Reason.REFUSED : WriteResult.Reason.OTHER,
                                response.status()));
            }
        }
        return DeleteResult.fromErrors(failures);
    }

    static AwsSessionCredentials parseSession(S3Reply response) {
        // Editions of the API reference differ on the name of the root element.
        XmlElement credentials =
                getChild(parseXml(response, "CreateSessionResult", "CreateSessionOutput"), "Credentials");
        return AwsSessionCredentials.create(
                getText(credentials, "AccessKeyId"),
                getText(credentials, "SecretAccessKey"),
                getText(credentials, "SessionToken"));
    }

    // NoSuchBucket has status 404 too, and must not look like the end of a log.
    private static boolean isKeyAbsent(S3Reply response) {
        return response.status() == 404 && findErrorCode(response).equals("NoSuchKey");
    }

    private static String getToken(S3Reply response) {
        String entityTag = response.headers().get(HttpHeaderNames.ETAG);
        if (entityTag == null) {
            throw new StorageException("the response has no ETag", null);
        }
        return entityTag.replace("\"", "");
    }

    private static OptionalLong findDateMillis(S3Reply response) {
        Date date = DateFormatter.parseHttpDate(response.headers().get(HttpHeaderNames.DATE, ""));
        return date == null
                ? OptionalLong.empty()
                : OptionalLong.of(date.toInstant().toEpochMilli());
    }

    private static void checkStatus(S3Reply response) {
        if (response.status() != 200) {
            throw createStatusError(response);
        }
    }

    // S3 can send an Error document with status 200.
    static XmlElement parseXml(S3Reply response, String... rootNames) {
        checkStatus(response);
        XmlElement root =
                XmlDomParser.parse(new ByteBufInputStream(response.body().duplicate()));
        if (!List.of(rootNames).contains(root.elementName())) {
            throw new StorageException(
                    "expected a " + rootNames[0] + " document, received " + describeError(response),
                    null,
                    classifyError(response),
                    response.status());
        }
        return root;
    }

    private static String getText(XmlElement parent, String name) {
        return getChild(parent, name).textContent();
    }

    private static XmlElement getChild(XmlElement parent, String name) {
        return parent.getOptionalElementByName(name)
                .orElseThrow(() -> new StorageException(parent.elementName() + " has no " + name + " element", null));
    }

    private static StorageException createStatusError(S3Reply response) {
        return new StorageException(describeError(response), null, classifyError(response), response.status());
    }

    // S3 sends some transient errors with status 400 or 200.
    private static WriteResult.Reason classifyError(S3Reply response) {
        return switch (findErrorCode(response)) {
            case "SlowDown", "ThrottlingException", "KMS.ThrottlingException" -> WriteResult.Reason.THROTTLED;
            case "RequestTimeout" -> WriteResult.Reason.OTHER;
            default -> WriteResult.Reason.fromHttpStatus(response.status());
        };
    }

    private static String describeError(S3Reply response) {
        String error = "status " + response.status() + " " + findErrorCode(response) + " "
                + findErrorField(response, ERROR_MESSAGE);
        return error.strip() + describeRequest(response);
    }

    private static String describeRequest(S3Reply response) {
        StringJoiner fields = new StringJoiner(", ", " (", ")").setEmptyValue("");
        for (String name : DIAGNOSTIC_HEADERS) {
            response.headers().getAll(name).forEach(value -> fields.add(name + ": " + value));
        }
        return fields.toString();
    }

    /** Returns the code of an error document, or the empty string. */
    static String findErrorCode(S3Reply response) {
        return findErrorField(response, ERROR_CODE);
    }

    private static String findErrorField(S3Reply response, Pattern field) {
        int length = Math.min(response.body().readableBytes(), MAX_ERROR_BYTES);
        Matcher matcher = field.matcher(response.body().toString(0, length, StandardCharsets.UTF_8));
        return matcher.find() ? matcher.group(1) : "";
    }
}
