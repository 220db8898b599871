package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.protocol.Limits;
import io.varve.protocol.RequestId;
import io.varve.protocol.RequestValidator;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link Transaction}.
 *
 * @param lease how long the transaction outlives its last renewal, from one second to one hour
 * @param idempotencyKey the key of the commit. Naming it here lets a re-run of a committed job skip its uploads,
 *     lets a resolve of the key stop this run, and makes a {@link RejectedException} from beginning or staging hold for the
 *     whole job
 * @param requestId the caller's id for the commit, with the same effects
 */
public record TransactionOptions(
        Duration lease,
        @Nullable String idempotencyKey,
        @Nullable RequestId requestId) {
    public static final TransactionOptions DEFAULT =
            new TransactionOptions(Duration.ofMillis(Limits.DEFAULT_LEASE_MILLIS), null, null);

    public TransactionOptions {
        checkArgument(
                lease.toMillis() >= Limits.MIN_LEASE_MILLIS && lease.toMillis() <= Limits.MAX_LEASE_MILLIS,
                "Lease of %s ms is not between %s and %s",
                lease.toMillis(),
                Limits.MIN_LEASE_MILLIS,
                Limits.MAX_LEASE_MILLIS);
        if (idempotencyKey != null) {
            RequestValidator.validateName("Idempotency key", idempotencyKey);
        }
    }

    public TransactionOptions withLease(Duration value) {
        return new TransactionOptions(value, idempotencyKey, requestId);
    }

    public TransactionOptions withIdempotencyKey(@Nullable String value) {
        return new TransactionOptions(lease, value, requestId);
    }

    public TransactionOptions withRequestId(@Nullable RequestId value) {
        return new TransactionOptions(lease, idempotencyKey, value);
    }
}
