package io.varve.server.placement;

import io.varve.protocol.v1.Member;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Keeps the measured budget of the links after the nodes that measured it have left. Often only the leader of a busy database has
 * saturated its link, and its successor would otherwise have to do so again. Confined to the control loop.
 */
final class LinkBudgetMemory {
    private static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(1);

    private Set<String> measuringIds = Set.of();
    private long budget = Long.MAX_VALUE;
    private long measurementMillis;

    /** Returns {@code measuredBudget} of the live {@code members}, or else an earlier one. {@link Long#MAX_VALUE} stands for none. */
    long updateBudget(List<Member> members, long measuredBudget, long nowMillis) {
        if (measuredBudget != Long.MAX_VALUE) {
            measuringIds = members.stream()
                    .filter(member -> member.getCapacity().getLinkBytesPerSecond() > 0)
                    .map(member -> member.getNode().getId())
                    .collect(Collectors.toSet());
            budget = measuredBudget;
            measurementMillis = nowMillis;
        } else if (nowMillis - measurementMillis >= RETENTION_MILLIS
                // A node that is still live has withdrawn its measurement.
                || members.stream()
                        .anyMatch(
                                member -> measuringIds.contains(member.getNode().getId()))) {
            budget = Long.MAX_VALUE;
        }
        return budget;
    }
}
