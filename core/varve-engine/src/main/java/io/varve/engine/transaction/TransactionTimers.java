package io.varve.engine.transaction;

import io.varve.engine.format.JournalEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.ledger.RequestLedger;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateMachine;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.TransactionDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Runs the durable timer of each transaction, which expires it, then removes its journal, and finally forgets it. An
 * expiry reads the deadline in the decision that records it, so no renewal can come between the two (R13).
 */
public final class TransactionTimers {
    private static final int MAX_TIMERS_PER_STEP = 256;

    /** One page can hold a whole journal, and a scan also reads the pages of neighboring and deleted entries. */
    private static final int MAX_JOURNAL_PAGE_BYTES_PER_STEP = 8 << 20;

    private final StateMachine stateMachine;
    private final LongSupplier graceMillis;
    private final Duration retention;
    private final RenewalAttempts renewalAttempts;

    /** No timer is due before this, so a scan skips the tombstones of earlier ones. */
    private long firstDueMillis;

    /** Follows what recent steps completed, because a step loads the index pages of every timer that it selects. */
    private int timerLimit = MAX_TIMERS_PER_STEP;

    public TransactionTimers(
            StateMachine stateMachine, LongSupplier graceMillis, Duration retention, RenewalAttempts renewalAttempts) {
        this.renewalAttempts = renewalAttempts;
        this.stateMachine = stateMachine;
        this.graceMillis = graceMillis;
        this.retention = retention;
    }

    /** Runs the timers that are due, in steps of bounded size. Calls must not overlap. */
    public CompletableFuture<Void> runDueTimers() {
        return stateMachine
                .runDecision(decision -> new Step(decision).runTimers())
                .thenCompose(step -> {
                    timerLimit = step.isTruncated
                            ? Math.min(MAX_TIMERS_PER_STEP, 2 * (step.completedCount + 1))
                            : MAX_TIMERS_PER_STEP;
                    if (step.isTruncated) {
                        return runDueTimers();
                    }
                    firstDueMillis = Math.max(firstDueMillis, step.cutoffMillis);
                    return CompletableFuture.completedFuture(null);
                });
    }

    /** Returns a shard time before which every timer has run durably. */
    public long getFirstDueMillis() {
        return firstDueMillis;
    }

    private final class Step {
        private final Decision decision;
        private final IndexView view;
        private final long cutoffMillis;
        private int journalBytes;
        private long journalPageBytes;
        private int completedCount;
        private boolean isTruncated;

        Step(Decision decision) {
            this.decision = decision;
            this.view = decision.getView();
            this.cutoffMillis = decision.getLeaseTimeMillis() - graceMillis.getAsLong();
        }

        Step runTimers() {
            if (cutoffMillis < firstDueMillis) {
                return this;
            }
            Cursor timers =
                    view.scan(Family.TRANSACTION_TIMERS, Keys.encode(firstDueMillis), Keys.encode(cutoffMillis + 1));
            List<Runnable> actions = new ArrayList<>();
            while (actions.size() < timerLimit && timers.next()) {
                TransactionKey key = TransactionKey.decodeTimerKey(timers.getKey());
                actions.add(() -> runTimer(TransactionState.load(view, key)));
            }
            isTruncated = actions.size() == timerLimit;
            completedCount = actions.size();
            // Loads the pages of all transactions in parallel. After a miss, the whole decision runs again.
            view.prefetch(actions);
            return this;
        }

        private void runTimer(TransactionState transaction) {
            if (!transaction.isOpen()) {
                cleanUpWithinBudget(transaction);
                return;
            }
            long deadlineMillis = renewalAttempts.computeDeadlineMillis(view, transaction);
            if (deadlineMillis <= cutoffMillis) {
                transaction.closeAs(decision, TransactionDescriptor.State.EXPIRED);
            } else {
                transaction.moveTimer(decision, deadlineMillis);
            }
        }

        private void cleanUpWithinBudget(TransactionState transaction) {
            if (journalPageBytes >= MAX_JOURNAL_PAGE_BYTES_PER_STEP) {
                deferTimer();
                return;
            }
            long earlierBytes = view.getAccessedBytes();
            try {
                cleanUpTransaction(transaction);
            } finally {
                // A cache miss counts too, because its pages are loading.
                journalPageBytes += view.getAccessedBytes() - earlierBytes;
            }
        }

        private void deferTimer() {
            isTruncated = true;
            completedCount--;
        }

        private void cleanUpTransaction(TransactionState transaction) {
            Iterator<JournalEntry> entries = Journals.scanEntries(view, transaction.key);
            while (entries.hasNext()) {
                if (journalBytes >= decision.getStepBytes()) {
                    deferTimer();
                    return;
                }
                JournalEntry entry = entries.next();
                Journals.deleteEntry(decision, transaction, entry);
                journalBytes += entry.getSerializedSize();
            }
            // Above the ledger horizon, an absent entry means that the transaction never existed.
            if (cutoffMillis - transaction.entry.getDeadlineMs() >= retention.toMillis()
                    && !RequestLedger.isCovered(view, RequestId.parse(transaction.key.id()))) {
                transaction.deleteEntry(decision);
            } else {
                transaction.moveTimer(decision, decision.getLeaseTimeMillis() + retention.toMillis());
            }
        }
    }
}
