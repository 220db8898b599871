package io.varve.server.security;

import io.varve.protocol.BranchNames;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.DatabaseDescriptor;
import io.varve.protocol.v1.DatabasePage;
import io.varve.protocol.v1.DatabaseScope;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableChange;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The one path from a client to a node, for gRPC and HTTP alike. Thread-safe. */
public final class Authorizer {
    private final RequestHandler node;

    public Authorizer(RequestHandler node) {
        this.node = node;
    }

    /** Executes {@code request} if {@code grant} allows it. A denial does not depend on what the store contains. */
    public CompletableFuture<Response> executeRequest(Grant grant, Request request) {
        Response denial = findDenial(grant, request);
        if (denial != null) {
            return CompletableFuture.completedFuture(denial);
        }
        CompletableFuture<Response> response = request.hasListDatabases()
                ? listCoveredDatabases(grant, limitListing(grant, request))
                : node.handle(markTrust(grant, request));
        return isOperator(grant) ? response : response.thenApply(StoreDetails::removeDetails);
    }

    /** Returns the failure for a request that {@code grant} does not allow, or null. It reads no field of the operation. */
    public static @Nullable Response findDenial(Grant grant, Request request) {
        if (request.hasInternal() || request.hasPeer()) {
            return Failures.newResponse(
                    FailureCode.INVALID_ARGUMENT, "Request.internal and Request.peer are valid only between nodes");
        }
        // A tenant's administrator must not lift its own quota, or see the policies of others.
        if ((request.hasSetPolicy() || request.hasListPolicies()) && !isOperator(grant)) {
            return Failures.newResponse(
                    FailureCode.PERMISSION_DENIED,
                    "Token '" + grant.name() + "' lacks the admin permission on all databases, which policies require");
        }
        if ((request.hasRestorePage() || request.hasPlanRestore()) && !grant.coversAllDatabases()) {
            // A page holds raw index entries, so a tenant must not be able to send one.
            return Failures.newResponse(
                    FailureCode.PERMISSION_DENIED,
                    "Token '%s' lacks the admin permission on all databases, which %s requires"
                            .formatted(
                                    grant.name(),
                                    request.getOperationCase().name().toLowerCase(Locale.ROOT)));
        }
        Permission required = getRequiredPermission(request.getOperationCase());
        if (request.hasGetClusterStatus()
                || request.hasListDatabases()
                || (grant.permission().includes(required) && grant.coversDatabase(request.getDatabase()))) {
            return null;
        }
        return Failures.newResponse(
                FailureCode.PERMISSION_DENIED,
                "Token '%s' lacks the %s permission on database '%.255s', which %s requires"
                        .formatted(
                                grant.name(),
                                required,
                                request.getDatabase(),
                                request.getOperationCase().name().toLowerCase(Locale.ROOT)));
    }

    /**
     * Returns who is charged for the memory and the turns of {@code request}: its database if {@code grant} allows the
     * request on that database, and otherwise the token. It reads no field of the operation.
     */
    public static String getOwner(Grant grant, Request request) {
        return Requests.getKind(request) == Requests.Kind.NODE
                        || request.hasListDatabases()
                        || findDenial(grant, request) != null
                ? getOwner(grant)
                : BranchNames.getDatabase(request.getDatabase());
    }

    /** Returns the owner of work that no database is charged for. No database name has a control character. */
    public static String getOwner(Grant grant) {
        return "\ntoken\n" + grant.name();
    }

    /** Replaces the {@code trusted_caller} that the client sent. */
    private static Request markTrust(Grant grant, Request request) {
        String caller = grant.trustsBlocks() && hasChecksummedBlock(request) ? grant.name() : "";
        return request.getTrustedCaller().equals(caller)
                ? request
                : request.toBuilder().setTrustedCaller(caller).build();
    }

    private static boolean hasChecksummedBlock(Request request) {
        for (TableChange change : Requests.getChanges(request)) {
            for (NewBlock block : change.getAddedBlocksList()) {
                if (block.hasDataChecksum()) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isOperator(Grant grant) {
        return grant.permission().includes(Permission.ADMIN) && grant.coversAllDatabases();
    }

    /** The switch has no default, so a new operation does not compile until it has a permission. */
    private static Permission getRequiredPermission(Request.OperationCase operation) {
        return switch (operation) {
            case GET_SNAPSHOT, LIST_TABLES, LIST_BLOCKS, READ_BLOCK, LIST_HISTORY, GET_OUTCOME -> Permission.READ;
            case LIST_DATABASES, LIST_OFFSETS, GET_CLUSTER_STATUS, OPERATION_NOT_SET -> Permission.READ;
            case GET_TRANSACTION, LIST_TRANSACTIONS, LIST_BATCHES, LIST_TAGS, WATCH, ESTIMATE_RELEASE, GET_ERASURE ->
                Permission.READ;
            case BEGIN_TRANSACTION, STAGE_BATCH, RENEW_TRANSACTION -> Permission.WRITE;
            case ROLLBACK_TRANSACTION, RESUME_TRANSACTION, ABORT_TRANSACTION -> Permission.WRITE;
            case COMMIT, GET_LOG_POSITION, RESOLVE, CREATE_TAG, RESTORE, PAUSE_MARKS -> Permission.WRITE;
            case LIST_HOLDS, LIST_BRANCHES -> Permission.READ;
            case CREATE_BRANCH, PUBLISH_BRANCH -> Permission.WRITE;
            // The end of a hold expires nothing by itself.
            case SET_HOLD, DELETE_HOLD -> Permission.WRITE;
            // Deleting a tag can expire its version, and a writer must not be able to destroy history.
            case CREATE_DATABASE, DROP_DATABASE, DELETE_TAG, EXPIRE_VERSIONS -> Permission.ADMIN;
            case COMMIT_ROWS, ENCODE_ROWS, CHANGE_SCHEMA -> Permission.WRITE;
            case READ_ROWS, PLAN_SCAN, PLAN_UPSERT, COPY_ROWS, PLAN_CHANGES, GET_USAGE -> Permission.READ;
            case SET_POLICY, LIST_POLICIES -> Permission.ADMIN;
            case RESTORE_PAGE, PLAN_RESTORE -> Permission.ADMIN;
            case PEER -> Permission.NODE;
        };
    }

    /** A listing has no database, so its token owns its turns and its memory. No database name has a control character. */
    private static Request limitListing(Grant grant, Request request) {
        Request.Builder limited = request.toBuilder().setDatabase("\nlisting\n" + grant.name());
        limited.getListDatabasesBuilder()
                .setScope(DatabaseScope.newBuilder()
                        .addAllNames(grant.databases())
                        .addAllPrefixes(grant.databasePrefixes()));
        return limited.build();
    }

    /**
     * The leader applies the scope, and the names are filtered here too, where the grant is known. A page that is then empty is skipped,
     * because the caller continues after the last name that it received.
     */
    private CompletableFuture<Response> listCoveredDatabases(Grant grant, Request request) {
        return node.handle(request).thenCompose(response -> {
            if (!response.hasDatabasePage()) {
                return CompletableFuture.completedFuture(response);
            }
            DatabasePage page = response.getDatabasePage();
            List<DatabaseDescriptor> covered = page.getDatabasesList().stream()
                    .filter(database -> grant.coversDatabase(database.getName()))
                    .toList();
            if (covered.isEmpty() && page.getHasMore()) {
                Request.Builder next = request.toBuilder();
                next.getListDatabasesBuilder()
                        .setAfterDatabase(
                                page.getDatabases(page.getDatabasesCount() - 1).getName());
                return listCoveredDatabases(grant, next.build());
            }
            return CompletableFuture.completedFuture(response.toBuilder()
                    .setDatabasePage(
                            DatabasePage.newBuilder().addAllDatabases(covered).setHasMore(page.getHasMore()))
                    .build());
        });
    }
}
