package io.varve.server.routing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.varve.engine.flow.CpuMeter;
import io.varve.protocol.BranchNames;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.InternalContext;
import io.varve.protocol.v1.Request;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Sends the time that this node's workers have spent for each database to its leader, which stores it as usage. Thread-safe. */
final class CpuReporter {
    private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int MAX_REPORT_DATABASE_COUNT = 1000;

    private final List<ShardRoute> routes;
    private final LeaderCaller leaderCaller;
    private final CpuMeter meter;

    CpuReporter(List<ShardRoute> routes, LeaderCaller leaderCaller, CpuMeter meter, EventLoop eventLoop) {
        this.routes = routes;
        this.leaderCaller = leaderCaller;
        this.meter = meter;
        meter.setListener(() -> eventLoop.execute(() -> eventLoop.schedule(REPORT_DELAY_NANOS, this::reportTimes)));
    }

    /** Sends one request to each shard that has any. Only a report that provably did not arrive is repeated, so none counts twice. */
    void reportTimes() {
        Map<String, Long> nanosByName = Maps.filterKeys(meter.takeTimes(), CpuReporter::isDatabaseName);
        Multimaps.index(nanosByName.keySet(), name -> Requests.getShard(name, routes.size()))
                .asMap()
                .forEach((shard, names) -> Iterables.partition(names, MAX_REPORT_DATABASE_COUNT)
                        .forEach(part -> sendReport(
                                routes.get(shard), Maps.toMap(part, name -> requireNonNull(nanosByName.get(name))))));
    }

    private void sendReport(ShardRoute route, Map<String, Long> nanosByName) {
        Request report = Request.newBuilder()
                .setDatabase(
                        BranchNames.getDatabase(nanosByName.keySet().iterator().next()))
                .setGetLogPosition(GetLogPosition.getDefaultInstance())
                .setInternal(InternalContext.newBuilder().putAllCpuTimeNs(nanosByName))
                .build();
        leaderCaller.callLeader(route, report).thenAccept(response -> {
            if (LeaderCaller.isUndelivered(response)) {
                nanosByName.forEach(meter::recordTime);
            }
        });
    }

    /** The other owners are tokens, and names from invalid requests. */
    private static boolean isDatabaseName(String owner) {
        try {
            RequestValidator.validateName("Database name", BranchNames.getDatabase(owner));
            return true;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }
}
