package io.varve.engine.log;

/** The leader stopped before a record was known to be durable. The record may still be part of the log (R5). */
public final class LeadershipLostException extends RuntimeException {
    public LeadershipLostException(String message) {
        super(message, null, false, false);
    }
}
