package io.varve.verify.history;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.FailureCode;
import org.jspecify.annotations.Nullable;

/** A call with its result. An open call has no result, and its completion time is {@link Long#MAX_VALUE}. */
public record RecordedCall(
        String process,
        long id,
        String database,
        ClientCall call,
        long wallClockMillis,
        long invokeNanos,
        long completeNanos,
        @Nullable CallResult result) {

    public boolean hasError(CallResult.ErrorClass errorClass) {
        return result instanceof CallResult.Thrown thrown
                && thrown.errorClass() == errorClass
                && !isRetryableConflict();
    }

    /** Whether the call is an attempt of a job that met a conflict, which is no outcome of that job yet (R9). */
    public boolean isRetryableConflict() {
        return call instanceof ClientCall.CommitEdits commit
                && !commit.jobArguments().isEmpty()
                && result instanceof CallResult.Thrown thrown
                && Failures.isConflict(thrown.code());
    }

    /** A resume adopts the key of its transaction, even if the call names none. */
    public boolean isResume() {
        return call instanceof ClientCall.TransactionCall step && step.step() == ClientCall.TransactionStep.RESUME;
    }

    public boolean hasError(FailureCode code) {
        return result instanceof CallResult.Thrown thrown && thrown.code() == code;
    }

    /** Returns the result or, for a lookup, the result that it found. */
    public @Nullable CallResult getReportedResult() {
        return result instanceof CallResult.LedgerState state ? state.result() : result;
    }

    /** Returns the commit that the result or the exception carries. */
    public CallResult.@Nullable Receipt findReceipt() {
        CallResult reported = getReportedResult();
        if (reported instanceof CallResult.Thrown thrown) {
            return thrown.existingCommit();
        }
        return reported instanceof CallResult.Receipt receipt ? receipt : null;
    }
}
