package io.varve.storage;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Parses store URIs for adapters. */
public final class StoreUris {
    private StoreUris() {}

    /** Like {@link URI#create}, but an error does not quote {@code text}, which might hold a secret. */
    public static URI parseUri(String text) {
        try {
            return new URI(text);
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(
                    "The store URI is malformed: " + e.getReason() + " at index " + e.getIndex());
        }
    }

    /** Returns the query parameters of {@code uri}. An error never quotes a value, which might be a secret. */
    public static Map<String, String> parseParameters(URI uri, List<String> allowedNames) {
        Map<String, String> parameters = new TreeMap<>();
        String query = uri.getQuery();
        for (String parameter : query == null ? new String[0] : query.split("&", -1)) {
            String[] fields = parameter.split("=", 2);
            if (!allowedNames.contains(fields[0])) {
                // Text that is no name may be the rest of a secret that contains '&'.
                String name = fields.length == 2 && fields[0].matches("[\\w-]+") ? " '" + fields[0] + "'" : "";
                throw new IllegalArgumentException("Store URI parameter" + name + " is not one of " + allowedNames);
            }
            if (fields.length != 2 || parameters.put(fields[0], fields[1]) != null) {
                throw new IllegalArgumentException("Store URI parameter '" + fields[0] + "' needs exactly one value");
            }
        }
        return parameters;
    }

    /**
     * Returns whether credentials may come from a role or a metadata service. With an {@code endpoint}, that takes {@code
     * credentials=chain}, so that a host's cloud identity is not presented to another server by default.
     */
    public static boolean usesCredentialChain(Map<String, String> parameters) {
        String source = parameters.getOrDefault("credentials", parameters.containsKey("endpoint") ? "static" : "chain");
        checkChoice("credentials", source, List.of("chain", "static"));
        return source.equals("chain");
    }

    /**
     * Returns whether {@code managed=true} declares each endpoint to be a service that never answers from another copy of the data. That
     * saves the marker's read after each write (R30), and so about 10 ms of each commit. It is off by default, because a node could then
     * acknowledge commits to a server that has come back empty or outdated. Turn it on for a private endpoint of a cloud's own service,
     * or for simulators that stand in for one. See journal/marker-by-head.md.
     */
    public static boolean isManaged(Map<String, String> parameters) {
        String value = parameters.getOrDefault("managed", "false");
        checkChoice("managed", value, List.of("true", "false"));
        if (parameters.containsKey("managed") && !parameters.containsKey("endpoint")) {
            throw new IllegalArgumentException("Store URI parameter 'managed' needs the parameter 'endpoint'");
        }
        return value.equals("true");
    }

    public static void checkChoice(String name, String value, List<String> choices) {
        if (!choices.contains(value)) {
            throw new IllegalArgumentException("Store URI parameter '" + name + "' must be one of " + choices);
        }
    }
}
