package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.client.VarveClient;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.Token;
import java.io.Serializable;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** How the driver and the executors reach a cluster. Each of them reads the files itself. */
record Connection(
        String endpoints,
        boolean requiresTls,
        @Nullable String caFile,
        @Nullable String token,
        @Nullable String tokenFile)
        implements Serializable {
    /** Takes what is null from the driver's environment, as the command line does. */
    static Connection create(
            String endpoints,
            boolean requiresTls,
            @Nullable String caFile,
            @Nullable String token,
            @Nullable String tokenFile) {
        checkArgument(token == null || tokenFile == null, "Both of the options 'token' and 'tokenFile' are set");
        Credentials defaults = Credentials.fromEnvironment();
        String trusted = caFile == null ? formatPath(defaults.caFile()) : caFile;
        if (token != null || tokenFile != null) {
            return new Connection(endpoints, requiresTls, trusted, token, tokenFile);
        }
        Token defaultToken = defaults.token();
        return new Connection(
                endpoints,
                requiresTls,
                trusted,
                defaultToken == null ? null : defaultToken.getSecret(),
                formatPath(defaults.tokenFile()));
    }

    VarveClient createClient() {
        return VarveClient.builder()
                .endpoints(endpoints)
                .credentials(new Credentials(
                        requiresTls || caFile != null,
                        caFile == null ? null : Path.of(caFile),
                        token == null ? null : Token.parse(token),
                        tokenFile == null ? null : Path.of(tokenFile)))
                .build();
    }

    /** Omits the token, because Spark logs plans and tasks. */
    @Override
    public String toString() {
        return endpoints;
    }

    private static @Nullable String formatPath(@Nullable Path path) {
        return path == null ? null : path.toAbsolutePath().toString();
    }
}
