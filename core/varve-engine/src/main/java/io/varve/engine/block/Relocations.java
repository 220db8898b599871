package io.varve.engine.block;

import static com.google.common.base.Preconditions.checkState;
import static io.varve.engine.block.BlockRegistry.OBJECTS;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.engine.format.Deferral;
import io.varve.engine.format.LocationRecord;
import io.varve.engine.format.ObjectEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.CatalogRecords;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.UploadedObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Releases single blocks of shared objects, and records where repacking moved the others. A block entry keeps its
 * original location for life, and one relocation maps that to the current one.
 */
public final class Relocations {
    private static final StateFamily<BlockLocation> RELOCATIONS = new StateFamily<>(
            Family.RELOCATIONS, LocationRecord.parser(), CatalogRecords::toRecord, CatalogRecords::toMessage);

    /** A new object, and the blocks that were copied to it. */
    public record Replacement(UploadedObject upload, List<RepackLayout.Block> blocks) {}

    private Relocations() {}

    /** Returns the entry {@code block} with its current location. */
    public static LocatedBlock relocateBlock(IndexView view, LocatedBlock block) {
        return block.toBuilder()
                .setLocation(resolveLocation(view, block.getLocation()))
                .build();
    }

    private static BlockLocation resolveLocation(IndexView view, BlockLocation original) {
        return Objects.requireNonNullElse(RELOCATIONS.get(view, encodeKey(original)), original);
    }

    /** Returns whether the registry protects the block at the current location {@code location}. */
    public static boolean isRegistered(IndexView view, BlockLocation location) {
        ObjectEntry entry = OBJECTS.get(view, Keys.encode(location.getObject()));
        if (entry == null) {
            return false;
        }
        int index = Arrays.binarySearch(
                new BlockObject(location.getObject(), entry).computeOffsets(), location.getOffset());
        return index >= 0 && !entry.getReleasedIndexesList().contains(index);
    }

    /**
     * Releases the blocks whose entries, which held {@code originals}, this decision deletes. Call it at most once.
     *
     * @param deferral the release, if the repacking may wait
     * @return the unregistered objects
     */
    public static List<BlockObject> releaseBlocks(
            Decision decision, List<BlockLocation> originals, @Nullable Deferral deferral) {
        IndexView view = decision.getView();
        view.prefetchKeys(Family.RELOCATIONS, Lists.transform(originals, Relocations::encodeKey));
        Map<String, List<BlockLocation>> locationsByObject = new LinkedHashMap<>();
        for (BlockLocation original : originals) {
            BlockLocation location = resolveLocation(view, original);
            if (!location.equals(original)) {
                decision.getBatch().delete(Family.RELOCATIONS, encodeKey(original));
            }
            locationsByObject
                    .computeIfAbsent(location.getObject(), name -> new ArrayList<>())
                    .add(location);
        }
        List<String> names = List.copyOf(locationsByObject.keySet());
        view.prefetchKeys(Family.REPACKS, Lists.transform(names, Keys::encode));
        List<BlockObject> unregistered = new ArrayList<>();
        for (BlockObject object : loadObjects(view, names)) {
            ObjectEntry.Builder entry = markReleased(object, requireNonNull(locationsByObject.get(object.name())));
            if (entry.getReleasedIndexesCount() == entry.getBlockSizesCount()) {
                unregisterObject(decision, object);
                unregistered.add(object);
            } else {
                scheduleRepack(decision, object.name(), entry, deferral);
                OBJECTS.put(decision.getBatch(), Keys.encode(object.name()), entry.build());
            }
        }
        return unregistered;
    }

    /** Returns up to {@code maxCount} objects after {@code afterName} that are queued for repacking. */
    public static List<BlockObject> findQueuedObjects(IndexView view, String afterName, int maxCount) {
        Cursor cursor = view.scan(Family.REPACKS, Keys.getPrefixEnd(Keys.encode(afterName)), Keys.getNamesEnd());
        List<String> names = new ArrayList<>();
        while (names.size() < maxCount && cursor.next()) {
            names.add(Keys.decodeName(cursor.getKey(), 0));
        }
        return loadObjects(view, names);
    }

    /** Replaces {@code sources} with {@code replacements}, which hold all their referenced blocks. */
    public static void replaceObjects(Decision decision, List<BlockObject> sources, List<Replacement> replacements) {
        List<String> names = Lists.transform(sources, BlockObject::name);
        checkState(
                loadObjects(decision.getView(), names).equals(sources),
                "The objects %s changed during repacking",
                names);
        sources.forEach(source -> unregisterObject(decision, source));
        for (Replacement replacement : replacements) {
            List<ByteString> keys = Lists.transform(replacement.blocks(), RepackLayout.Block::relocationKey);
            BlockRegistry.registerUpload(
                    decision,
                    replacement.upload(),
                    Lists.transform(replacement.blocks(), RepackLayout.Block::owner),
                    keys);
            List<BlockLocation> locations = BlockRegistry.locateBlocks(List.of(replacement.upload()));
            for (int index = 0; index < keys.size(); index++) {
                RELOCATIONS.put(decision.getBatch(), keys.get(index).toByteArray(), locations.get(index));
            }
        }
    }

    private static ObjectEntry.Builder markReleased(BlockObject object, List<BlockLocation> locations) {
        ObjectEntry.Builder entry = object.entry().toBuilder();
        long[] offsets = object.computeOffsets();
        Set<Integer> indexes = new TreeSet<>(object.entry().getReleasedIndexesList());
        for (BlockLocation location : locations) {
            long offset = location.getOffset();
            int index = Arrays.binarySearch(offsets, offset);
            checkState(
                    index >= 0 && indexes.add(index),
                    "Object '%s' has no referenced block at offset %s",
                    object.name(),
                    offset);
            entry.putReleasedChecksums(index, location.getChecksum());
        }
        return entry.clearReleasedIndexes().addAllReleasedIndexes(indexes);
    }

    /** An open shared upload is never deferred, because its next commit replaces its entry. */
    private static void scheduleRepack(
            Decision decision, String name, ObjectEntry.Builder entry, @Nullable Deferral deferral) {
        if (decision.getView().get(Family.REPACKS, Keys.encode(name)) != null) {
            return;
        }
        if (deferral == null || isHalfReleased(entry) || SharedUploads.isOpen(decision.getView(), name)) {
            decision.getBatch().put(Family.REPACKS, Keys.encode(name), new byte[0]);
        } else {
            DeferredRepacks.addDeferral(decision, name, entry, deferral);
        }
    }

    private static boolean isHalfReleased(ObjectEntry.Builder entry) {
        long releasedBytes = entry.getReleasedIndexesList().stream()
                .mapToLong(entry::getBlockSizes)
                .sum();
        return 2 * releasedBytes
                >= entry.getBlockSizesList().stream()
                        .mapToLong(Integer::longValue)
                        .sum();
    }

    private static void unregisterObject(Decision decision, BlockObject object) {
        if (object.entry().getReleasedIndexesCount() > 0) {
            decision.getBatch().delete(Family.REPACKS, Keys.encode(object.name()));
        }
        for (Deferral deferral : object.entry().getDeferralsList()) {
            decision.getBatch().delete(Family.DEFERRED_REPACKS, DeferredRepacks.encodeKey(deferral, object.name()));
        }
        BlockRegistry.releaseObject(decision, object.name());
    }

    private static List<BlockObject> loadObjects(IndexView view, List<String> names) {
        view.prefetchKeys(Family.OBJECTS, Lists.transform(names, Keys::encode));
        return names.stream()
                .map(name -> new BlockObject(
                        name,
                        requireNonNull(
                                OBJECTS.get(view, Keys.encode(name)), () -> "Object '" + name + "' is not registered")))
                .toList();
    }

    private static byte[] encodeKey(BlockLocation original) {
        return encodeKey(original.getObject(), original.getOffset());
    }

    static byte[] encodeKey(String object, long offset) {
        return Keys.append(Keys.encode(object), offset);
    }
}
