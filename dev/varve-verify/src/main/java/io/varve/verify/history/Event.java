package io.varve.verify.history;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;

/** One line of a history. Times are nanoseconds on a clock that all recording processes share. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event permits Event.Invoke, Event.Complete, Marker, StoreAudit, CheckOptions {
    /**
     * Recorded before the call sends anything.
     *
     * @param id unique within {@code process}
     * @param wallClockMillis the caller's own clock, which gives the age of a saved request id
     */
    record Invoke(
            String process,
            long id,
            long timeNanos,
            long wallClockMillis,
            String database,
            @JsonSetter(nulls = Nulls.FAIL) ClientCall call)
            implements Event {}

    /** Recorded after the call has returned. */
    record Complete(
            String process,
            long id,
            long timeNanos,
            @JsonSetter(nulls = Nulls.FAIL) CallResult result) implements Event {}
}
