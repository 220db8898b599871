package io.varve.verify.check;

import io.varve.verify.history.RecordedCall;
import java.util.List;

/** The calls to one database, in the order of their invocation, and what follows from them. */
record DatabaseHistory(
        RunContext context,
        List<RecordedCall> calls,
        VersionLog log,
        Timeline timeline,
        Retention retention,
        DatabaseModel model) {
    /** Reconstructs the database, and reports the contradictions that this meets. */
    static DatabaseHistory reconstructFrom(RunContext context, List<RecordedCall> calls) {
        VersionLog log = new VersionLog(context, calls);
        Timeline timeline = new Timeline(context, calls, log);
        return new DatabaseHistory(
                context,
                calls,
                log,
                timeline,
                new Retention(context, calls, timeline),
                new DatabaseModel(context, log, timeline.observed.getMaximum()));
    }
}
