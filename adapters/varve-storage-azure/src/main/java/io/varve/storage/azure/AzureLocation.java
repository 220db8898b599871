package io.varve.storage.azure;

import io.varve.storage.StoreKeys;
import io.varve.storage.StoreUris;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A parsed {@code azure://} URI.
 *
 * @param prefix empty, or ends in {@code /}
 * @param endpoint the URL of the account's Blob service
 * @param isManaged whether the endpoint is the default one, or is declared to be a managed service
 * @param allowsIdentity whether a workload or managed identity may be used, which may query a metadata service
 */
record AzureLocation(
        String account, String container, String prefix, String endpoint, boolean isManaged, boolean allowsIdentity) {
    private static final Pattern ADDRESS = Pattern.compile("([a-z0-9]{3,24})/([a-z0-9][a-z0-9-]{2,62})(?:/(.+?))?/?");

    static AzureLocation parseUri(URI uri) {
        Map<String, String> parameters = StoreUris.parseParameters(uri, List.of("endpoint", "managed", "credentials"));
        Matcher address = ADDRESS.matcher(uri.getAuthority() + uri.getPath());
        if (!address.matches() || uri.getFragment() != null) {
            throw new IllegalArgumentException(
                    "An Azure store URI must have the form azure://account/container[/prefix][?endpoint=URL],"
                            + " with lowercase names of at least 3 characters and no credentials");
        }
        String account = address.group(1);
        String prefix = address.group(3) == null ? "" : address.group(3) + "/";
        StoreKeys.checkPrefix(prefix);
        String endpoint = parameters.getOrDefault("endpoint", getDefaultEndpoint(account));
        if (!endpoint.matches("https?://[^/?#@\\s]+(/" + account + ")?/?")) {
            throw new IllegalArgumentException(
                    "An Azure endpoint must have the form http[s]://host[:port[/" + account + "]]");
        }
        // Without a port, the SDK takes the path for a container and drops it.
        URI url = StoreUris.parseUri(endpoint);
        if (url.getPath().length() > 1 && url.getPort() < 0) {
            throw new IllegalArgumentException("Azure endpoint '%s' has a path, and so needs a port: %s://%s:%d%s"
                    .formatted(
                            endpoint,
                            url.getScheme(),
                            url.getAuthority(),
                            url.getScheme().equals("https") ? 443 : 80,
                            url.getPath()));
        }
        if (endpoint.contains("//" + account + "-secondary.")) {
            throw new IllegalArgumentException(
                    "Azure endpoint '" + endpoint + "' is a secondary region, whose reads can miss completed writes");
        }
        boolean isManaged = StoreUris.isManaged(parameters) || endpoint.equals(getDefaultEndpoint(account));
        return new AzureLocation(
                account, address.group(2), prefix, endpoint, isManaged, StoreUris.usesCredentialChain(parameters));
    }

    private static String getDefaultEndpoint(String account) {
        return "https://" + account + ".blob.core.windows.net";
    }
}
