package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.SourcePolicy;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SetPolicy;
import java.util.Objects;

/**
 * What a name may answer while it is an incomplete copy of another database (R8, R89). Its source can hold the commit of any key or id,
 * so a refusal or a cancellation here could be untrue. Such a request is not admitted, which leaves no record.
 *
 * <table>
 *   <caption>The states</caption>
 *   <tr><td>An import or an update is unfinished</td><td>Only its pages, a drop and a policy change are admitted</td></tr>
 *   <tr><td>The copy awaits the source's final version</td><td>Replays, removals and holds are admitted too</td></tr>
 *   <tr><td>Otherwise</td><td>All are, and the policy decides whether it is read-only</td></tr>
 * </table>
 */
public final class CopyState {
    private final String name;
    private final DatabaseEntry stored;

    private CopyState(String name, DatabaseEntry stored) {
        this.name = name;
        this.stored = stored;
    }

    public static CopyState readState(IndexView view, String name) {
        return new CopyState(
                name, Objects.requireNonNullElse(Databases.findEntry(view, name), DatabaseEntry.getDefaultInstance()));
    }

    /** Returns whether the name has part of a backup whose commits this cluster has no record of. */
    public boolean isImportingOutcomes() {
        return stored.hasPendingUpdate()
                || (stored.hasPendingImport() && !DatabaseImport.isOwnRestore(stored.getPendingImport()));
    }

    /** Throws while the outcomes under the name are only partly imported. */
    public void checkAdmission(Request request) {
        if (isImportingOutcomes()
                && !(request.hasRestorePage() || request.hasDropDatabase() || request.hasSetPolicy())) {
            throw new FailureException(
                    FailureCode.UNFINISHED_RESTORE,
                    "Database '" + name + "' has an unfinished restore from a backup; finish it or drop the database");
        }
    }

    /** Throws if {@code request}, which is no replay, must not be decided here. */
    public void checkExecution(Request request) {
        if (stored.getAwaitsFinalVersion() && ReadOnly.isWrite(request)) {
            throw newIncompleteCopyException();
        }
        // The source can fence a key after its last backup, so each run from before the update counts as fenced.
        if (stored.hasUpdateTimeUs()
                && !request.getIdempotencyKey().isEmpty()
                && request.hasRunStart()
                && request.getRunStart().getShardTimeUs() < stored.getUpdateTimeUs()) {
            throw new FailureException(
                    FailureCode.SUPERSEDED,
                    "This run began before database '%s' was moved here, and its key may have been resolved in the other cluster. It has no effect. Run the job again"
                            .formatted(name));
        }
    }

    /** Returns {@code resolution}, unless the source may have the commit that it denies. */
    public Response checkResolution(Response resolution) {
        if (stored.getAwaitsFinalVersion() && resolution.getOutcome().getState() != OutcomeReport.State.COMMITTED) {
            throw newIncompleteCopyException();
        }
        return resolution;
    }

    /** Returns {@code lookup}, but "not found" for a cancelled job that the source may have committed since. */
    public Response qualifyLookup(Response lookup) {
        if (!stored.getAwaitsFinalVersion() || lookup.getOutcome().getState() != OutcomeReport.State.CANCELLED) {
            return lookup;
        }
        return lookup.toBuilder()
                .setOutcome(lookup.getOutcome().toBuilder()
                        .setState(OutcomeReport.State.NOT_FOUND)
                        .setExplanation(
                                newIncompleteCopyException().getFailure().getMessage()))
                .build();
    }

    /** Gives {@code database}, which an update completes, the policy of its source. A staging copy keeps its own. */
    static void adoptPolicy(Decision decision, Request request, DatabaseEntry.Builder database, SourcePolicy source) {
        if (request.getRestorePage().getSourceDatabase().isEmpty()) {
            database.setAwaitsFinalVersion(!source.getIsFinal()).setUpdateTimeUs(decision.getLeaderUptimeMicros());
            CopiedPolicies.adoptPolicy(decision, request.getDatabase(), source.getPolicy());
        }
    }

    /** Refuses a policy change that would make an incomplete copy writable, unless it is forced. */
    static void applyPolicyChange(Decision decision, String name, SetPolicy change) {
        DatabaseEntry stored = readState(decision.getView(), name).stored;
        boolean endsReadOnly = change.getRemove()
                || (change.getSettings().hasReadOnly() && !change.getSettings().getReadOnly());
        if (change.hasDatabasePrefix() || !endsReadOnly || !stored.getAwaitsFinalVersion()) {
            return;
        }
        if (!change.getForce() || stored.hasPendingUpdate()) {
            throw new FailureException(
                    FailureCode.DATABASE_READ_ONLY,
                    stored.hasPendingUpdate()
                            ? "Database '%s' has an unfinished update; run 'varve backup restore --update' again"
                                    .formatted(name)
                            : ("Database '%s' is a copy at version %d, and its source may have later versions. Make the source read-only, back it up, and update this copy. "
                                            + "If the source is lost, 'varve policy set --read-write --force' gives those versions up")
                                    .formatted(name, stored.getVersion()));
        }
        Databases.putDatabase(decision, name, stored.toBuilder().clearAwaitsFinalVersion());
    }

    private FailureException newIncompleteCopyException() {
        return new FailureException(
                FailureCode.UNFINISHED_RESTORE,
                "Database '%s' is a read-only copy that does not have the final version of its source yet"
                        .formatted(name));
    }
}
