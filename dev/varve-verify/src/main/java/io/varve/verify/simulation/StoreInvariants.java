package io.varve.verify.simulation;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.format.RootFooter;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.store.Footer;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.PrefixedStore;
import io.varve.engine.store.ZoneOpener;
import io.varve.simulator.KeyClass;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.testkit.Message;
import io.varve.testkit.Trace;
import io.varve.testkit.VirtualStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Checks each write and deletion when it takes effect. A broken rule shows here in far more runs than in the history,
 * where a second fault must expose it first.
 */
final class StoreInvariants implements VirtualStore.Observer {
    private final MemoryObjectStore objects;
    private final Trace trace;
    private final StreamInvariants streams;
    private final Set<String> rootTokens = new HashSet<>();
    private final Map<String, PublishedRoot> rootsByShardPrefix = new HashMap<>();

    private record PublishedRoot(RootFooter footer, int runCount, Set<String> files) {}

    StoreInvariants(MemoryObjectStore objects, Trace trace, StreamInvariants streams) {
        this.objects = objects;
        this.trace = trace;
        this.streams = streams;
    }

    @Override
    public void checkWrite(String key, StoredObject object) {
        KeyClass keyClass = KeyClass.classifyKey(key);
        trace.countEvent("written", keyClass);
        if (key.contains("/shared-")) {
            trace.addCount("engine.shared_uploads", 1);
        }
        streams.checkWrite(key, object);
        findSubstituteKey(key)
                .ifPresent(
                        zoneKey -> streams.checkZoneWrite(ZoneOpener.SUBSTITUTE_URI, getSubstitute(), zoneKey, object));
        if (keyClass != KeyClass.ROOT) {
            return;
        }
        if (!rootTokens.add(object.token())) {
            trace.addViolation("REPEATED_ROOT", "'" + key + "' has the body of an earlier revision (R2)");
        }
        checkRoot(key, decodeRoot(key, object));
    }

    @Override
    public void checkDeletion(String key) {
        if (!exists(key)) {
            return;
        }
        trace.countEvent("deleted", KeyClass.classifyKey(key));
        trace.recordEvent(key.hashCode(), () -> "store: deleted " + key);
        streams.checkDeletion(objects, key);
        findSubstituteKey(key).ifPresent(zoneKey -> streams.checkDeletion(getSubstitute(), zoneKey));
        String prefix = getShardPrefix(key);
        PublishedRoot root = rootsByShardPrefix.get(prefix);
        if (root != null && root.files().contains(key.substring(prefix.length()))) {
            trace.addViolation("MISSING_INDEX_FILE", "'" + key + "' was deleted while the root names it (R14)");
        }
    }

    private ObjectStore getSubstitute() {
        return new PrefixedStore(objects, ZoneOpener.SUBSTITUTE_PREFIX);
    }

    private static Optional<String> findSubstituteKey(String key) {
        return key.startsWith(ZoneOpener.SUBSTITUTE_PREFIX)
                ? Optional.of(key.substring(ZoneOpener.SUBSTITUTE_PREFIX.length()))
                : Optional.empty();
    }

    private void checkRoot(String key, PublishedRoot root) {
        String prefix = getShardPrefix(key);
        for (String file : root.files()) {
            if (!exists(prefix + file)) {
                trace.addViolation("MISSING_INDEX_FILE", "'" + key + "' names the absent file '" + file + "' (R14)");
            }
        }
        RootFooter footer = root.footer();
        trace.recordEvent(0, () -> "store: " + key + " is " + Message.formatProto(footer));
        PublishedRoot previous = rootsByShardPrefix.put(prefix, root);
        if (previous == null) {
            return;
        }
        long epochIncrease =
                footer.getEpoch().getNumber() - previous.footer().getEpoch().getNumber();
        if (epochIncrease < 0
                || (epochIncrease == 0
                        && !footer.getEpoch().equals(previous.footer().getEpoch()))
                || (epochIncrease == 0
                        && previous.footer().hasClaim()
                        && !footer.getClaim().equals(previous.footer().getClaim()))
                || StreamInvariants.getCheckpoint(footer) < StreamInvariants.getCheckpoint(previous.footer())) {
            trace.addViolation(
                    "ROOT_REGRESSION",
                    "'%s' changed from %s to %s (R7)"
                            .formatted(key, Message.formatProto(previous.footer()), Message.formatProto(footer)));
        }
        streams.checkRoot(Integer.parseInt(Splitter.on('/').splitToList(key).get(1)), footer);
        trace.addCount(epochIncrease > 0 ? "engine.takeovers" : "engine.checkpoints", 1);
        trace.addCount("engine.runs_merged_or_trimmed", Math.max(0, previous.runCount() - root.runCount()));
    }

    static Footer decodeFooter(String key, StoredObject object) {
        return ObjectFormat.detectFormat(key, object).decodeFooter(key, object);
    }

    private static PublishedRoot decodeRoot(String key, StoredObject object) {
        Footer footer = decodeFooter(key, object);
        ByteString body = ByteString.copyFrom(object.bytes().duplicate(), (int) footer.bodySize());
        IndexManifest manifest = ObjectFormat.parseMessage(key, body, IndexManifest.parser());
        return new PublishedRoot(
                footer.parse(footer.type(), RootFooter.parser()),
                manifest.getRunsCount(),
                IndexWriter.getFiles(manifest));
    }

    private boolean exists(String key) {
        return objects.get(key, ByteRange.all()).join().isPresent();
    }

    static String getShardPrefix(String key) {
        return key.substring(0, key.indexOf('/', key.indexOf('/') + 1) + 1);
    }
}
