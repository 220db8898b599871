package io.varve.client;

import io.varve.protocol.v1.Failure;

/**
 * This run of a keyed job had no effect and never will, because its key was resolved, or another run failed, after it began. Another
 * run may still commit the job, so this is no {@link RejectedException}. Run the job again with the same key, and with a new request id
 * if you saved one. Do not call {@link Database#resolve}, which would stop the other runs too.
 */
public final class SupersededException extends VarveException {
    SupersededException(Failure failure) {
        super(failure.getCode(), failure.getMessage());
    }
}
