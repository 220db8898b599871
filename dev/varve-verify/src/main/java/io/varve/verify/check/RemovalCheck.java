package io.varve.verify.check;

import static io.varve.verify.check.Violation.Kind.STALE_PRECONDITION;
import static io.varve.verify.check.Violation.Kind.UNJUSTIFIED_REFUSAL;

import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.RecordedCall;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks R19 for drops and expiries. One with an observed version applies exactly if the database was not created after that
 * version. One by name never has a conflict.
 */
final class RemovalCheck {
    private final DatabaseHistory database;

    private RemovalCheck(DatabaseHistory database) {
        this.database = database;
    }

    static void checkRemovals(DatabaseHistory database) {
        RemovalCheck check = new RemovalCheck(database);
        for (RecordedCall call : database.calls()) {
            if (call.call() instanceof ClientCall.Drop drop) {
                check.checkCall(call, drop.observedVersion());
            } else if (call.call() instanceof ClientCall.Expire expire) {
                check.checkCall(call, expire.observedVersion());
                check.checkAbsence(call);
            }
        }
    }

    private void checkCall(RecordedCall call, @Nullable Long observedVersion) {
        if (call.result() instanceof CallResult.Thrown thrown) {
            Long currentVersion = thrown.currentVersion();
            if (currentVersion != null && (observedVersion == null || !mayBeCreated(observedVersion, currentVersion))) {
                reportViolation(UNJUSTIFIED_REFUSAL, "The name had no other database than the caller saw", call);
            }
        } else if (observedVersion != null && isCreated(observedVersion, getResultVersion(call))) {
            reportViolation(STALE_PRECONDITION, "A removal applied to a database that its caller had not seen", call);
        }
    }

    /** {@link RefusalCheck} judges the absence that a drop reports. */
    private void checkAbsence(RecordedCall call) {
        if (call.hasError(FailureCode.DATABASE_NOT_FOUND)
                && !database.timeline().mayBeAbsent(call.invokeNanos(), call.completeNanos())) {
            reportViolation(UNJUSTIFIED_REFUSAL, "The database existed throughout the call", call);
        }
    }

    /** Returns a version of the database to which {@code call} applied, or -1. */
    private static long getResultVersion(RecordedCall call) {
        if (call.result() instanceof CallResult.Horizon horizon) {
            return horizon.version();
        }
        return call.result() instanceof CallResult.Receipt receipt ? receipt.version() : -1;
    }

    private boolean isCreated(long afterVersion, long maxVersion) {
        return LongStream.rangeClosed(afterVersion + 1, maxVersion).anyMatch(database.log()::isCreation);
    }

    private boolean mayBeCreated(long afterVersion, long maxVersion) {
        return isCreated(afterVersion, maxVersion)
                || LongStream.rangeClosed(afterVersion + 1, maxVersion)
                        .anyMatch(version -> database.log().findWriter(version) == null);
    }

    private void reportViolation(Violation.Kind kind, String problem, RecordedCall call) {
        database.context().reportViolation(kind, problem, call);
    }
}
