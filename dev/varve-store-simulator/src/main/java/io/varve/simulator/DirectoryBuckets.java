package io.varve.simulator;

import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rules that S3 adds for directory buckets. A session token is {@code bucket,expiry,mode,encryption}, so the simulator
 * stores no sessions.
 */
final class DirectoryBuckets {
    private static final Duration SESSION_LIFETIME = Duration.ofMinutes(5);
    private static final String TOKEN_HEADER = "x-amz-s3session-token";
    private static final String ENCRYPTION_HEADER = "x-amz-server-side-encryption";

    private DirectoryBuckets() {}

    /** Answers CreateSession. The session keeps the caller's access key id, by which faults select requests. */
    static Response createSession(RequestHead head) {
        HttpHeaders headers = head.getHeaders();
        checkSigningService(headers);
        checkRule(!headers.contains(TOKEN_HEADER), 403, "AccessDenied", "A session cannot create a session");
        String mode = headers.get("x-amz-create-session-mode", "ReadWrite");
        checkRule(
                List.of("ReadWrite", "ReadOnly").contains(mode),
                400,
                "InvalidArgument",
                "x-amz-create-session-mode must be ReadWrite or ReadOnly");
        Instant expiry = Instant.now().plus(SESSION_LIFETIME).truncatedTo(ChronoUnit.SECONDS);
        String token = String.join(
                ",",
                head.getBucket(),
                Long.toString(expiry.toEpochMilli()),
                mode,
                headers.get(ENCRYPTION_HEADER, "AES256"));
        return new XmlWriter("CreateSessionResult")
                .startElement("Credentials")
                .addElement("SessionToken", token)
                .addElement("SecretAccessKey", "session-secret")
                .addElement("AccessKeyId", head.getCaller())
                .addElement("Expiration", expiry)
                .endElement("Credentials")
                .toResponse(200);
    }

    /** Refuses an object request, a listing or a bulk delete that breaks a rule. */
    static void checkRequest(RequestHead head) {
        checkSigningService(head.getHeaders());
        checkSession(head);
        String prefix = head.getParameter("prefix");
        checkRule(
                prefix.isEmpty() || prefix.endsWith("/"),
                400,
                "InvalidRequest",
                "In a directory bucket, prefix must end in '/'");
        checkRule(
                List.of("", "/").contains(head.getParameter("delimiter")),
                400,
                "InvalidRequest",
                "In a directory bucket, delimiter must be '/'");
        checkRule(
                !head.hasParameter("start-after"),
                501,
                "NotImplemented",
                "A directory bucket does not support start-after");
        if (head.hasParameter("delete")) {
            checkRule(
                    Stream.of(
                                    "Content-MD5",
                                    "x-amz-checksum-crc32",
                                    "x-amz-checksum-crc32c",
                                    "x-amz-checksum-sha1",
                                    "x-amz-checksum-sha256")
                            .anyMatch(head.getHeaders()::contains),
                    400,
                    "InvalidRequest",
                    "DeleteObjects needs a checksum header");
        }
    }

    private static void checkSigningService(HttpHeaders headers) {
        checkRule(
                headers.get("Authorization", "").contains("/s3express/aws4_request"),
                400,
                "AuthorizationHeaderMalformed",
                "A request for a directory bucket must be signed for the service s3express");
    }

    private static void checkSession(RequestHead head) {
        HttpHeaders headers = head.getHeaders();
        String[] token = headers.get(TOKEN_HEADER, "").split(",", 4);
        checkRule(
                token.length == 4 && token[0].equals(head.getBucket()) && !headers.contains("x-amz-security-token"),
                403,
                "AccessDenied",
                "The request needs this bucket's session token in " + TOKEN_HEADER + ", and no x-amz-security-token");
        checkRule(isInFuture(token[1]), 400, "ExpiredToken", "The session has expired");
        checkRule(
                token[2].equals("ReadWrite") || List.of("GET", "HEAD").contains(head.getMethod()),
                403,
                "AccessDenied",
                "The session is ReadOnly");
        checkRule(
                headers.get(ENCRYPTION_HEADER, token[3]).equals(token[3]),
                400,
                "InvalidRequest",
                ENCRYPTION_HEADER + " differs from that of the session");
    }

    private static boolean isInFuture(String epochMillis) {
        try {
            return System.currentTimeMillis() < Long.parseLong(epochMillis);
        } catch (NumberFormatException e) {
            return false;
        }
    }

    private static void checkRule(boolean isSatisfied, int status, String code, String message) {
        if (!isSatisfied) {
            throw new S3Exception(status, code, message);
        }
    }
}
