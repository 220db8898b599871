package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.GetClusterStatus;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.ShardFilter;
import io.varve.protocol.v1.TableChange;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** Classifies and routes requests. */
public final class Requests {
    /** Who can answer a request. */
    public enum Kind {
        /** Changes a shard, so only its leader can answer. */
        MUTATION,
        /** Changes nothing, but only the leader can answer. */
        LEADER_READ,
        /** The leader or any reader of the store can answer. */
        READ,
        /** Concerns the receiving node and no shard. */
        NODE
    }

    /** The longest time for which a node holds a request for a credit. */
    public static final long MAX_CREDIT_WAIT_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** The approximate size of a block's index entry, without its metadata. */
    private static final int BLOCK_ENTRY_BYTES = 128;

    private static final int MAX_INLINE_ENTRY_BYTES = 256 << 10;

    private Requests() {}

    public static Kind getKind(Request request) {
        return switch (request.getOperationCase()) {
            case COMMIT, CREATE_DATABASE, DROP_DATABASE, RESOLVE -> Kind.MUTATION;
            case BEGIN_TRANSACTION,
                    STAGE_BATCH,
                    RENEW_TRANSACTION,
                    ROLLBACK_TRANSACTION,
                    RESUME_TRANSACTION,
                    ABORT_TRANSACTION -> Kind.MUTATION;
            case GET_TRANSACTION, LIST_TRANSACTIONS, LIST_BATCHES -> Kind.READ;
            case CREATE_TAG, DELETE_TAG, RESTORE, EXPIRE_VERSIONS, SET_HOLD, DELETE_HOLD, PAUSE_MARKS -> Kind.MUTATION;
            case LIST_TAGS, LIST_HOLDS, LIST_OFFSETS, WATCH, ESTIMATE_RELEASE, GET_ERASURE -> Kind.READ;
            case COMMIT_ROWS, RESTORE_PAGE, SET_POLICY -> Kind.MUTATION;
            case LIST_POLICIES, PLAN_RESTORE, GET_USAGE -> Kind.READ;
            case ENCODE_ROWS, READ_ROWS, PLAN_SCAN, CHANGE_SCHEMA, PLAN_UPSERT, COPY_ROWS, PLAN_CHANGES -> Kind.READ;
            case CREATE_BRANCH, PUBLISH_BRANCH -> Kind.MUTATION;
            case LIST_BRANCHES -> Kind.READ;
            case GET_LOG_POSITION -> Kind.LEADER_READ;
            case GET_SNAPSHOT, LIST_BLOCKS, READ_BLOCK, GET_OUTCOME, LIST_TABLES, LIST_HISTORY, LIST_DATABASES ->
                Kind.READ;
            case GET_CLUSTER_STATUS, PEER, OPERATION_NOT_SET -> Kind.NODE;
        };
    }

    /** Returns whether {@code request} must be admitted under overload, because it keeps a lease or ends other work. */
    public static boolean hasReservedCapacity(Request request) {
        return request.hasResolve() || request.hasRenewTransaction() || request.hasAbortTransaction();
    }

    /** Returns whether delay may shed {@code request}. Shedding uploaded blocks would waste most of a commit's cost. */
    public static boolean isSheddable(Request request) {
        return switch (getKind(request)) {
            case MUTATION ->
                !hasReservedCapacity(request) && request.getInternal().getUploadsCount() == 0;
            case READ -> true;
            case LEADER_READ, NODE -> false;
        };
    }

    /** Returns whether {@code request} is a mutation that costs a node much more to receive than a request for a credit. */
    public static boolean usesCredit(Request request) {
        return getKind(request) == Kind.MUTATION
                && isSheddable(request)
                && request.getSerializedSize() >= Limits.MIN_UPLOAD_BYTES;
    }

    /**
     * Returns the name under which queues and memory limits account for {@code request}. The staged batches of a database have their
     * own, so that its commits do not wait behind its imports. No database has such a name, because it has a control character.
     */
    public static String getOwner(Request request) {
        String database = BranchNames.getDatabase(request.getDatabase());
        return request.hasStageBatch()
                        || request.getGetLogPosition().getCredit().getIsBatch()
                ? database + "\nbatches"
                : database;
    }

    /** Returns whether a node answers {@code request} by reading a table, as a client would. */
    public static boolean isPlan(Request request) {
        return request.hasPlanScan() || request.hasPlanUpsert() || request.hasCopyRows() || request.hasPlanChanges();
    }

    /** Returns whether {@code request} reads a page of a listing at once. */
    public static boolean isListing(Request request) {
        return getKind(request) == Kind.READ
                && !(request.hasGetSnapshot()
                        || request.hasGetOutcome()
                        || request.hasReadBlock()
                        || request.hasEncodeRows()
                        || request.hasReadRows()
                        || request.hasChangeSchema()
                        || request.hasWatch());
    }

    /** Returns how long the caller waits for the response. */
    public static long getTimeoutNanos(Request request) {
        int timeoutMillis = request.getTimeoutMs();
        return TimeUnit.MILLISECONDS.toNanos(
                timeoutMillis == 0 ? Limits.DEFAULT_TIMEOUT_MILLIS : Integer.toUnsignedLong(timeoutMillis));
    }

    /** Returns {@code request} with a timeout of at most {@code timeoutNanos}. */
    public static Request limitTimeout(Request request, long timeoutNanos) {
        long limitNanos = request.getTimeoutMs() == 0 ? timeoutNanos : Math.min(timeoutNanos, getTimeoutNanos(request));
        return request.toBuilder().setTimeoutMs(encodeTimeout(limitNanos)).build();
    }

    /** Returns the {@code timeout_ms} for {@code timeoutNanos}. It is never zero, which would select the default. */
    public static int encodeTimeout(long timeoutNanos) {
        return (int) Longs.constrainToRange(TimeUnit.NANOSECONDS.toMillis(timeoutNanos), 1, Integer.MAX_VALUE);
    }

    /**
     * Returns whether the blocks of {@code request} may travel in a log segment. Staged and restored blocks never do, and neither do
     * blocks whose index entries are too large for one decision.
     */
    public static boolean fitsInline(Request request, long inlineCommitBytes) {
        long blockBytes = 0;
        long entryBytes = 0;
        for (TableChange change : getChanges(request)) {
            for (NewBlock block : change.getAddedBlocksList()) {
                blockBytes += block.getData().size();
                entryBytes += BLOCK_ENTRY_BYTES + block.getMetadata().size();
            }
        }
        return blockBytes == 0
                || (!request.hasStageBatch()
                        && !request.hasRestorePage()
                        && blockBytes <= inlineCommitBytes
                        && entryBytes <= MAX_INLINE_ENTRY_BYTES);
    }

    /** Returns the shard of {@code database}, which its branches share. The function is part of the storage format. */
    public static int getShard(String database, int shardCount) {
        long hash = Hashing.xxh3_64()
                .hashBytesToLong(BranchNames.getDatabase(database).getBytes(StandardCharsets.UTF_8));
        return (int) Long.remainderUnsigned(hash, shardCount);
    }

    /** Returns the shard that {@code request} addresses, or throws {@link IllegalArgumentException}. */
    public static int getShard(Request request, int shardCount) {
        if (!request.hasListDatabases()) {
            return getShard(request.getDatabase(), shardCount);
        }
        int shard = request.getListDatabases().getShard();
        checkArgument(shard >= 0 && shard < shardCount, "Shard %s is not below the shard count %s", shard, shardCount);
        return shard;
    }

    /** Returns the table changes of {@code request}, which hold every block that it carries. */
    public static List<TableChange> getChanges(Request request) {
        return switch (request.getOperationCase()) {
            case STAGE_BATCH -> request.getStageBatch().getBatch().getChangesList();
            case RESTORE_PAGE -> request.getRestorePage().getChangesList();
            default -> request.getCommit().getChangesList();
        };
    }

    /** Returns the Arrow data that {@code request} carries for a node to encode. */
    public static ByteString getRows(Request request) {
        return request.hasCommitRows()
                ? request.getCommitRows().getRows()
                : request.getEncodeRows().getRows();
    }

    /** Returns the compressed size of the blocks that {@code request} carries. */
    public static long countBlockBytes(Request request) {
        long byteCount = 0;
        for (TableChange change : getChanges(request)) {
            for (NewBlock block : change.getAddedBlocksList()) {
                byteCount += block.getData().size();
            }
        }
        return byteCount;
    }

    /** Returns a copy of {@code request} with {@code mapper} applied to each block, in order. */
    public static Request.Builder mapBlocks(Request request, UnaryOperator<NewBlock> mapper) {
        Request.Builder builder = request.toBuilder();
        if (!getChanges(request).isEmpty()) {
            List<TableChange.Builder> changes = switch (request.getOperationCase()) {
                case STAGE_BATCH ->
                    builder.getStageBatchBuilder().getBatchBuilder().getChangesBuilderList();
                case RESTORE_PAGE -> builder.getRestorePageBuilder().getChangesBuilderList();
                default -> builder.getCommitBuilder().getChangesBuilderList();
            };
            for (TableChange.Builder change : changes) {
                for (int index = 0; index < change.getAddedBlocksCount(); index++) {
                    change.setAddedBlocks(index, mapper.apply(change.getAddedBlocks(index)));
                }
            }
        }
        return builder;
    }

    /** Returns a request that a node answers from memory, with the leaders of {@code shards}. */
    public static Request newProbe(Iterable<Integer> shards) {
        return Request.newBuilder()
                .setGetClusterStatus(GetClusterStatus.newBuilder()
                        .setFilter(ShardFilter.newBuilder().addAllShards(shards)))
                .build();
    }

    /** Returns the part of {@code cluster} that {@code request} selects. */
    public static ClusterDescriptor filterStatus(ClusterDescriptor cluster, GetClusterStatus request) {
        if (!request.hasFilter()) {
            return cluster;
        }
        ClusterDescriptor.Builder result = ClusterDescriptor.newBuilder()
                .setClusterId(cluster.getClusterId())
                .setResponderId(cluster.getResponderId())
                .setFiltered(true);
        request.getFilter().getShardsList().stream()
                .filter(shard -> shard >= 0 && shard < cluster.getShardsCount())
                .distinct()
                .forEach(shard -> result.addShards(cluster.getShards(shard)));
        return result.build();
    }

    /** Returns how long a node may hold {@code request} while it has nothing to return. */
    public static long getWaitNanos(Request request) {
        return TimeUnit.MILLISECONDS.toNanos(request.getWatch().getWaitMs());
    }

    /** Returns a reading of the client's clock. It can be old, because callers save request ids. */
    public static OptionalLong findClientTimeMillis(Request request) {
        if (request.hasClientTimeMs()) {
            return OptionalLong.of(request.getClientTimeMs());
        }
        return request.getRequestId().isEmpty() || getKind(request) != Kind.MUTATION
                ? OptionalLong.empty()
                : OptionalLong.of(RequestId.parse(request.getRequestId()).getIssueTimeMillis());
    }

    /** Returns whether {@code request} can remove versions permanently (R19). */
    public static boolean isRemoval(Request request) {
        return request.hasDropDatabase() || request.hasExpireVersions() || request.hasDeleteTag();
    }

    /** Returns the field in which a removal or a policy change must name what its caller saw (R19, R33), if it lacks that field. */
    public static Optional<String> findMissingObservation(Request request) {
        boolean isMissing = switch (request.getOperationCase()) {
            case DROP_DATABASE -> request.getDropDatabase().getTargetCase() == DropDatabase.TargetCase.TARGET_NOT_SET;
            case EXPIRE_VERSIONS -> !request.getExpireVersions().hasObservedVersion();
            case DELETE_TAG -> request.getDeleteTag().getTagId() == 0;
            case SET_POLICY -> !request.hasLogPosition();
            default -> false;
        };
        if (!isMissing) {
            return Optional.empty();
        }
        return Optional.of(
                switch (request.getOperationCase()) {
                    case DELETE_TAG -> "tag_id, which create_tag and list_tags return";
                    case SET_POLICY -> "log_position, from get_log_position with confirmed";
                    default -> "observed_version, the latest version that get_snapshot returned";
                });
    }
}
