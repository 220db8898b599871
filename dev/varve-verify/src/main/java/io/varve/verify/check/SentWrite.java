package io.varve.verify.check;

import io.varve.verify.history.CallResult;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.RecordedCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One write and all calls that sent it, in the order of their invocation. */
final class SentWrite {
    final ClientCall.Write write;
    final List<RecordedCall> calls = new ArrayList<>(1);

    /** The version that the write is known to have made. A drop makes none. */
    @Nullable
    ObservedVersion version;

    SentWrite(ClientCall.Write write) {
        this.write = write;
    }

    long getFirstInvokeNanos() {
        return calls.get(0).invokeNanos();
    }

    /** Whether the history leaves open if the write took effect. */
    boolean isUndecided() {
        return version == null
                && calls.stream().noneMatch(call -> call.hasError(CallResult.ErrorClass.REJECTED))
                && !(write instanceof ClientCall.Drop && findOwnReceipt().isPresent());
    }

    /** Returns a receipt that describes this write, and not possibly another call with the same key or transaction. */
    Optional<CallResult.Receipt> findOwnReceipt() {
        return calls.stream()
                .filter(this::hasOwnReceipt)
                .map(RecordedCall::findReceipt)
                .findFirst();
    }

    boolean hasOwnReceipt(RecordedCall call) {
        return call.result() instanceof CallResult.Receipt receipt
                && (!receipt.replayed()
                        || (write.key().isEmpty() && write.transactionId().isEmpty()));
    }

    /** Whether every call of this write began before {@code other}. */
    boolean hasBegunBefore(RecordedCall other, RunContext context) {
        return calls.stream().allMatch(call -> context.isBefore(call.invokeNanos(), other.invokeNanos()));
    }

    /** Whether every call of this write had returned, or its process had died, before {@code other} began. */
    boolean hasEndedBefore(RecordedCall other, RunContext context) {
        return calls.stream().allMatch(call -> context.isBefore(context.getEndNanos(call), other.invokeNanos()));
    }

    @Override
    public String toString() {
        return calls.size() == 1 ? calls.get(0).toString() : calls.get(0) + " and " + (calls.size() - 1) + " re-sends";
    }
}
