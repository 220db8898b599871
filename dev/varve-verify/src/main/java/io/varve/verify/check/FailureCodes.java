package io.varve.verify.check;

import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.verify.history.CallResult;
import org.jspecify.annotations.Nullable;

/** Classifies failure codes by their hundreds digit, as the protocol defines. */
final class FailureCodes {
    private FailureCodes() {}

    /** Whether {@code result} is an error that states something about the database or the request. */
    static boolean isRefusal(@Nullable CallResult result) {
        return hasClass(result, OutcomeClass.REFUSED) || hasClass(result, OutcomeClass.INVALID);
    }

    /** Whether {@code result} is an error that only says that the cluster gave no answer in time. */
    static boolean isUnavailability(@Nullable CallResult result) {
        return result instanceof CallResult.Thrown thrown
                && thrown.errorClass() != CallResult.ErrorClass.UNEXPECTED
                && thrown.code() != FailureCode.LEDGER_EXPIRED
                && !isStoppedByOtherRun(result)
                && (hasClass(result, OutcomeClass.UNCERTAIN) || hasClass(result, OutcomeClass.NOT_ADMITTED));
    }

    /** Whether {@code result} says that a fence of the key, or a cancellation of the request id, stopped the call. */
    static boolean isStoppedByOtherRun(@Nullable CallResult result) {
        return result instanceof CallResult.Thrown thrown
                && (thrown.code() == FailureCode.SUPERSEDED || thrown.code() == FailureCode.REQUEST_ID_IN_USE);
    }

    private static boolean hasClass(@Nullable CallResult result, OutcomeClass outcomeClass) {
        return result instanceof CallResult.Thrown thrown
                && thrown.code().getNumber() / 100 == outcomeClass.getNumber();
    }
}
