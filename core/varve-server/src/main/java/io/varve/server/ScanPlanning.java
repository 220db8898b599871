package io.varve.server;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.QueuedWork;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.PlanScan;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.routing.ErrorResponses;
import io.varve.table.DuckDbPlan;
import io.varve.table.ScanFilter;
import io.varve.table.ScanPlanner;
import io.varve.table.TableException;
import io.varve.table.TableSnapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * Answers {@code plan_scan} with the code that Java clients run themselves. It is a client of its own node, and its CPU time and
 * memory count as the database's.
 */
final class ScanPlanning {
    /** The heap of a JSON tree, for each character of its text. */
    private static final int TREE_BYTES_PER_CHARACTER = 8;

    private final FlowControl flowControl;
    private final Environment environment;
    private final Supplier<VarveClient> client;

    ScanPlanning(RequestHandler node, FlowControl flowControl, Environment environment) {
        this.flowControl = flowControl;
        this.environment = environment;
        client = Suppliers.memoize(() ->
                VarveClient.builder().handler(node).environment(environment).build());
    }

    /** Returns a future that never fails. */
    CompletableFuture<Response> planScan(Request request) {
        Response shedResponse = flowControl.workerQueue().findShedResponse(request.getDatabase(), QueuedWork.Lane.READ);
        if (shedResponse != null) {
            return CompletableFuture.completedFuture(shedResponse);
        }
        return CompletableFuture.supplyAsync(
                        () -> flowControl.newTask(request, QueuedWork.Lane.READ).runBlocking(() -> findFilter(request)),
                        environment.getBlockingExecutor())
                .exceptionally(ErrorResponses::describeError);
    }

    private Response findFilter(Request request) {
        PlanScan scan = request.getPlanScan();
        WorkMeter.reserveBytes(
                (long) TREE_BYTES_PER_CHARACTER * scan.getDuckdbPlan().length());
        AtomicReference<ScanFilter> filter = new AtomicReference<>(ScanFilter.ALL_ROWS);
        WorkMeter.runComputation(() -> filter.set(new DuckDbPlan(scan.getDuckdbPlan()).findFilter(scan.getStubName())));
        try {
            TableSnapshot table = TableSnapshot.open(
                    client.get().getDatabase(request.getDatabase()).getSnapshot(scan.getVersion()), scan.getTable());
            return Response.newBuilder()
                    .setKeyFilter(new ScanPlanner(table, requireNonNull(filter.get())).getKeyFilter())
                    .build();
        } catch (VarveException e) {
            return Failures.newResponse(e.getCode(), String.valueOf(e.getMessage()));
        } catch (TableException | IllegalArgumentException e) {
            return Failures.newResponse(FailureCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
        }
    }
}
