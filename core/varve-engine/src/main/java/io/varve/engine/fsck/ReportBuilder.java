package io.varve.engine.fsck;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.varve.engine.fsck.FsckReport.Finding;
import io.varve.engine.fsck.FsckReport.Kind;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.MissingObjectException;
import io.varve.protocol.runtime.Futures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Accumulates the report of all shards. Confined to their common event loop. */
final class ReportBuilder {
    /** Beyond this many keys, an object with several problems may be counted more than once. */
    private static final int MAX_DAMAGED_KEYS = 100_000;

    long objectCount;
    long objectBytes;
    long blockCount;
    long missingBlockCount;
    long corruptBlockCount;
    long pendingUploadCount;
    long garbageObjectCount;

    private final Multiset<Kind> findingCounts = EnumMultiset.create(Kind.class);
    private final Set<String> damagedKeys = new HashSet<>();
    private final List<Finding> findings = new ArrayList<>();

    void addDamage(CorruptObjectException error) {
        if (damagedKeys.contains(error.getKey())) {
            return;
        }
        if (damagedKeys.size() < MAX_DAMAGED_KEYS) {
            damagedKeys.add(error.getKey());
        }
        addFinding(
                error instanceof MissingObjectException ? Kind.MISSING : Kind.CORRUPT,
                error.getKey(),
                String.valueOf(error.getMessage()));
    }

    void addFinding(Kind kind, String key, String detail) {
        if (findingCounts.add(kind, 1) < FsckReport.MAX_FINDINGS_PER_KIND) {
            findings.add(new Finding(kind, key, detail));
        }
    }

    /** Records the damaged object that ended {@code check}, if any. Any other failure leaves the result unknown. */
    CompletableFuture<Void> catchDamage(CompletableFuture<Void> check) {
        return findDamage(check).thenAccept(damage -> damage.ifPresent(this::addDamage));
    }

    static CompletableFuture<Optional<CorruptObjectException>> findDamage(CompletableFuture<?> check) {
        return check.handle((ignored, error) -> {
            if (error == null) {
                return Optional.empty();
            }
            if (Futures.unwrapCause(error) instanceof CorruptObjectException damage) {
                return Optional.of(damage);
            }
            throw new CompletionException(Futures.unwrapCause(error));
        });
    }

    FsckReport build() {
        return new FsckReport(
                objectCount,
                objectBytes,
                blockCount,
                missingBlockCount,
                corruptBlockCount,
                findingCounts.count(Kind.MISSING),
                findingCounts.count(Kind.CORRUPT),
                findingCounts.count(Kind.INVALID),
                findingCounts.count(Kind.ORPHAN),
                pendingUploadCount,
                garbageObjectCount,
                List.copyOf(findings));
    }
}
