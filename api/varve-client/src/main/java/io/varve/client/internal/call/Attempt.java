package io.varve.client.internal.call;

import io.varve.client.internal.flow.CreditWait;
import io.varve.client.internal.routing.Router;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One transmission of a request. Its {@link RetryLoop} guards the fields that are not final or volatile. */
final class Attempt {
    final Router.Selection selection;
    final long sendNanos;

    /** Whether a claim on the retry budget paid for it. */
    final boolean isClaimed;

    /** Whether it only asks for a credit. It cannot have an effect, and a grant starts another attempt that carries the request. */
    boolean isCreditRequest;

    /** The time from the request for its credit until this attempt. */
    long creditWaitNanos;

    CreditWait creditWait = CreditWait.NONE;

    volatile @Nullable CompletableFuture<Response> call;

    @Nullable
    FailureCode failureCode;

    /** After a failure, when the backoff ends. */
    long retryNanos;

    Attempt(Router.Selection selection, long sendNanos, boolean isClaimed) {
        this.selection = selection;
        this.sendNanos = sendNanos;
        this.isClaimed = isClaimed;
    }
}
