package io.varve.verify.check;

import io.varve.protocol.RequestId;
import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResult.BlockHash;
import io.varve.verify.history.CallResult.Content;
import io.varve.verify.history.CallResult.ErrorClass;
import io.varve.verify.history.CallResult.OpenedVersion;
import io.varve.verify.history.CallResult.Receipt;
import io.varve.verify.history.CallResult.Thrown;
import io.varve.verify.history.CallResult.VersionEntry;
import io.varve.verify.history.CallResult.VersionList;
import io.varve.verify.history.CheckOptions;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.CommitEdits;
import io.varve.verify.history.ClientCall.Create;
import io.varve.verify.history.ClientCall.FetchBlock;
import io.varve.verify.history.ClientCall.ListContent;
import io.varve.verify.history.ClientCall.ListVersions;
import io.varve.verify.history.ClientCall.OpenSnapshot;
import io.varve.verify.history.ClientCall.Precondition;
import io.varve.verify.history.ClientCall.TableEdit;
import io.varve.verify.history.ClientCall.Write;
import io.varve.verify.history.ContentDigest;
import io.varve.verify.history.Event;
import io.varve.verify.history.History;
import io.varve.verify.history.Marker;
import io.varve.verify.history.StoreAudit;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Builds a history by hand. Each event is a millisecond after the previous one. It starts with a created database. */
final class HistoryBuilder {
    private final History history = new History();
    private final NavigableMap<Long, VersionEntry> manifests = new TreeMap<>();
    CheckOptions options = CheckOptions.DEFAULT;
    String database = "db";
    String process = "worker";
    long timeMillis;

    HistoryBuilder() {
        addCreate(0);
    }

    static String getId(String label) {
        return RequestId.generate(0, new SplittableRandom(label.hashCode())).toString();
    }

    /** Returns a commit that appends one block, whose hash follows from {@code label}. */
    static CommitEdits newCommit(String label) {
        return newCommit(label, "", null);
    }

    static CommitEdits newCommit(String label, String key, Precondition precondition) {
        return new CommitEdits(label, key.isEmpty() ? getId(label) : "", key, newEdits(label), precondition, "", "");
    }

    static List<TableEdit> newEdits(String label, Long... removedBlockIds) {
        return List.of(new TableEdit("t", List.of((long) label.hashCode()), List.of(removedBlockIds), false, false));
    }

    /** The block of version v has the id v. */
    static Receipt newReceipt(long version, String label, boolean replayed) {
        return new Receipt(version, 0, getId(label), replayed, version, 1);
    }

    static Thrown newRejection(FailureCode code) {
        return new Thrown(ErrorClass.REJECTED, code, "", null, null);
    }

    static Thrown newConflict(long currentVersion) {
        return new Thrown(ErrorClass.REJECTED, FailureCode.VERSION_CONFLICT, "", currentVersion, null);
    }

    static Thrown newUncertainty(FailureCode code) {
        return new Thrown(ErrorClass.UNCERTAIN, code, "", null, null);
    }

    long invokeCall(ClientCall call) {
        long timeNanos = advanceClock();
        history.addEvent(new Event.Invoke(process, timeMillis, timeNanos, timeMillis, database, call));
        return timeMillis;
    }

    void completeCall(long id, CallResult result) {
        history.addEvent(new Event.Complete(process, id, advanceClock(), result));
    }

    void addCall(ClientCall call, CallResult result) {
        completeCall(invokeCall(call), result);
    }

    void addMarker(Marker.Kind kind, String detail) {
        history.addEvent(new Marker(advanceClock(), kind, detail));
    }

    void addAudit(List<String> damagedObjects, List<String> leakedObjects) {
        history.addEvent(new StoreAudit(damagedObjects, leakedObjects));
    }

    void addCreate(long version) {
        String id = getId("create " + version);
        addCall(new Create(id), new Receipt(version, 0, id, false, 0, 0));
        manifests.clear();
        manifests.put(version, new VersionEntry(version, 0, id, id, "", 0, 0));
    }

    /** Makes {@code write} the next version of the final state, without any call. */
    long applyWrite(Write write) {
        long version = manifests.lastKey() + 1;
        manifests.put(
                version, new VersionEntry(version, 0, write.label(), getId(write.label()), write.key(), version, 1));
        return version;
    }

    /** Adds an acknowledged call that takes effect. */
    void addCommit(CommitEdits commit) {
        addCall(commit, newReceipt(applyWrite(commit), commit.label(), false));
    }

    VersionList getManifests(long... versions) {
        return new VersionList(LongStream.of(versions).mapToObj(manifests::get).toList());
    }

    Content getContent(long version) {
        Collection<VersionEntry> commits =
                manifests.subMap(manifests.firstKey(), false, version, true).values();
        long digest = commits.stream()
                .mapToLong(entry -> ContentDigest.hashBlock(
                        "t", entry.version(), entry.label().hashCode()))
                .sum();
        return new Content(commits.size(), commits.isEmpty() ? 0 : digest + ContentDigest.hashTable("t"));
    }

    /** Appends a final read of the applied writes, and checks the history. */
    CheckReport finishAndCheck() {
        long version = manifests.lastKey();
        addMarker(Marker.Kind.FINAL_READ, "");
        addCall(new OpenSnapshot(null), new OpenedVersion(version));
        addCall(new ListContent(version), getContent(version));
        addCall(new ListVersions(0, Long.MAX_VALUE), new VersionList(List.copyOf(manifests.values())));
        manifests
                .tailMap(manifests.firstKey(), false)
                .forEach((id, entry) -> addCall(
                        new FetchBlock(id, "t", id), new BlockHash(entry.label().hashCode())));
        return checkHistory();
    }

    CheckReport checkHistory() {
        return Checker.checkHistory(history, options);
    }

    List<Violation.Kind> findViolations() {
        return finishAndCheck().violations().stream()
                .map(Violation::kind)
                .distinct()
                .toList();
    }

    private long advanceClock() {
        return TimeUnit.MILLISECONDS.toNanos(++timeMillis);
    }
}
