package io.varve.engine.store;

import io.varve.engine.format.StoreIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a process knows about its main store and about the nodes that share it.
 *
 * @param identity the store's identity at the start of the process. It has no adoption id if the process has not read it
 * @param host the host in the advertised address of the node
 * @param logStores the zones that the process was configured with
 * @param isOwnWriter whether the node with this id is known to have used this store
 * @param isPeerHost whether a node on this host is known to have used this store
 */
public record StoreLocation(
        StoreIdentity identity,
        String nodeId,
        String host,
        List<String> logStores,
        Predicate<String> isOwnWriter,
        Predicate<String> isPeerHost) {
    /** For a process without a node, which has no other store. */
    public static final StoreLocation UNKNOWN = forReader(StoreIdentity.getDefaultInstance());

    private static final Pattern ENDPOINT = Pattern.compile("[?&]endpoint=([^&]*)");

    public static StoreLocation forReader(StoreIdentity identity) {
        return new StoreLocation(identity, "", "", List.of(), writerId -> true, writerHost -> false);
    }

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

    /** Returns whether one of {@code uris} differs from {@code uri} only in its settings. */
    public static boolean containsLocation(List<String> uris, String uri) {
        return uris.stream().map(StoreLocation::removeSettings).anyMatch(removeSettings(uri)::equals);
    }

    /** Returns the parts of {@code uri} that select the objects, without settings such as credentials and encryption. */
    public static String removeSettings(String uri) {
        Matcher endpoint = ENDPOINT.matcher(uri);
        return removeQuery(uri) + " " + (endpoint.find() ? endpoint.group(1).replaceFirst("/$", "") : "");
    }

    /** Returns the bucket and prefix, or the directory, of {@code uri}. */
    public static String removeQuery(String uri) {
        return uri.replaceFirst("/?(\\?.*)?$", "");
    }
}
