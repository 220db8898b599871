package io.varve.client;

import io.varve.client.internal.call.MutationOperation;
import io.varve.client.internal.call.Operation;
import io.varve.client.internal.call.OperationFactory;
import io.varve.client.internal.staging.StagingBudget;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the handles of one client share. It turns operations into {@link Call}s.
 *
 * @param largeBlockFlag is set once {@link Snapshot#readBlockAsync} has read a large block
 */
record Dispatcher(
        OperationFactory operations,
        Environment environment,
        Executor callbackExecutor,
        Duration timeout,
        StagingBudget stagingBudget,
        AtomicBoolean largeBlockFlag) {
    <T> Call<T> startRead(Request request, Function<Response, T> decoder) {
        return new Call<>(
                operations.startRead(request),
                true,
                decoder,
                failure -> Exceptions.forRead(request, failure),
                callbackExecutor);
    }

    /** Starts a mutation, under a new request id unless {@code builder} has the caller's. */
    <T> Call<T> startMutation(Request.Builder builder, Function<Response, T> decoder) {
        MutationOperation operation = operations.startMutation(builder, null);
        return newMutationCall(
                operation, builder.getDatabase(), () -> RequestIdentity.fromRequest(operation.getRequest()), decoder);
    }

    /** If the outcome of {@code operation} is uncertain, the exception names {@code identity}. */
    <T> Call<T> newMutationCall(
            Operation operation, String database, Supplier<RequestIdentity> identity, Function<Response, T> decoder) {
        return new Call<>(
                operation,
                false,
                decoder,
                failure -> Exceptions.forMutation(database, identity, failure),
                callbackExecutor);
    }

    Dispatcher withCallbackExecutor(Executor executor) {
        return new Dispatcher(operations, environment, executor, timeout, stagingBudget, largeBlockFlag);
    }
}
