package io.varve.cli.store;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import io.varve.storage.StoreFinding;
import io.varve.storage.StoreFinding.Verdict;
import io.varve.storage.StoreProbe;
import io.varve.storage.WriteResult;
import io.varve.storage.conformance.ConformanceKit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Checks permissions and the adapter contract on a store that, like any real one, fails a request now and then. */
final class SafetyChecks {
    private static final int MAX_ATTEMPTS = 5;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration RETRY_PERIOD = Duration.ofSeconds(20);

    private SafetyChecks() {}

    static List<StoreFinding> checkPermissions(ObjectStore store) {
        return Futures.collectResults(List.of(
                        startCheck("write permission", Verdict.FAILED, () -> writeObject(store)),
                        startCheck(
                                "read permission",
                                Verdict.FAILED,
                                () -> store.get("absent", ByteRange.all()).join()),
                        startCheck(
                                "list permission",
                                Verdict.FAILED,
                                () -> store.list("", null).join()),
                        startCheck(
                                "delete permission",
                                Verdict.FAILED,
                                () -> store.delete(List.of("absent")).join().checkConfirmed())))
                .join();
    }

    static List<StoreFinding> checkConformance(ObjectStore wholeStore, TemporaryStore store) {
        List<CompletableFuture<StoreFinding>> findings = new ArrayList<>();
        findings.add(startCheck(
                "a node's start-up probe",
                Verdict.FAILED,
                () -> StoreProbe.verifyConditions(wholeStore, store.getPrefix() + "probe/", new Random())
                        .join()));
        ConformanceKit.getChecks()
                .forEach(check -> findings.add(startCheck(
                        check.getName(),
                        check.isRequiredForSafety() ? Verdict.FAILED : Verdict.WARNING,
                        () -> check.verifyStore(store))));
        return Futures.collectResults(findings).join();
    }

    /** Repeats {@code check} after a request that failed transiently, and never after a wrong answer. */
    static StoreFinding runCheck(String name, Verdict failureVerdict, Runnable check) {
        long startNanos = System.nanoTime();
        for (int attempt = 1; ; attempt++) {
            try {
                check.run();
                return new StoreFinding(name, Verdict.PASSED, "");
            } catch (RuntimeException | AssertionError e) {
                Optional<StorageException> requestError = Throwables.getCausalChain(e).stream()
                        .filter(StorageException.class::isInstance)
                        .map(StorageException.class::cast)
                        .findFirst();
                if (requestError.isEmpty()) {
                    return new StoreFinding(
                            name,
                            failureVerdict,
                            String.valueOf(Futures.unwrapCause(e).getMessage()));
                }
                boolean isRefused = requestError.get().getFailureReason() == WriteResult.Reason.REFUSED;
                if (isRefused || attempt == MAX_ATTEMPTS || System.nanoTime() - startNanos > RETRY_PERIOD.toNanos()) {
                    return new StoreFinding(
                            name,
                            failureVerdict,
                            (isRefused ? "" : "Inconclusive, because requests keep failing: ")
                                    + requestError.get().getMessage());
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY.multipliedBy(attempt));
            }
        }
    }

    private static CompletableFuture<StoreFinding> startCheck(String name, Verdict failureVerdict, Runnable check) {
        return CompletableFuture.supplyAsync(
                () -> runCheck(name, failureVerdict, check), task -> new Thread(task, "varve-store-check").start());
    }

    private static void writeObject(ObjectStore store) {
        if (store.putIfAbsent("written", ByteBuffer.allocate(1)).join() instanceof WriteResult.Unknown unknown) {
            throw unknown.toException();
        }
        // No cleanup follows if another permission is missing. A failure here is the delete check's to report.
        store.delete(List.of("written")).handle((result, failure) -> true).join();
    }
}
