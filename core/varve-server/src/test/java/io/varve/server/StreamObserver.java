package io.varve.server;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import io.varve.engine.stream.StreamLayout;
import io.varve.simulator.Operation;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.StoreRequest;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Watches the store for what nodes do to each other's streams. */
final class StreamObserver {
    private record SlotRead(SimulatedProcess reader, StreamLayout.SlotId slot) {}

    /** The processes in whose stream another process has written, which can only be a seal. */
    final Set<SimulatedProcess> sealedProcesses = new LinkedHashSet<>();

    private final Map<Long, SimulatedProcess> writersByStream = new HashMap<>();
    private final Table<SimulatedProcess, StreamLayout.SlotId, Long> readBytes = HashBasedTable.create();
    private final Map<StreamLayout.SlotId, Long> segmentBytes = new HashMap<>();
    private final Multiset<SlotRead> slotReads = HashMultiset.create();

    /** The nodes of {@code cluster} must not have started. */
    StreamObserver(VirtualCluster cluster) {
        cluster.testbed.store().getFaults().addObserver(this::recordRequest);
    }

    void clearSlotReads() {
        slotReads.clear();
    }

    /** Returns how often a node has requested a slot of {@code writer}, on average over the slots that it has requested. */
    double computeReadsPerSlot(SimulatedProcess writer) {
        return slotReads.entrySet().stream()
                .filter(entry -> writer.equals(
                        writersByStream.get(entry.getElement().slot().streamId())))
                .mapToInt(Multiset.Entry::getCount)
                .average()
                .orElseThrow();
    }

    void observeReads(VirtualProcess reader) {
        reader.store.observeReads((key, object) -> StreamLayout.parseSlotKey(key)
                .ifPresent(slot -> {
                    readBytes.row(reader).merge(slot, (long) object.bytes().remaining(), Long::sum);
                    segmentBytes.merge(slot, object.objectSize(), Math::max);
                }));
    }

    /** Returns the most that one other node has read of the stream of {@code writer}, as a multiple of the segments that it touched. */
    double computeMaxReadRatio(SimulatedProcess writer) {
        return readBytes.rowKeySet().stream()
                .filter(reader -> !reader.equals(writer))
                .mapToDouble(reader -> {
                    Map<StreamLayout.SlotId, Long> reads = Maps.filterKeys(
                            readBytes.row(reader), slot -> writer.equals(writersByStream.get(slot.streamId())));
                    return (double) reads.values().stream()
                                    .mapToLong(Long::longValue)
                                    .sum()
                            / (double) reads.keySet().stream()
                                    .mapToLong(segmentBytes::get)
                                    .sum();
                })
                .max()
                .orElseThrow();
    }

    private void recordRequest(StoreRequest request) {
        if (request.isCreation()) {
            StreamLayout.parseRecordKey(request.key()).ifPresent(id -> writersByStream.put(id, request.sender()));
        }
        StreamLayout.parseSlotKey(request.key()).ifPresent(slot -> {
            SimulatedProcess writer = writersByStream.get(slot.streamId());
            if (!request.sender().equals(writer) && request.operation() == Operation.PUT) {
                sealedProcesses.add(writer);
            } else if (!request.sender().equals(writer) && request.operation() == Operation.GET) {
                slotReads.add(new SlotRead(request.sender(), slot));
            }
        });
    }
}
