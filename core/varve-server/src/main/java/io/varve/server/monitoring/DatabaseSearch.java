package io.varve.server.monitoring;

import com.google.protobuf.ByteString;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.ListDatabases;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds databases by name prefix, with one page from each shard. */
final class DatabaseSearch {
    private static final int PAGE_SIZE = 20;

    record Match(String name, long version, long commitTimeMs) {}

    /** {@code errors} says why the page may lack databases. */
    record Page(List<Match> databases, boolean hasMore, List<String> errors) {}

    private DatabaseSearch() {}

    /** {@code afterName} is the last name of the previous page, or empty. */
    static CompletableFuture<Page> findDatabases(
            RequestHandler handler, int shardCount, String prefix, String afterName) {
        List<CompletableFuture<Response>> responses = new ArrayList<>();
        // A listing starts after its argument, so it omits a database whose name is the prefix.
        if (afterName.isEmpty() && !prefix.isEmpty()) {
            responses.add(handler.handle(Request.newBuilder()
                    .setDatabase(prefix)
                    .setGetSnapshot(GetSnapshot.getDefaultInstance())
                    .build()));
        }
        ListDatabases.Builder list = ListDatabases.newBuilder()
                .setAfterDatabase(afterName.isEmpty() ? prefix : afterName)
                .setLimit(PAGE_SIZE + 1);
        for (int shard = 0; shard < shardCount; shard++) {
            responses.add(handler.handle(
                    Request.newBuilder().setListDatabases(list.setShard(shard)).build()));
        }
        return Futures.collectResults(responses).thenApply(results -> mergeResponses(results, prefix));
    }

    private static Page mergeResponses(List<Response> responses, String prefix) {
        List<Match> matches = new ArrayList<>();
        List<String> pageEnds = new ArrayList<>();
        List<String> errors = new ArrayList<>();
        for (Response response : responses) {
            if (response.hasSnapshot()) {
                matches.add(new Match(
                        prefix,
                        response.getSnapshot().getVersion(),
                        response.getSnapshot().getCommitTimeMs()));
            } else if (response.hasFailure()
                    && !Failures.hasCode(response, FailureCode.DATABASE_NOT_FOUND)
                    && !Failures.hasCode(response, FailureCode.PERMISSION_DENIED)) {
                errors.add(response.getFailure().getMessage());
            }
            response.getDatabasePage()
                    .getDatabasesList()
                    .forEach(database -> matches.add(
                            new Match(database.getName(), database.getVersion(), database.getCommitTimeMs())));
            if (response.getDatabasePage().getHasMore()) {
                pageEnds.add(matches.get(matches.size() - 1).name());
            }
        }
        matches.removeIf(match -> !match.name().startsWith(prefix));
        matches.sort(Comparator.comparing(
                match -> ByteString.copyFromUtf8(match.name()), ByteString.unsignedLexicographicalComparator()));
        // A shard's page can be short, and its unlisted names may precede those of other shards.
        for (int count = 1; count <= matches.size(); count++) {
            if (pageEnds.contains(matches.get(count - 1).name()) || (count == PAGE_SIZE && count < matches.size())) {
                return new Page(List.copyOf(matches.subList(0, count)), true, errors);
            }
        }
        return new Page(matches, false, errors);
    }
}
