package io.varve.bench.verify;

import io.varve.bench.load.LoggedOperation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Checks that no request to a database misses a version that another had returned before it was sent (P1 and P2). */
final class RealTimeOrder {
    private RealTimeOrder() {}

    /** Each of {@code replies} {@linkplain LoggedOperation#showsVersion shows a version}, and their times are of one clock. */
    static List<String> findViolations(List<LoggedOperation> replies) {
        List<LoggedOperation> byCompletion = new ArrayList<>(replies);
        byCompletion.sort(Comparator.comparingLong(LoggedOperation::getCompletionMicros));
        List<LoggedOperation> bySend = new ArrayList<>(replies);
        bySend.sort(Comparator.comparingLong(LoggedOperation::getSendMicros));
        List<String> violations = new ArrayList<>();
        int completedCount = 0;
        long knownVersion = 0;
        for (LoggedOperation reply : bySend) {
            while (completedCount < byCompletion.size()
                    && byCompletion.get(completedCount).getCompletionMicros() < reply.getSendMicros()) {
                knownVersion = Math.max(
                        knownVersion, byCompletion.get(completedCount++).getShownVersion());
            }
            if (reply.getShownVersion() < knownVersion + (reply.isCommit() ? 1 : 0)) {
                violations.add("a " + reply.getKind() + " returned version " + reply.getShownVersion()
                        + ", though it was sent after a reply with version " + knownVersion);
            }
        }
        return violations;
    }
}
