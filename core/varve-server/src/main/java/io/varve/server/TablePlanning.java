package io.varve.server;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.QueuedWork;
import io.varve.engine.flow.TenantTask;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.WorkMeter;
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

/**
 * Answers {@code plan_scan}, {@code plan_upsert}, {@code plan_changes} and {@code copy_rows} with the code that Java clients run themselves. It is a client
 * of its own node that only reads, and its CPU time and memory count as the database's.
 */
final class TablePlanning {
    /** The heap of a JSON tree, for each character of its text. */
    private static final int TREE_BYTES_PER_CHARACTER = 8;

    private final FlowControl flowControl;
    private final Environment environment;
    private final Supplier<VarveClient> client;

    TablePlanning(RequestHandler node, FlowControl flowControl, Environment environment) {
        this.flowControl = flowControl;
        this.environment = environment;
        client = Suppliers.memoize(() ->
                VarveClient.builder().handler(node).environment(environment).build());
    }

    static boolean isNeeded(Request request) {
        return request.hasPlanScan() || request.hasPlanUpsert() || request.hasCopyRows() || request.hasPlanChanges();
    }

    /** Returns a future that never fails. */
    CompletableFuture<Response> executeRequest(Request request) {
        QueuedWork.Lane lane = request.hasPlanScan() ? QueuedWork.Lane.READ : QueuedWork.Lane.BULK;
        Response shedResponse = flowControl.workerQueue().findShedResponse(Requests.getOwner(request), lane);
        if (shedResponse != null) {
            return CompletableFuture.completedFuture(shedResponse);
        }
        TenantTask task = flowControl.newTask(request, lane);
        return CompletableFuture.supplyAsync(
                        () -> task.runBlocking(() -> answerRequest(request)), environment.getBlockingExecutor())
                .exceptionally(ErrorResponses::describeError);
    }

    private Response answerRequest(Request request) {
        // The first reservation also charges the thread.
        WorkMeter.reserveBytes((long) TREE_BYTES_PER_CHARACTER
                * request.getPlanScan().getDuckdbPlan().length());
        Database database = client.get().getDatabase(request.getDatabase());
        Response.Builder response = Response.newBuilder();
        try {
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
        } catch (VarveException e) {
            return Failures.newResponse(e.getCode(), String.valueOf(e.getMessage()));
        } catch (TableException | IllegalArgumentException e) {
            return Failures.newResponse(FailureCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
        }
    }

    private static KeyFilter findFilter(Database database, PlanScan scan) {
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
