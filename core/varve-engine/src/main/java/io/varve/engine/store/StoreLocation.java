package io.varve.engine.store;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a process finds its main store. A copy has all objects of the original, so only this tells the two apart.
 *
 * @param uri empty if the store was not opened by URI
 * @param fingerprint tells the store from a copy with the same URI. Empty if the adapter has none
 * @param host the host in the advertised address of the node
 * @param logStores the zones that the process was configured with
 * @param isOwnWriter whether the node with this id is known to have used this store. The id is empty for a stream of release 0.3.0
 * @param isPeerHost whether a node on this host is known to have used this store
 */
public record StoreLocation(
        String uri,
        String fingerprint,
        String nodeId,
        String host,
        List<String> logStores,
        Predicate<String> isOwnWriter,
        Predicate<String> isPeerHost) {
    /** For a process without a node, which has no other store. */
    public static final StoreLocation UNKNOWN =
            new StoreLocation("", "", "", "", List.of(), writerId -> true, writerHost -> false);

    private static final Pattern ENDPOINT = Pattern.compile("[?&]endpoint=([^&]*)");

    /** Resolves the symbolic links in a {@code file} URI, whose directory must exist. */
    public static String resolveUri(String uri) {
        try {
            return uri.startsWith("file:")
                    ? Path.of(URI.create(uri).getPath()).toRealPath().toUri().toString()
                    : uri;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot resolve the directory of store '" + uri + "'", e);
        }
    }

    /** Returns the id that this store has under {@code storeUri}. */
    public String computeStoreId(String storeUri) {
        return HexFormat.of()
                .toHexDigits(Hashing.xxh3_64().hashCharsToLong(removeSettings(storeUri) + " " + fingerprint));
    }

    /** Returns the parts of {@code uri} that select the objects, without settings such as credentials and encryption. */
    static String removeSettings(String uri) {
        Matcher endpoint = ENDPOINT.matcher(uri);
        return uri.replaceFirst("/?(\\?.*)?$", "") + " "
                + (endpoint.find() ? endpoint.group(1).replaceFirst("/$", "") : "");
    }
}
