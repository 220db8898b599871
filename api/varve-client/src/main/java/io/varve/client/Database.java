package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Strings;
import com.google.common.primitives.UnsignedInts;
import io.varve.client.internal.call.RunOrigin;
import io.varve.protocol.BranchNames;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.DeleteHold;
import io.varve.protocol.v1.DeleteTag;
import io.varve.protocol.v1.EstimateRelease;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.GetTransaction;
import io.varve.protocol.v1.ListBranches;
import io.varve.protocol.v1.ListHistory;
import io.varve.protocol.v1.ListHolds;
import io.varve.protocol.v1.PauseMarks;
import io.varve.protocol.v1.ReleaseEstimatePage;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SetHold;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A thread-safe handle to a database name. {@link VarveClient} describes errors and asynchronous calls. */
public final class Database {
    private static final int MAX_READ_ATTEMPTS = 100;

    private final Dispatcher dispatcher;
    private final String name;
    private final @Nullable Job job;

    /** Whether this is a branch of a job's handle. That job would neither deduplicate nor report a mutation of the branch. */
    private final boolean isBranchOfJob;

    /** If there is a {@code job}, the mutations of this handle are its attempts. */
    Database(Dispatcher dispatcher, String name, @Nullable Job job) {
        this(dispatcher, name, job, /* isBranchOfJob= */ false);
    }

    private Database(Dispatcher dispatcher, String name, @Nullable Job job, boolean isBranchOfJob) {
        this.isBranchOfJob = isBranchOfJob;
        this.job = job;
        this.dispatcher = dispatcher;
        this.name = name;
    }

    public String getName() {
        return name;
    }

    public CommitBuilder newCommit() {
        return new CommitBuilder(request -> startMutation(request, CommitResult::fromResponse));
    }

    /**
     * Returns a new run of the job with {@code idempotencyKey} and the saved {@code requestId}. Creating it sends nothing,
     * but a later {@link #resolve} of the key stops it. The handle from {@link Job#getDatabase} returns its own job, so that a library's steps join it.
     */
    public Job newJob(@Nullable String idempotencyKey, @Nullable RequestId requestId) {
        if (job == null) {
            return new Job(dispatcher, name, idempotencyKey, requestId, beginRun(idempotencyKey));
        }
        checkArgument(
                job.getUnappliedState().matchesIdentity(idempotencyKey, requestId),
                "idempotencyKey is %s and requestId is %s; expected null, or the values with which the job began",
                idempotencyKey,
                requestId);
        return job;
    }

    /** Like {@link #newJob(String, RequestId)}, for a run that began {@code age} ago, as at the start of its process. */
    public Job newJob(@Nullable String idempotencyKey, @Nullable RequestId requestId, Duration age) {
        checkArgument(!age.isNegative(), "age %s is negative", age);
        checkMutable();
        return job != null
                ? newJob(idempotencyKey, requestId)
                : new Job(
                        dispatcher,
                        name,
                        idempotencyKey,
                        requestId,
                        new RunOrigin(dispatcher.environment().nanoTime() - age.toNanos(), 0));
    }

    /** Begins a transaction, for a commit that is too large for one request. */
    public Transaction beginTransaction() {
        return beginTransaction(TransactionOptions.DEFAULT);
    }

    public CompletableFuture<Transaction> beginTransactionAsync() {
        return beginTransactionAsync(TransactionOptions.DEFAULT);
    }

    public Transaction beginTransaction(TransactionOptions options) {
        return new TransactionOpener(this, options).startBegin().awaitResult();
    }

    public CompletableFuture<Transaction> beginTransactionAsync(TransactionOptions options) {
        return new TransactionOpener(this, options).startBegin().toFuture();
    }

    /**
     * Takes over an open transaction and fences {@code replacedOwner}. A prefix of the staged blocks is kept, which
     * covers the last savepoint; {@link Transaction#createSavepoint} tells its length. The transaction keeps the key and
     * the request id with which it began.
     */
    public Transaction resumeTransaction(String id, String replacedOwner) {
        return resumeTransaction(id, replacedOwner, TransactionOptions.DEFAULT);
    }

    public CompletableFuture<Transaction> resumeTransactionAsync(String id, String replacedOwner) {
        return resumeTransactionAsync(id, replacedOwner, TransactionOptions.DEFAULT);
    }

    /** Resumes with the key and the request id of {@code options}. The lease keeps its duration. */
    public Transaction resumeTransaction(String id, String replacedOwner, TransactionOptions options) {
        return new TransactionOpener(this, options)
                .startResume(id, replacedOwner)
                .awaitResult();
    }

    public CompletableFuture<Transaction> resumeTransactionAsync(
            String id, String replacedOwner, TransactionOptions options) {
        return new TransactionOpener(this, options)
                .startResume(id, replacedOwner)
                .toFuture();
    }

    /**
     * Returns an open or closed transaction.
     *
     * @throws UncertainOutcomeException if it closed longer ago than the ledger's retention
     */
    public TransactionInfo getTransaction(String id) {
        return startGetTransaction(id).awaitResult();
    }

    public CompletableFuture<TransactionInfo> getTransactionAsync(String id) {
        return startGetTransaction(id).toFuture();
    }

    /**
     * Aborts a transaction, whoever owns it.
     *
     * @throws AlreadyCommittedException if it has committed
     */
    public TransactionInfo abortTransaction(String id) {
        return startAbortTransaction(id, "").awaitResult();
    }

    public CompletableFuture<TransactionInfo> abortTransactionAsync(String id) {
        return startAbortTransaction(id, "").toFuture();
    }

    public TransactionInfo abortTransaction(String id, RequestId requestId) {
        return startAbortTransaction(id, requestId.toString()).awaitResult();
    }

    public CompletableFuture<TransactionInfo> abortTransactionAsync(String id, RequestId requestId) {
        return startAbortTransaction(id, requestId.toString()).toFuture();
    }

    /** Lists the open transactions, oldest first. */
    public Listing<TransactionInfo> listTransactions() {
        return new Listing<>(PageSources.listTransactions(this, ""));
    }

    /** Returns the latest version, which includes every commit acknowledged before this call (P1). */
    public Snapshot getSnapshot() {
        return startGetSnapshot(GetSnapshot.newBuilder()).awaitResult();
    }

    /** Returns {@code version}, or throws {@link NotFoundException} or {@link VersionExpiredException}. */
    public Snapshot getSnapshot(long version) {
        return startGetSnapshot(GetSnapshot.newBuilder().setVersion(checkVersion(version)))
                .awaitResult();
    }

    /** Returns the newest version committed at or before {@code time}, or throws {@link NotFoundException} or {@link VersionExpiredException}. */
    public Snapshot getSnapshot(Instant time) {
        return startGetSnapshot(GetSnapshot.newBuilder().setAsOfTimeMs(time.toEpochMilli()))
                .awaitResult();
    }

    /**
     * Returns the version that was the latest {@code age} before the leader's time, whatever this host's clock shows. Without a
     * leader, it returns the latest version.
     */
    public Snapshot getSnapshotByAge(Duration age) {
        return startGetSnapshot(selectByAge(age)).awaitResult();
    }

    public CompletableFuture<Snapshot> getSnapshotByAgeAsync(Duration age) {
        return startGetSnapshot(selectByAge(age)).toFuture();
    }

    private static GetSnapshot.Builder selectByAge(Duration age) {
        return GetSnapshot.newBuilder().setAsOfAgeMs(UnsignedInts.checkedCast(age.toMillis()));
    }

    /** Returns the version that {@code tag} names, or throws {@link NotFoundException}. */
    public Snapshot getSnapshot(String tag) {
        return startGetSnapshot(GetSnapshot.newBuilder().setTag(tag)).awaitResult();
    }

    public CompletableFuture<Snapshot> getSnapshotAsync(String tag) {
        return startGetSnapshot(GetSnapshot.newBuilder().setTag(tag)).toFuture();
    }

    /** Applies {@code reader} to the latest version, and again to a later one if that expires meanwhile, up to 100 times. */
    public <T> T readLatestVersion(Function<Snapshot, T> reader) {
        for (int attempt = 1; ; attempt++) {
            try {
                return reader.apply(getSnapshot());
            } catch (VersionExpiredException e) {
                if (attempt == MAX_READ_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    public CompletableFuture<Snapshot> getSnapshotAsync() {
        return startGetSnapshot(GetSnapshot.newBuilder()).toFuture();
    }

    public CompletableFuture<Snapshot> getSnapshotAsync(long version) {
        return startGetSnapshot(GetSnapshot.newBuilder().setVersion(checkVersion(version)))
                .toFuture();
    }

    public CompletableFuture<Snapshot> getSnapshotAsync(Instant time) {
        return startGetSnapshot(GetSnapshot.newBuilder().setAsOfTimeMs(time.toEpochMilli()))
                .toFuture();
    }

    /** Lists all versions, newest first. */
    public Listing<VersionInfo> listHistory() {
        return newHistoryListing(ListHistory.newBuilder());
    }

    /** Lists an inclusive range of versions, newest first. */
    public Listing<VersionInfo> listHistory(long minVersion, long maxVersion) {
        return newHistoryListing(ListHistory.newBuilder()
                .setMinVersion(checkVersion(minVersion))
                .setMaxVersion(checkVersion(maxVersion)));
    }

    /** Lists {@code minVersion} and all later versions, oldest first. */
    public Listing<VersionInfo> listHistoryFrom(long minVersion) {
        return newHistoryListing(
                ListHistory.newBuilder().setMinVersion(checkVersion(minVersion)).setOldestFirst(true));
    }

    /** Returns a feed of the versions after {@code afterVersion}. Creating it sends nothing. */
    public ChangeFeed watch(long afterVersion) {
        return new ChangeFeed(this, checkVersion(afterVersion), dispatcher.timeout());
    }

    /** Compares two versions. */
    public Diff diff(long fromVersion, long toVersion) {
        return new Diff(this, fromVersion, toVersion);
    }

    /** Starts a commit that makes the content of {@code version} the latest. */
    public RestoreBuilder newRestore(long version) {
        return new RestoreBuilder(this, checkVersion(version));
    }

    /** Names {@code version}. It is refused if the tag exists. */
    public TagInfo createTag(String tag, long version) {
        return startCreateTag(tag, version, "").awaitResult();
    }

    public TagInfo createTag(String tag, long version, RequestId requestId) {
        return startCreateTag(tag, version, requestId.toString()).awaitResult();
    }

    public CompletableFuture<TagInfo> createTagAsync(String tag, long version) {
        return startCreateTag(tag, version, "").toFuture();
    }

    /**
     * Deletes the tag that this call finds under the name {@code tag}, and returns its version. A version below the expiry horizon
     * expires with its last tag.
     */
    public long deleteTag(String tag) {
        return startDeleteTag(selectTag(tag), "").awaitResult();
    }

    public long deleteTag(String tag, RequestId requestId) {
        return startDeleteTag(selectTag(tag), requestId.toString()).awaitResult();
    }

    public CompletableFuture<Long> deleteTagAsync(String tag) {
        return startDeleteTag(selectTag(tag), "").toFuture();
    }

    /** Deletes {@code tag} only if it has the {@link TagInfo#id} {@code tagId}. Otherwise it throws {@link VersionConflictException}. */
    public long deleteTag(String tag, long tagId) {
        return startDeleteTag(selectTag(tag, tagId), "").awaitResult();
    }

    public long deleteTag(String tag, long tagId, RequestId requestId) {
        return startDeleteTag(selectTag(tag, tagId), requestId.toString()).awaitResult();
    }

    public CompletableFuture<Long> deleteTagAsync(String tag, long tagId) {
        return startDeleteTag(selectTag(tag, tagId), "").toFuture();
    }

    /** Lists the tags in name order. */
    public Listing<TagInfo> listTags() {
        return new Listing<>(PageSources.listTags(this, ""));
    }

    /**
     * Keeps {@code version} and all later versions from expiring, for {@code maxAge}. An existing hold with {@code name} is moved and renewed.
     * A hold does not prevent a drop.
     *
     * @return {@code version}
     * @throws VersionExpiredException if {@code version} is below the expiry horizon
     */
    public long setHold(String name, long version, Duration maxAge) {
        return startSetHold(name, version, maxAge).awaitResult();
    }

    public CompletableFuture<Long> setHoldAsync(String name, long version, Duration maxAge) {
        return startSetHold(name, version, maxAge).toFuture();
    }

    /** Ends the hold {@code name}, if it exists. */
    public void deleteHold(String name) {
        startMutation(Request.newBuilder().setDeleteHold(DeleteHold.newBuilder().setName(name)), response -> name)
                .awaitResult();
    }

    /**
     * Makes the commits that {@linkplain CommitBuilder#markRows mark rows} wait until {@link #resumeMarks}, or for up to 10 s. {@code
     * io.varve.table.MarkedRows} calls it if upserts mark rows as fast as it removes them.
     */
    public void pauseMarks() {
        sendPause(PauseMarks.newBuilder());
    }

    public void resumeMarks() {
        sendPause(PauseMarks.newBuilder().setResume(true));
    }

    private void sendPause(PauseMarks.Builder pause) {
        startMutation(Request.newBuilder().setPauseMarks(pause), Response::getReceipt)
                .awaitResult();
    }

    /** Lists the holds that have not ended, in name order. */
    public List<HoldInfo> listHolds() {
        return startRead(
                        Request.newBuilder().setListHolds(ListHolds.getDefaultInstance()),
                        response -> response.getHoldPage().getHoldsList().stream()
                                .map(hold -> new HoldInfo(
                                        hold.getName(), hold.getVersion(), Duration.ofMillis(hold.getRemainingMs())))
                                .toList())
                .awaitResult();
    }

    /**
     * Returns a handle to a branch, and sends nothing. It works wherever that of a database does. Its {@link #getName} is the name
     * that {@link VarveClient} takes for the branch.
     *
     * <p>A {@link Job} belongs to one database or branch. So the branch of a handle from {@link Job#getDatabase} only reads, and throws
     * {@link IllegalStateException} for a mutation.
     */
    public Database getBranch(String branch) {
        return new Database(dispatcher, BranchNames.joinName(name, branch), null, job != null);
    }

    /** Creates a branch with the content of the latest version, and copies no block. The result has its first version. */
    public CommitResult createBranch(String branch) {
        return createBranch(branch, BranchOptions.DEFAULT);
    }

    public CommitResult createBranch(String branch, BranchOptions options) {
        return options.startCreate(getBranch(branch)).awaitResult();
    }

    public CompletableFuture<CommitResult> createBranchAsync(String branch, BranchOptions options) {
        return options.startCreate(getBranch(branch)).toFuture();
    }

    /** Lists the branches in name order. */
    public List<BranchInfo> listBranches() {
        return startListBranches().awaitResult();
    }

    public CompletableFuture<List<BranchInfo>> listBranchesAsync() {
        return startListBranches().toFuture();
    }

    /** Like {@link VarveClient#dropDatabase(String)}, whose other forms also take the {@link #getName} of a branch. */
    public CommitResult dropBranch(String branch) {
        return VarveClient.startDrop(getBranch(branch), "", VarveClient.newDrop(false))
                .awaitResult();
    }

    /** Starts a commit that applies the changes of {@code branch} to this database. */
    public PublishBuilder newPublication(String branch) {
        return new PublishBuilder(this, branch);
    }

    /**
     * Permanently removes the untagged versions below {@code beforeVersion}. Their blocks are freed in the background.
     *
     * @return the expiry horizon, which stops at the latest version, at any hold and at the base version of any open transaction
     */
    public long expireVersions(long beforeVersion) {
        return startExpiry(ExpiryRule.beforeVersion(beforeVersion), "").awaitResult();
    }

    public long expireVersions(long beforeVersion, RequestId requestId) {
        return startExpiry(ExpiryRule.beforeVersion(beforeVersion), requestId.toString())
                .awaitResult();
    }

    public CompletableFuture<Long> expireVersionsAsync(long beforeVersion) {
        return startExpiry(ExpiryRule.beforeVersion(beforeVersion), "").toFuture();
    }

    /** Like {@link #expireVersions(long)}, for the versions that {@code rule} selects. */
    public long expireVersions(ExpiryRule rule) {
        return startExpiry(rule, "").awaitResult();
    }

    public long expireVersions(ExpiryRule rule, RequestId requestId) {
        return startExpiry(rule, requestId.toString()).awaitResult();
    }

    public CompletableFuture<Long> expireVersionsAsync(ExpiryRule rule) {
        return startExpiry(rule, "").toFuture();
    }

    /** Returns the erasure of all versions that have been expired or dropped under this name so far. */
    public Erasure getErasure() {
        return Erasure.startRead(this).awaitResult();
    }

    public CompletableFuture<Erasure> getErasureAsync() {
        return Erasure.startRead(this).toFuture();
    }

    /** Counts what {@link #expireVersions} would remove, by scanning the block entries of this database. */
    public ReleaseEstimate estimateExpiry(long beforeVersion) {
        return estimateExpiry(ExpiryRule.beforeVersion(beforeVersion));
    }

    public ReleaseEstimate estimateExpiry(ExpiryRule rule) {
        return ReleaseEstimate.fromPages(listEstimatePages(rule.toEstimate()).toList());
    }

    public CompletableFuture<ReleaseEstimate> estimateExpiryAsync(long beforeVersion) {
        return estimateExpiryAsync(ExpiryRule.beforeVersion(beforeVersion));
    }

    public CompletableFuture<ReleaseEstimate> estimateExpiryAsync(ExpiryRule rule) {
        return listEstimatePages(rule.toEstimate()).toListAsync().thenApply(ReleaseEstimate::fromPages);
    }

    /** Counts what {@link VarveClient#forceDropDatabase} would remove. */
    public ReleaseEstimate estimateDrop() {
        return ReleaseEstimate.fromPages(
                listEstimatePages(EstimateRelease.newBuilder().setDrop(true)).toList());
    }

    /** Counts what {@link VarveClient#forceDropDatabase(String, long)} would remove, or throws its conflict. */
    public ReleaseEstimate estimateDrop(long observedVersion) {
        EstimateRelease.Builder estimate = EstimateRelease.newBuilder().setDrop(true);
        estimate.getExpiryBuilder().setObservedVersion(checkVersion(observedVersion));
        return ReleaseEstimate.fromPages(listEstimatePages(estimate).toList());
    }

    public CompletableFuture<ReleaseEstimate> estimateDropAsync() {
        return listEstimatePages(EstimateRelease.newBuilder().setDrop(true))
                .toListAsync()
                .thenApply(ReleaseEstimate::fromPages);
    }

    /**
     * Looks up a mutation without changing anything, so {@link Outcome.State#NOT_FOUND} is not final.
     *
     * @throws NotFoundException if the database has never existed
     * @throws UncertainOutcomeException if the request id is older than the ledger's retention
     */
    public Outcome getOutcome(RequestIdentity request) {
        return startGetOutcome(request).awaitResult();
    }

    public CompletableFuture<Outcome> getOutcomeAsync(RequestIdentity request) {
        return startGetOutcome(request).toFuture();
    }

    /**
     * Returns the final outcome of a mutation. If it has not taken effect, this ensures that it never will. A new call
     * can then use the same idempotency key, but not the same request id. An open transaction that {@code request} names
     * is aborted. A key covers every earlier call and {@link Job}, in any process.
     *
     * @throws NotFoundException for a key, if the database has never existed
     * @throws UncertainOutcomeException if no leader answers, or the request id is older than the ledger's retention
     */
    public Outcome resolve(RequestIdentity request) {
        return startResolve(request).awaitResult();
    }

    public CompletableFuture<Outcome> resolveAsync(RequestIdentity request) {
        return startResolve(request).toFuture();
    }

    <T> Call<T> startRead(Request.Builder request, Function<Response, T> decoder) {
        return dispatcher.startRead(request.setDatabase(name).build(), decoder);
    }

    <T> Call<T> startMutation(Request.Builder request, Function<Response, T> decoder) {
        checkMutable();
        Job owner = job;
        return owner == null || request.hasResolve()
                ? dispatcher.startMutation(request.setDatabase(name), decoder)
                : CompositeOperation.startCall(
                        this,
                        () -> owner.getAttemptIdentity(request),
                        operation -> owner.getUnappliedState()
                                .sendAttempt(operation, request, beginRun(request.getIdempotencyKey())),
                        decoder);
    }

    /** Returns the origin of a run that begins now. */
    RunOrigin beginRun(@Nullable String idempotencyKey) {
        checkMutable();
        return dispatcher.operations().beginRun(name, Strings.nullToEmpty(idempotencyKey));
    }

    private void checkMutable() {
        checkState(
                !isBranchOfJob,
                "A job of database '%s' cannot change its branch '%s'; create the job with getBranch(branch).newJob(...)",
                BranchNames.getDatabase(name),
                BranchNames.getBranch(name));
    }

    boolean hasJob() {
        return job != null;
    }

    Dispatcher getDispatcher() {
        return dispatcher;
    }

    private Call<TransactionInfo> startGetTransaction(String id) {
        return startRead(
                Request.newBuilder()
                        .setGetTransaction(GetTransaction.newBuilder().setId(id)),
                TransactionInfo::fromResponse);
    }

    private Call<TransactionInfo> startAbortTransaction(String id, String requestId) {
        Request.Builder request = Request.newBuilder().setRequestId(requestId);
        request.getAbortTransactionBuilder().getTransactionBuilder().setId(id);
        return startMutation(request, TransactionInfo::fromResponse);
    }

    private Call<Snapshot> startGetSnapshot(GetSnapshot.Builder selector) {
        return startRead(
                Request.newBuilder().setGetSnapshot(selector), response -> new Snapshot(this, response.getSnapshot()));
    }

    private Listing<VersionInfo> newHistoryListing(ListHistory.Builder query) {
        return new Listing<>(PageSources.listHistory(this, query.build()));
    }

    private Call<Outcome> startGetOutcome(RequestIdentity request) {
        return startRead(request.newLookupRequest(), Outcome::fromResponse);
    }

    private Call<Outcome> startResolve(RequestIdentity request) {
        if (request.idempotencyKey() != null) {
            dispatcher.operations().getStartingRuns().supersedeRuns(name, request.idempotencyKey());
        }
        return startMutation(request.newResolveRequest(), Outcome::fromResponse);
    }

    private Call<TagInfo> startCreateTag(String tag, long version, String requestId) {
        CreateTag.Builder create = CreateTag.newBuilder().setName(tag).setVersion(checkVersion(version));
        return startMutation(
                Request.newBuilder().setRequestId(requestId).setCreateTag(create),
                response -> new TagInfo(
                        tag,
                        version,
                        CommitResult.fromResponse(response).commitTime(),
                        response.getReceipt().getTagId()));
    }

    private Call<List<BranchInfo>> startListBranches() {
        return startRead(
                Request.newBuilder().setListBranches(ListBranches.getDefaultInstance()),
                response -> response.getBranchPage().getBranchesList().stream()
                        .map(BranchInfo::fromDescriptor)
                        .toList());
    }

    private static DeleteTag.Builder selectTag(String tag) {
        return DeleteTag.newBuilder().setName(tag);
    }

    private static DeleteTag.Builder selectTag(String tag, long tagId) {
        checkArgument(tagId > 0, "tagId is %s; expected the positive id of a tag", tagId);
        return selectTag(tag).setTagId(tagId);
    }

    private Call<Long> startSetHold(String name, long version, Duration maxAge) {
        SetHold.Builder hold = SetHold.newBuilder()
                .setName(name)
                .setVersion(checkVersion(version))
                .setMaxAgeMs(maxAge.toMillis());
        return startMutation(
                Request.newBuilder().setSetHold(hold),
                response -> response.getReceipt().getVersion());
    }

    private Call<Long> startDeleteTag(DeleteTag.Builder deletion, String requestId) {
        return startMutation(
                Request.newBuilder().setRequestId(requestId).setDeleteTag(deletion),
                response -> response.getReceipt().getVersion());
    }

    private Call<Long> startExpiry(ExpiryRule rule, String requestId) {
        return startMutation(
                newTimedRequest().setRequestId(requestId).setExpireVersions(rule.toMessage()),
                response -> response.getReceipt().getVersion());
    }

    private Listing<ReleaseEstimatePage> listEstimatePages(EstimateRelease.Builder query) {
        return new Listing<>(PageSources.estimateRelease(this, query.build()));
    }

    Request.Builder newTimedRequest() {
        return Request.newBuilder().setClientTimeMs(dispatcher.environment().currentTimeMillis());
    }

    static long checkVersion(long version) {
        checkArgument(version >= 0, "Version %s is negative", version);
        return version;
    }
}
