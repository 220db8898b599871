package io.varve.engine.log;

import java.util.List;

/** Consecutive log entries, read from {@code start}, which is known to lie on the chain. */
record Walk(LogPosition start, List<LogEntry> entries) {
    LogPosition getEnd() {
        return entries.isEmpty() ? start : entries.get(entries.size() - 1).getNextPosition();
    }

    /**
     * Returns whether the entries are part of the chain, given a root that was current after the walk (R6). Otherwise
     * trimming overtook the walk, and a gap or seal that it saw may be false.
     */
    boolean isValid(Root root) {
        return !start.isBefore(root.checkpoint())
                || entries.stream().anyMatch(entry -> entry.getNextPosition().equals(root.checkpoint()));
    }
}
