package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.util.List;

/**
 * Names a cluster and some of its nodes: {@code varve://CLUSTER_ID@HOST:PORT,...}, or only {@code HOST:PORT,...}.
 *
 * @param clusterId empty if the text has only addresses
 */
public record ConnectionString(String clusterId, List<String> endpoints) {
    static final int CLUSTER_ID_LENGTH = 16;
    private static final String SCHEME = "varve://";
    private static final CharMatcher HEX_DIGITS =
            CharMatcher.inRange('0', '9').or(CharMatcher.inRange('a', 'f')).precomputed();

    /** Parses the form that {@link #toString} returns, or throws {@link IllegalArgumentException}. */
    public static ConnectionString parse(String text) {
        String addresses = text.strip();
        String clusterId = "";
        if (addresses.startsWith(SCHEME)) {
            int separatorIndex = addresses.indexOf('@');
            checkArgument(
                    separatorIndex >= 0, "Connection string '%s' is not varve://CLUSTER_ID@HOST:PORT,...", addresses);
            clusterId = checkClusterId(addresses.substring(SCHEME.length(), separatorIndex));
            addresses = addresses.substring(separatorIndex + 1);
        }
        return new ConnectionString(
                clusterId,
                Splitter.on(',')
                        .trimResults()
                        .splitToStream(addresses)
                        .map(ConnectionString::checkEndpoint)
                        .distinct()
                        .toList());
    }

    /** Returns {@code clusterId}, or throws {@link IllegalArgumentException} if it is malformed. */
    public static String checkClusterId(String clusterId) {
        checkArgument(
                clusterId.length() == CLUSTER_ID_LENGTH && HEX_DIGITS.matchesAllOf(clusterId),
                "Cluster id '%s' is not 16 lowercase hexadecimal digits",
                clusterId);
        return clusterId;
    }

    /** Adds {@code newClusterId}, unless it is empty. Throws {@link IllegalArgumentException} if this names another cluster. */
    public ConnectionString withClusterId(String newClusterId) {
        if (newClusterId.isEmpty()) {
            return this;
        }
        checkArgument(
                clusterId.isEmpty() || clusterId.equals(newClusterId),
                "The connection string names cluster %s, but the cluster id is set to %s",
                clusterId,
                newClusterId);
        return new ConnectionString(checkClusterId(newClusterId), endpoints);
    }

    private static String checkEndpoint(String endpoint) {
        HostAndPort address = HostAndPort.fromString(endpoint);
        checkArgument(
                address.hasPort()
                        && !address.getHost().isEmpty()
                        && CharMatcher.anyOf("@/").matchesNoneOf(endpoint),
                "Endpoint '%s' is not HOST:PORT",
                endpoint);
        return endpoint;
    }

    @Override
    public String toString() {
        return (clusterId.isEmpty() ? "" : SCHEME + clusterId + "@") + String.join(",", endpoints);
    }
}
