package io.varve.simulator;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** {@code checksum} is the header with the CRC-32C that the write declared. Only memory mode keeps it. */
record StoredObject(
        Body body,
        long contentHash,
        long modifiedMillis,
        @Nullable String checksum) {
    /** As on S3, equal bodies have equal ETags. MD5 would cost more than all other work on a request. */
    static final Hasher64 CONTENT_HASHER = Hashing.komihash5_0();

    String getEtag() {
        return formatEtag(contentHash);
    }

    static String formatEtag(long contentHash) {
        return '"' + HexFormat.of().toHexDigits(contentHash) + '"';
    }

    /** Like S3, accepts an ETag with or without its quotes. */
    boolean matchesEtag(String condition) {
        String etag = getEtag();
        return condition.equals("*") || etag.equals(condition) || etag.equals('"' + condition + '"');
    }
}
