package io.varve.server.monitoring;

import io.varve.protocol.v1.ActivitySample;
import io.varve.protocol.v1.NodeActivity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;

/**
 * What the nodes report about the store, beyond their readiness and their commits.
 *
 * @param failedReadShare of the recent block reads
 * @param throttledShare of the recent store requests
 * @param checkpointStallSeconds by shard, for those whose checkpoint is overdue
 * @param lostHistoryShards those whose log lacks a position that a client has seen (R44)
 */
record HealthSignals(
        double failedReadShare,
        double throttledShare,
        Map<Integer, Integer> checkpointStallSeconds,
        boolean isLogRedundancyReduced,
        Set<Integer> lostHistoryShards) {
    /** A read fails only after its retries, so a few seconds can pass without an answer. */
    private static final int SAMPLE_COUNT = 10;

    static HealthSignals mergeActivities(List<NodeActivity> activities) {
        List<ActivitySample> recent = new ArrayList<>();
        Map<Integer, Integer> stalls = new TreeMap<>();
        Set<Integer> lostHistoryShards = new TreeSet<>();
        for (NodeActivity activity : activities) {
            int count = activity.getSamplesCount();
            recent.addAll(activity.getSamplesList().subList(Math.max(0, count - SAMPLE_COUNT), count));
            stalls.putAll(activity.getCheckpointStallSecondsMap());
            lostHistoryShards.addAll(activity.getLostHistoryShardsList());
        }
        return new HealthSignals(
                computeShare(recent, ActivitySample::getFailedBlockReadRate, ActivitySample::getBlockReadRate),
                computeShare(recent, ActivitySample::getThrottledRequestRate, ActivitySample::getStoreRequestRate),
                stalls,
                activities.stream().anyMatch(NodeActivity::getIsLogRedundancyReduced),
                lostHistoryShards);
    }

    private static double computeShare(
            List<ActivitySample> samples,
            ToDoubleFunction<ActivitySample> part,
            ToDoubleFunction<ActivitySample> total) {
        double partSum = samples.stream().mapToDouble(part).sum();
        return partSum == 0
                ? 0
                : partSum
                        / Math.max(partSum, samples.stream().mapToDouble(total).sum());
    }
}
