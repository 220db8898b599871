package io.varve.verify.check;

import static io.varve.verify.check.Violation.Kind.CHANGED_RESULT;
import static io.varve.verify.check.Violation.Kind.CROSS_TENANT;
import static io.varve.verify.check.Violation.Kind.DOUBLE_APPLY;
import static io.varve.verify.check.Violation.Kind.LOST_COMMIT;
import static io.varve.verify.check.Violation.Kind.UNEXPLAINED_VERSION;
import static io.varve.verify.check.Violation.Kind.WRONG_IDENTITY;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResult.Receipt;
import io.varve.verify.history.CallResult.VersionEntry;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.Write;
import io.varve.verify.history.RecordedCall;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Which write made each version of one database, according to all receipts and manifests. They must agree. */
final class VersionLog {
    final Map<String, SentWrite> writesByLabel = new LinkedHashMap<>();
    final ListMultimap<String, SentWrite> writesBySavedId = ArrayListMultimap.create(16, 1);
    final NavigableMap<Long, ObservedVersion> versions = new TreeMap<>();
    final Map<String, ObservedVersion> versionsByKey = new HashMap<>();
    final Map<String, ObservedVersion> versionsByRequestId = new HashMap<>();
    final Map<String, ObservedVersion> versionsByTransaction = new HashMap<>();
    /** The begin or resume call that named the key of each transaction owner's run. */
    final Map<String, RecordedCall> runStartsByOwner = new HashMap<>();

    private final Set<String> unkeyedTransactionIds = new HashSet<>();
    private final RunContext context;

    VersionLog(RunContext context, List<RecordedCall> calls) {
        this.context = context;
        calls.forEach(this::addWrite);
        calls.forEach(this::addUnkeyedBegin);
        for (RecordedCall call : calls) {
            Receipt receipt = call.findReceipt();
            if (receipt != null && !(call.call() instanceof ClientCall.Drop)) {
                addReceipt(call, receipt);
            } else if (call.result() instanceof CallResult.VersionList list) {
                list.versions().forEach(entry -> addManifest(call, entry));
            } else if (call.result() instanceof CallResult.TransactionState state
                    && (!call.call().key().isEmpty() || call.isResume())) {
                runStartsByOwner.putIfAbsent(state.owner(), call);
            }
        }
    }

    SentWrite getSentWrite(Write write) {
        return Objects.requireNonNull(writesByLabel.get(write.label()));
    }

    /** Returns the write that made {@code number}, if the history shows it. */
    @Nullable
    SentWrite findWriter(long number) {
        ObservedVersion version = versions.get(number);
        return version == null ? null : version.writer;
    }

    /** Returns whether the history shows that version {@code number} created the database. */
    boolean isCreation(long number) {
        SentWrite writer = findWriter(number);
        return writer != null && writer.write instanceof ClientCall.Create;
    }

    private void addWrite(RecordedCall call) {
        if (call.call() instanceof Write write) {
            SentWrite sent = writesByLabel.computeIfAbsent(write.label(), label -> new SentWrite(write));
            if (sent.calls.isEmpty() && !write.requestId().isEmpty()) {
                writesBySavedId.put(write.requestId(), sent);
            }
            sent.calls.add(call);
        }
    }

    private void addUnkeyedBegin(RecordedCall call) {
        if (call.call() instanceof ClientCall.TransactionCall begin
                && begin.step() == ClientCall.TransactionStep.BEGIN
                && begin.key().isEmpty()
                && call.result() instanceof CallResult.TransactionState state) {
            unkeyedTransactionIds.add(state.id());
        }
    }

    private void addReceipt(RecordedCall call, Receipt receipt) {
        ObservedVersion version = addFacts(
                call,
                new ObservedVersion.Facts(
                        receipt.version(),
                        receipt.commitTimeMillis(),
                        receipt.requestId(),
                        receipt.firstBlockId(),
                        receipt.addedBlockCount()));
        ClientCall arguments = call.call();
        if (arguments instanceof Write write && getSentWrite(write).hasOwnReceipt(call)) {
            setWriter(version, getSentWrite(write));
        }
        // With both a key and a transaction, the receipt may belong to either.
        if (!call.hasError(FailureCode.REQUEST_ID_REUSED)
                && (!call.isResume() || unkeyedTransactionIds.contains(arguments.transactionId()))
                && (arguments.key().isEmpty() || arguments.transactionId().isEmpty())) {
            addIdentity(versionsByKey, arguments.key(), version);
            addIdentity(versionsByTransaction, arguments.transactionId(), version);
        }
    }

    private void addManifest(RecordedCall call, VersionEntry entry) {
        ObservedVersion version = addFacts(
                entry,
                new ObservedVersion.Facts(
                        entry.version(),
                        entry.commitTimeMillis(),
                        entry.requestId(),
                        entry.firstBlockId(),
                        entry.addedBlockCount()));
        SentWrite sent = writesByLabel.get(entry.label());
        if (sent == null) {
            context.reportViolation(
                    context.isForeign(call.database(), entry.label()) ? CROSS_TENANT : UNEXPLAINED_VERSION,
                    "No write with this label was sent to database " + call.database(),
                    entry);
            return;
        }
        if (!sent.write.key().equals(entry.key())) {
            context.reportViolation(WRONG_IDENTITY, "A manifest has another key than its write", entry, sent);
        }
        setWriter(version, sent);
    }

    private ObservedVersion addFacts(Object source, ObservedVersion.Facts facts) {
        ObservedVersion version = versions.computeIfAbsent(facts.number(), number -> new ObservedVersion(facts));
        if (!version.facts.requestId().equals(facts.requestId())) {
            context.reportViolation(LOST_COMMIT, "Two request ids claim one version", source, version);
        } else if (!version.facts.equals(facts)) {
            context.reportViolation(CHANGED_RESULT, "Two reports of one version differ", source, version);
        }
        addIdentity(versionsByRequestId, facts.requestId(), version);
        return version;
    }

    private void addIdentity(Map<String, ObservedVersion> index, String identity, ObservedVersion version) {
        ObservedVersion other = identity.isEmpty() ? null : index.putIfAbsent(identity, version);
        if (other != null && other != version) {
            context.reportViolation(DOUBLE_APPLY, "'" + identity + "' made two versions", other, version);
        }
    }

    private void setWriter(ObservedVersion version, SentWrite sent) {
        if (sent.version != null && sent.version != version) {
            context.reportViolation(DOUBLE_APPLY, "One write made two versions", version, sent.version);
        }
        if (version.writer != null && version.writer != sent) {
            context.reportViolation(LOST_COMMIT, "Two writes claim one version", version, sent);
        }
        if (!sent.write.requestId().isEmpty() && !sent.write.requestId().equals(version.facts.requestId())) {
            context.reportViolation(WRONG_IDENTITY, "A version has another request id than its write", version, sent);
        }
        addIdentity(versionsByKey, sent.write.key(), version);
        addIdentity(versionsByTransaction, sent.write.transactionId(), version);
        sent.version = version;
        version.writer = sent;
    }
}
