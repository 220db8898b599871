package io.varve.server;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveException;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.QueuedWork;
import io.varve.engine.flow.RequestMemory;
import io.varve.engine.flow.TenantTask;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.BlockRemoval;
import io.varve.protocol.v1.CopyRows;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.KeyFilter;
import io.varve.protocol.v1.PlanScan;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.routing.ErrorResponses;
import io.varve.table.ChangePlanner;
import io.varve.table.DuckDbPlan;
import io.varve.table.ScanFilter;
import io.varve.table.ScanPlanner;
import io.varve.table.TableException;
import io.varve.table.TableSnapshot;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Answers {@code plan_scan}, {@code plan_upsert}, {@code plan_changes} and {@code copy_rows} with the code that Java clients run themselves. It is a client
 * of its own node that only reads, and its CPU time and memory count as the database's.
 */
final class TablePlanning {
    /** The heap of an object or an array in a JSON tree, with its collection. */
    private static final int CONTAINER_BYTES = 160;

    /** The heap of a member or an element in a JSON tree. */
    private static final int MEMBER_BYTES = 64;

    /** The number of copies of a block that a task usually holds: stored, decompressed, in vectors and, in a copy, encoded again. */
    private static final int BLOCK_COPY_COUNT = 6;

    private final RequestHandler node;
    private final FlowControl flowControl;
    private final Environment environment;

    TablePlanning(RequestHandler node, FlowControl flowControl, Environment environment) {
        this.node = node;
        this.flowControl = flowControl;
        this.environment = environment;
    }

    /** Returns a future that never fails. */
    CompletableFuture<Response> executeRequest(Request request) {
        QueuedWork.Lane lane = request.hasPlanScan() ? QueuedWork.Lane.READ : QueuedWork.Lane.BULK;
        Response shedResponse = flowControl.workerQueue().findShedResponse(Requests.getOwner(request), lane);
        if (shedResponse != null) {
            return CompletableFuture.completedFuture(shedResponse);
        }
        MemoryPool.Reservation reservation = flowControl.memoryPool().newPlanReservation(request);
        if (!reservation.tryResize(RequestMemory.estimateBytes(request))) {
            return CompletableFuture.completedFuture(reservation.describeRefusal());
        }
        TenantTask task = flowControl.newTask(request, lane);
        return task.runBlocking(estimateInitialBytes(request), () -> answerRequest(task, request))
                .whenComplete((response, error) -> reservation.release())
                .exceptionally(ErrorResponses::describeError)
                // A filter only saves reads, so a query whose plan can never fit runs without one.
                .thenApply(response -> request.hasPlanScan() && Failures.hasCode(response, FailureCode.TOO_LARGE)
                        ? Response.newBuilder()
                                .setKeyFilter(KeyFilter.getDefaultInstance())
                                .build()
                        : response);
    }

    /** A low estimate costs a restart if memory is short, and a high one costs concurrency. */
    private static long estimateInitialBytes(Request request) {
        BlockRemoval removal = request.getCopyRows().getRemoval();
        long blockBytes = Stream.concat(Stream.of(removal), removal.getMergedBlocksList().stream())
                .mapToLong(block -> Integer.toUnsignedLong(block.getUncompressedSize()))
                .sum();
        return 2 * TaskClient.PAGE_BYTES + BLOCK_COPY_COUNT * (blockBytes + request.getSerializedSize());
    }

    private Response answerRequest(TenantTask task, Request request) {
        // The reads witness the caller's positions, so a HISTORY_LOST is the caller's own (R44).
        RequestHandler handler = read -> node.handle(read.toBuilder()
                .clearWitnessedPositions()
                .addAllWitnessedPositions(request.getWitnessedPositionsList())
                .build());
        try {
            return TaskClient.runWork(
                    handler, environment, task, request.getDatabase(), database -> computeResponse(database, request));
        } catch (VarveException e) {
            return Failures.newResponse(e.getCode(), String.valueOf(e.getMessage()));
        } catch (TableException | IllegalArgumentException e) {
            return Failures.newResponse(FailureCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
        }
    }

    private static Response computeResponse(Database database, Request request) {
        Response.Builder response = Response.newBuilder();
        if (request.hasPlanUpsert()) {
            response.setUpsertPlan(ChangePlanner.planUpsert(database, request.getPlanUpsert()));
        } else if (request.hasCopyRows()) {
            CopyRows copy = request.getCopyRows();
            response.setEncodedRows(ChangePlanner.copyRows(database.getSnapshot(copy.getVersion()), copy));
        } else if (request.hasPlanChanges()) {
            response.setChangePlan(ChangePlanner.planChanges(database, request.getPlanChanges()));
        } else {
            response.setKeyFilter(findFilter(database, request.getPlanScan()));
        }
        return response.build();
    }

    /** Each object of the tree follows one of four characters, so this is an upper bound for any text. */
    private static long estimateTreeBytes(String json) {
        return json.chars()
                .mapToLong(character -> switch (character) {
                    case '{', '[' -> CONTAINER_BYTES;
                    case ':', ',' -> MEMBER_BYTES;
                    default -> Character.BYTES;
                })
                .sum();
    }

    private static KeyFilter findFilter(Database database, PlanScan scan) {
        WorkMeter.reserveBytes(estimateTreeBytes(scan.getDuckdbPlan()));
        Supplier<Snapshot> snapshot = Suppliers.memoize(() -> database.getSnapshot(scan.getVersion()));
        Map<String, Supplier<TableSnapshot>> joinedTables = Maps.transformValues(
                scan.getJoinedTablesMap(), table -> () -> TableSnapshot.open(snapshot.get(), table));
        AtomicReference<ScanFilter> filter = new AtomicReference<>(ScanFilter.ALL_ROWS);
        WorkMeter.runComputation(
                () -> filter.set(new DuckDbPlan(scan.getDuckdbPlan()).findFilter(scan.getStubName(), joinedTables)));
        if (ScanFilter.ALL_ROWS.equals(filter.get())) {
            return KeyFilter.getDefaultInstance();
        }
        TableSnapshot table = TableSnapshot.open(snapshot.get(), scan.getTable());
        return new ScanPlanner(table, requireNonNull(filter.get())).getKeyFilter();
    }
}
