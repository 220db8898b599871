package io.varve.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.varve.storage.conformance.ConformanceCheck;
import io.varve.storage.conformance.ConformanceKit;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class ConformanceKitTest {
    private record Defect(ObjectStore store, String checkName) {}

    private final List<Defect> defects = List.of(
            new Defect(new BrokenStores.CachesReads(), "get reports an absent key"),
            new Defect(new BrokenStores.RetriesAppliedWrite(), "get returns the written bytes"),
            new Defect(new BrokenStores.IgnoresRange(), "get clips ranges"),
            new Defect(new BrokenStores.ReportsEmptyRangeAsAbsent(), "get clips ranges"),
            new Defect(new BrokenStores.AcceptsInvalidKeys(), "invalid keys are refused"),
            new Defect(new BrokenStores.IgnoresIfAbsent(), "putIfAbsent refuses an existing key"),
            new Defect(new BrokenStores.IgnoresToken(), "compareAndSwap accepts only the current token"),
            new Defect(new BrokenStores.SwapCreatesAbsentKey(), "compareAndSwap refuses an absent key"),
            new Defect(new BrokenStores.IgnoresToken(), "a re-created key has a new token"),
            new Defect(new BrokenStores.ConsumesBuffer(), "writes respect the buffer's position and limit"),
            new Defect(new BrokenStores.WritesFirstPartOnly(), "a body of several parts is stored whole"),
            new Defect(new BrokenStores.ListsOneLevel(), "list returns the keys and sizes under a prefix"),
            new Defect(new BrokenStores.ListsOnePage(), "list continues across pages and deletes"),
            new Defect(new BrokenStores.ContinuesByOffset(), "list continues across pages and deletes"),
            new Defect(new BrokenStores.DeletesFirstKeyOnly(), "delete removes exactly the named keys"),
            new Defect(new BrokenStores.DeletesFirstKeyOnly(), "delete accepts 0 to 1000 keys, absent ones included"),
            new Defect(new BrokenStores.NonAtomicPut(), "racing putIfAbsent calls have one winner"),
            new Defect(new BrokenStores.NonAtomicSwap(), "racing compareAndSwap calls have one winner"),
            new Defect(new BrokenStores.NonAtomicSwap(), "compareAndSwap does not undo a racing delete"),
            new Defect(new BrokenStores.ExposesPartialWrite(), "a read during a swap sees one whole version"));

    @TestFactory
    Stream<DynamicTest> rejectsBrokenAdapters() {
        return defects.stream().map(defect -> {
            ConformanceCheck check = ConformanceKit.getChecks().stream()
                    .filter(candidate -> candidate.getName().equals(defect.checkName()))
                    .findFirst()
                    .orElseThrow();
            return DynamicTest.dynamicTest(
                    defect.toString(),
                    () -> assertThatThrownBy(() -> check.verifyStore(defect.store()))
                            .isInstanceOf(AssertionError.class)
                            .hasNoCause());
        });
    }

    @Test
    void repeatsOnlyTheRaceInWhichARequestFailed() {
        AtomicInteger writeCount = new AtomicInteger();
        ObjectStore store = new DefectiveStore() {
            @Override
            public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
                return writeCount.incrementAndGet() % 50 == 0
                        ? CompletableFuture.completedFuture(
                                new WriteResult.Unknown(WriteResult.Reason.THROTTLED, "SlowDown", 503))
                        : super.putIfAbsent(key, bytes);
            }
        };

        ConformanceKit.getChecks().stream()
                .filter(check -> check.getName().startsWith("racing putIfAbsent"))
                .forEach(check -> check.verifyStore(store));

        assertThat(writeCount).hasValue(23 * 8);
    }

    @Test
    void coversEveryCheckWithABrokenAdapter() {
        assertThat(ConformanceKit.getChecks())
                .extracting(ConformanceCheck::getName)
                .hasSameElementsAs(defects.stream().map(Defect::checkName).toList());
    }

    @Test
    void reportsOnlyFailedChecksAndDeletesOnlyItsOwnKeys() {
        ObjectStore store = new BrokenStores.IgnoresRange();
        store.putIfAbsent("existing", ByteBuffer.allocate(1)).join();
        assertThat(ConformanceKit.runChecks(store)).containsOnlyKeys("get clips ranges");
        assertThat(store.list("", null).join().entries())
                .extracting(ListPage.Entry::key, ListPage.Entry::size)
                .containsExactly(tuple("existing", 1L));
    }
}
