package io.varve.verify.workload;

/** The relative frequency of each action. */
public enum Mix {
    /** Every action. */
    ALL,
    /** Mostly appends, and nothing that the rules allow to be uncertain while a leader answers. */
    COMMITS,
    /** Mostly jobs, saved request ids and their re-sends. */
    RETRIES,
    /** Mostly staged transactions. */
    IMPORTS,
    /** Mostly transactions that are held for about as long as their lease. */
    LEASES;

    int getWeight(Action action) {
        return switch (this) {
            case ALL -> getBaseWeight(action);
            case IMPORTS -> action == Action.IMPORT ? 100 : getBaseWeight(action);
            case LEASES -> action == Action.LEASE_RACE ? 100 : getBaseWeight(action);
            case COMMITS ->
                switch (action) {
                    case APPEND -> 800;
                    case JOB, READ_VERSION, CONDITIONAL_COMMIT -> 60;
                    case REPLACE_BLOCKS, CLEAR_TABLE, READ_LATEST, READ_OLD, READ_HISTORY -> 10;
                    default -> 0;
                };
            case RETRIES ->
                switch (action) {
                    case JOB, CONTESTED_JOB, SAVED_REQUEST, SHARED_REQUEST, RESEND -> 8 * getBaseWeight(action);
                    default -> getBaseWeight(action);
                };
        };
    }

    private static int getBaseWeight(Action action) {
        return switch (action) {
            case LEASE_RACE -> 1;
            case UPLOAD, RECREATE, TAKE_OVER, TAG, RESTORE, EXPIRE, WATCH -> 2;
            case METADATA, SLOW_JOB, ABANDONED_COMMIT, STAGED_REWRITE, DELETE_JOB, CLEAR_TABLE, READ_HISTORY -> 3;
            case REPLACE_BLOCKS, JOB, IMPORT, CONSUME, READ_LATEST, READ_OLD -> 5;
            case APPEND, CONDITIONAL_COMMIT, CONTESTED_JOB, SAVED_REQUEST, SHARED_REQUEST, RESEND, READ_VERSION -> 10;
        };
    }
}
