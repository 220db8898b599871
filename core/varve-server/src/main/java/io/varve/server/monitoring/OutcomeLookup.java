package io.varve.server.monitoring;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.varve.protocol.BranchNames;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.RequestId;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.BranchDescriptor;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetOutcome;
import io.varve.protocol.v1.ListBranches;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the one answer about a pasted key or request id. A name or a key may contain spaces, and a key may look like an id, so
 * the text is read as entered, and then in its other readings until one is known.
 */
final class OutcomeLookup {
    /** A request id that was copied with a few characters too many or too few. */
    private static final Pattern DAMAGED_ID =
            Pattern.compile("\\W*\\p{XDigit}{0,9}(-\\p{XDigit}{3,5}){3}-?\\p{XDigit}{0,13}(@.*|\\W*\\p{XDigit}*\\W*)");

    private static final String NO_DATABASE_TITLE = "No such database";
    private static final String UNKNOWN_TITLE = "Unknown";

    enum Level {
        SUCCESS,
        WARNING,
        FAILURE
    }

    /** {@code subject} says what was looked up. */
    record Answer(String subject, String title, Level level, String explanation) {}

    private record Reading(String subject, Request request) {}

    /** {@code branch} is empty if the database itself has answered. */
    private record Result(String branch, Response response) {}

    private final RequestHandler handler;
    private final List<Reading> readings = new ArrayList<>();
    private @Nullable Answer invalidIdAnswer;

    private OutcomeLookup(RequestHandler handler, String database, boolean prefersId, String text) {
        this.handler = handler;
        Request request = Request.newBuilder()
                .setDatabase(database)
                .setGetOutcome(GetOutcome.getDefaultInstance())
                .build();
        String trimmed = text.strip();
        Stream.of(text, trimmed)
                .distinct()
                .filter(key -> !key.isEmpty() || text.isEmpty())
                .forEach(key -> readings.add(new Reading(
                        "Key '" + key + "'",
                        request.toBuilder().setIdempotencyKey(key).build())));
        try {
            String id = RequestId.parse(trimmed).toString();
            readings.add(
                    prefersId ? 0 : readings.size(),
                    new Reading(
                            "Request " + id,
                            request.toBuilder().setRequestId(id).build()));
        } catch (IllegalArgumentException e) {
            if (prefersId || DAMAGED_ID.matcher(trimmed).matches()) {
                invalidIdAnswer = new Answer(
                        "'" + trimmed + "'",
                        "Not a request id",
                        Level.WARNING,
                        e.getMessage() + ". No such key is recorded either. This says nothing about the request.");
            }
        }
    }

    static CompletableFuture<Answer> findAnswer(
            RequestHandler handler, String database, boolean prefersId, String text) {
        OutcomeLookup lookup = new OutcomeLookup(handler, database, prefersId, text);
        return lookup.tryReading(0, null)
                .thenCompose(answer -> (answer.title().equals(NO_DATABASE_TITLE)
                                        || answer.title().equals(UNKNOWN_TITLE))
                                && !database.isBlank()
                                && !database.equals(database.strip())
                        ? findAnswer(handler, database.strip(), prefersId, text)
                        : CompletableFuture.completedFuture(answer));
    }

    /** {@code notFound} is the answer if no reading from {@code index} on is known. */
    private CompletableFuture<Answer> tryReading(int index, @Nullable Answer notFound) {
        Reading reading = readings.get(index);
        return findResult(reading.request()).thenCompose(result -> {
            Response response = result.response();
            Answer answer = result.branch().isEmpty() || !response.hasOutcome()
                    ? describeResponse(reading, response)
                    : describeBranchCommit(reading.subject(), result);
            if (response.getOutcome().getState() != OutcomeReport.State.NOT_FOUND
                    && !Failures.hasCode(response, FailureCode.INVALID_ARGUMENT)) {
                return CompletableFuture.completedFuture(answer);
            }
            Answer fallback = notFound == null
                            || (response.hasOutcome() && notFound.title().equals(UNKNOWN_TITLE))
                    ? answer
                    : notFound;
            return index + 1 < readings.size()
                    ? tryReading(index + 1, fallback)
                    : CompletableFuture.completedFuture(invalidIdAnswer == null ? fallback : invalidIdAnswer);
        });
    }

    /** Returns the database's answer, unless that has no commit, and a branch has one or cannot tell. */
    private CompletableFuture<Result> findResult(Request lookup) {
        return handler.handle(lookup).thenCompose(response -> {
            Result own = new Result("", response);
            OutcomeReport report = response.getOutcome();
            if (!response.hasOutcome()
                    || report.getState() == OutcomeReport.State.COMMITTED
                    || BranchNames.isBranch(lookup.getDatabase())) {
                return CompletableFuture.completedFuture(own);
            }
            if (lookup.getIdempotencyKey().isEmpty()) {
                String branch = BranchNames.getBranch(report.getExecutingDatabase());
                return searchBranches(lookup, branch.isEmpty() ? List.of() : List.of(branch), own);
            }
            Request listing = Request.newBuilder()
                    .setDatabase(lookup.getDatabase())
                    .setListBranches(ListBranches.getDefaultInstance())
                    .build();
            return handler.handle(listing)
                    .thenCompose(page -> page.hasFailure() && !Failures.hasCode(page, FailureCode.DATABASE_NOT_FOUND)
                            ? CompletableFuture.completedFuture(new Result("", page))
                            : searchBranches(
                                    lookup,
                                    Lists.transform(page.getBranchPage().getBranchesList(), BranchDescriptor::getName),
                                    own));
        });
    }

    private CompletableFuture<Result> searchBranches(Request lookup, List<String> branches, Result fallback) {
        return Futures.collectResults(branches.stream()
                        .map(branch -> handler.handle(lookup.toBuilder()
                                        .setDatabase(BranchNames.joinName(lookup.getDatabase(), branch))
                                        .build())
                                .thenApply(response -> new Result(branch, response)))
                        .toList())
                .thenApply(results -> Stream.concat(
                                results.stream()
                                        .filter(result ->
                                                result.response().getOutcome().getState()
                                                        == OutcomeReport.State.COMMITTED),
                                results.stream()
                                        .filter(result -> result.response().hasFailure()))
                        .findFirst()
                        .orElse(fallback));
    }

    private static Answer describeBranchCommit(String subject, Result result) {
        return new Answer(
                subject,
                "Committed on a branch",
                Level.WARNING,
                "Branch '%s' has the job, and the database gets it only by a publication. %s"
                        .formatted(
                                result.branch(), result.response().getOutcome().getExplanation()));
    }

    private static Answer describeResponse(Reading reading, Response response) {
        String subject = reading.subject();
        if (response.hasFailure()) {
            return new Answer(
                    subject,
                    Failures.hasCode(response, FailureCode.DATABASE_NOT_FOUND) ? NO_DATABASE_TITLE : UNKNOWN_TITLE,
                    Level.WARNING,
                    response.getFailure().getMessage()
                            + ". This says nothing about the job, which may have committed.");
        }
        OutcomeReport report = response.getOutcome();
        String id = reading.request().getRequestId();
        if (report.getState() == OutcomeReport.State.NOT_FOUND
                && !id.isEmpty()
                && (RequestId.parse(id).isKeyed()
                        || !report.getExecutingDatabase().isEmpty())) {
            return new Answer(subject, "Not recorded here", Level.WARNING, report.getExplanation());
        }
        Level level = switch (report.getState()) {
            case COMMITTED ->
                report.getResponse().getUndone() || report.getDatabaseDropped() ? Level.WARNING : Level.SUCCESS;
            case REFUSED, CANCELLED -> Level.FAILURE;
            case NOT_FOUND, STATE_UNSPECIFIED, UNRECOGNIZED -> Level.WARNING;
        };
        String state = report.getState().name().replace('_', ' ');
        return new Answer(
                subject, state.charAt(0) + Ascii.toLowerCase(state.substring(1)), level, report.getExplanation());
    }
}
