package io.varve.cli.outcome;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.client.RequestIdentity;
import io.varve.protocol.RequestId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name an earlier mutation. */
final class IdentityOptions {
    @Option(names = "--request-id", paramLabel = "ID", description = "The id of the request.")
    private @Nullable RequestId requestId;

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description =
                    "The key of the request. Give it if there was one: another process may have committed the job.")
    private @Nullable String idempotencyKey;

    RequestIdentity getIdentity() {
        checkArgument(requestId != null || idempotencyKey != null, "--request-id or --idempotency-key is required");
        return new RequestIdentity(requestId, idempotencyKey);
    }
}
