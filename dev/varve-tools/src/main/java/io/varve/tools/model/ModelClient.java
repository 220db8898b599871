package io.varve.tools.model;

import com.google.common.base.Throwables;
import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.RejectedException;
import io.varve.client.Snapshot;
import io.varve.client.SupersededException;
import io.varve.client.UnavailableException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.protocol.RequestId;
import io.varve.protocol.runtime.Futures;
import io.varve.table.RewriteResult;
import io.varve.table.SchemaChangedException;
import io.varve.table.TableException;
import io.varve.table.WriteOptions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One thread's client of a tenant. It brings each mutation to a final outcome, as an application would. */
record ModelClient(Tenant tenant, VarveClient client, SplittableRandom random, RunReport report) {
    private static final Duration MAX_OUTAGE = Duration.ofMinutes(2);

    /** The refusals that another client's change of a table explains. */
    private static final Pattern TABLE_CONFLICT = Pattern.compile(
            "The schema is incompatible|The table has no column|already exists|The upsert lacks column|restored the (database|table)"
                    // Only the optional columns are dropped and added again.
                    + "|took the name '[abc]'");

    private static final Pattern REUSED_NAME = Pattern.compile("column of table '(\\w+)' took the name '(\\w+_\\d+)'");

    Database getDatabase() {
        return client.getDatabase(tenant.name);
    }

    ModelClient withTenant(Tenant other) {
        return new ModelClient(other, client, random, report);
    }

    Snapshot getLatestSnapshot() {
        long minVersion = tenant.history.getLatestVersion();
        Snapshot snapshot = getDatabase().getSnapshot();
        if (snapshot.getVersion() < minVersion) {
            throw new ModelViolation("The latest version was %s after %s", snapshot.getVersion(), minVersion);
        }
        return snapshot;
    }

    <T> T drawElement(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    /** Draws from 1 to {@code maximum}, with every order of magnitude equally likely. */
    int drawLogUniform(int maximum) {
        return (int) Math.round(Math.pow(maximum, random.nextDouble()));
    }

    /** Most sizes are small, so that a run has many versions. The others surround every size threshold of a commit. */
    int drawByteCount() {
        int percentile = random.nextInt(100);
        if (percentile < 75) {
            return drawLogUniform(16 << 10);
        }
        return percentile < 98 ? (16 << 10) * drawLogUniform(80) : random.nextInt(1 << 20, 6 << 20);
    }

    /** Draws a key, a saved request id or neither. */
    WriteOptions drawOptions() {
        return switch (random.nextInt(3)) {
            case 0 ->
                WriteOptions.DEFAULT.withIdempotencyKey(RequestId.generate().toString());
            case 1 -> WriteOptions.DEFAULT.withRequestId(RequestId.generate());
            default -> WriteOptions.DEFAULT;
        };
    }

    static RewriteResult toResult(CommitResult commit) {
        return new RewriteResult(commit.version(), 0, 0, commit.addedBlockCount(), commit.replayed(), commit.undone());
    }

    /** Runs {@code job}, which uses {@code options}, sometimes twice. Returns empty only if it never has an effect. */
    Optional<RewriteResult> runJob(WriteOptions options, Supplier<RewriteResult> job) {
        Optional<RewriteResult> result = runToOutcome(job);
        boolean hasKey = options.idempotencyKey() != null;
        if (result.isEmpty()) {
            return hasKey && random.nextBoolean() ? runToOutcome(job) : result;
        }
        if ((hasKey || options.requestId() != null) && random.nextInt(6) == 0) {
            report.countEvent("job.repeated");
            Optional<RewriteResult> repeated = runToOutcome(job);
            if (!repeated.map(RewriteResult::version).equals(result.map(RewriteResult::version))) {
                throw new ModelViolation("A job with %s had the result %s, and then %s", options, result, repeated);
            }
        }
        return result;
    }

    /** Counts {@code error} if a fault or another client explains it, and otherwise throws it. */
    void requireExpectedError(RuntimeException error) {
        if (error instanceof RejectedException rejection && isExpected(rejection)) {
            report.countEvent("error." + rejection.getCode());
        } else if ((error instanceof TableException || error instanceof IllegalArgumentException)
                && TABLE_CONFLICT.matcher(String.valueOf(error.getMessage())).find()) {
            report.countEvent("error.table_conflict");
        } else if (error instanceof SchemaChangedException) {
            requireRecreatedColumn(error);
        } else {
            throw error;
        }
    }

    /** A rename draws a new name. So that name denotes a second column only if an append recreated its table with it. */
    private void requireRecreatedColumn(RuntimeException error) {
        Matcher names = REUSED_NAME.matcher(String.valueOf(error.getMessage()));
        if (!names.find()) {
            throw error;
        }
        long version = retryDuringOutage(this::getLatestSnapshot).getVersion();
        tenant.history.recordCheck(error.toString(), version, states -> {
            if (!DatabaseState.wasRecreatedWith(states, names.group(1), names.group(2))) {
                throw new ModelViolation("the table was never recreated with that column");
            }
        });
        report.countEvent("error.recreated_column");
    }

    /** Repeats a call that is safe to repeat, for as long as faults can keep the cluster from answering. */
    static <T> T retryDuringOutage(Supplier<T> call) {
        long deadlineNanos = System.nanoTime() + MAX_OUTAGE.toNanos();
        while (true) {
            try {
                return call.get();
            } catch (UnavailableException | UncertainOutcomeException e) {
                if (System.nanoTime() > deadlineNanos) {
                    throw e;
                }
            }
        }
    }

    private boolean isExpected(RejectedException error) {
        return switch (error.getCode()) {
            case VERSION_EXPIRED -> tenant.expires;
            case VERSION_CONFLICT,
                    METADATA_CONFLICT,
                    OFFSET_CONFLICT,
                    TABLE_NOT_FOUND,
                    BLOCK_NOT_FOUND,
                    TAG_EXISTS,
                    TAG_NOT_FOUND,
                    BYTE_QUOTA_EXCEEDED,
                    RATE_QUOTA_EXCEEDED,
                    ABORTED -> true;
            default -> error instanceof UnavailableException;
        };
    }

    private Optional<RewriteResult> runToOutcome(Supplier<RewriteResult> job) {
        try {
            try {
                return Optional.of(job.get());
            } catch (CompletionException e) {
                Throwables.throwIfUnchecked(Futures.unwrapCause(e));
                throw e;
            }
        } catch (UncertainOutcomeException e) {
            Optional<CommitResult> commit =
                    retryDuringOutage(() -> getDatabase().resolve(e.request())).commit();
            report.countEvent(commit.isPresent() ? "uncertain.committed" : "uncertain.cancelled");
            return commit.map(this::lookUpResult);
        } catch (SupersededException e) {
            report.countEvent("error." + e.getCode());
            return Optional.empty();
        } catch (AlreadyCommittedException e) {
            return Optional.of(lookUpResult(e.getExistingCommit()));
        } catch (RuntimeException e) {
            requireExpectedError(e);
            return Optional.empty();
        }
    }

    private RewriteResult lookUpResult(CommitResult commit) {
        Job lookup = getDatabase().newJob(null, RequestId.parse(commit.requestId()));
        if (retryDuringOutage(lookup::beginRun).isEmpty()) {
            throw new ModelViolation("The lookup of %s found no commit", commit);
        }
        return RewriteResult.fromJob(lookup, commit.version());
    }
}
