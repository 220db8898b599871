package io.varve.engine.block;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.ObjectEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.UnflushedBlocks;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.ShardCounter;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.UploadedObject;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongPredicate;

/** Records which objects hold referenced blocks. An object without an entry may be reclaimed (R14). */
public final class BlockRegistry {
    static final StateFamily<ObjectEntry> OBJECTS = new StateFamily<>(Family.OBJECTS, ObjectEntry.parser());

    private BlockRegistry() {}

    /** Takes over the inline or uploaded blocks of {@code request}, and returns their locations in order. */
    public static Iterator<BlockLocation> registerBlocks(Decision decision, Request request) {
        List<BlockLocation> locations = new ArrayList<>();
        if (request.getInternal().getUploadsCount() > 0) {
            if (request.getInternal().getUploads(0).hasShare()) {
                return SharedUploads.registerShare(
                                decision,
                                request.getDatabase(),
                                request.getInternal().getUploads(0).getShare())
                        .iterator();
            }
            List<Integer> owners = List.of(BlockOwners.computeOwner(request.getDatabase()));
            request.getInternal()
                    .getUploadsList()
                    .forEach(upload -> registerUpload(decision, upload, owners, List.of()));
            return locateBlocksFrom(request.getInternal().getUploadsList(), 0);
        }
        for (TableChange change : Requests.getChanges(request)) {
            for (NewBlock block : change.getAddedBlocksList()) {
                locations.add(decision.addInlineBlock(request.getDatabase(), block));
            }
        }
        return locations.iterator();
    }

    /** Registers the pack {@code name}. {@code checksumSum} is the sum of the CRC-32C values of its blocks. */
    static void registerPack(
            WriteBatch batch, String name, List<Integer> blockSizes, List<Integer> owners, int checksumSum) {
        OBJECTS.put(
                batch,
                Keys.encode(name),
                ObjectEntry.newBuilder()
                        .addAllBlockSizes(blockSizes)
                        .addAllOwners(BlockOwners.encodeOwners(owners))
                        .setChecksumSum(checksumSum)
                        .build());
    }

    /** Returns up to {@code maxCount} registered segments of format version 1 whose names follow {@code afterName}. */
    public static List<BlockObject> findSegments(IndexView view, String afterName, int maxCount) {
        Cursor cursor = view.scan(
                Family.OBJECTS,
                Keys.getPrefixEnd(Keys.encode(afterName.isEmpty() ? "log/" : afterName)),
                Keys.encode("log0"));
        List<BlockObject> segments = new ArrayList<>();
        while (segments.size() < maxCount && cursor.next()) {
            segments.add(decodeObject(cursor.getKey(), cursor.getValue()));
        }
        return segments;
    }

    /** Decodes an entry of {@link Family#OBJECTS}. */
    public static BlockObject decodeObject(byte[] key, ByteString value) {
        return new BlockObject(Keys.decodeName(key, 0), OBJECTS.parseValue(value));
    }

    /** Returns the number of referenced blocks in a value of {@link Family#OBJECTS}. */
    public static int countBlocks(ByteString value) {
        ObjectEntry entry = OBJECTS.parseValue(value);
        return entry.getBlockSizesCount() - entry.getReleasedIndexesCount();
    }

    /** Returns the records that register the packs which {@code blocks} leave open. They are empty if there is none. */
    public static WriteBatch registerOpenPacks(UnflushedBlocks blocks) {
        WriteBatch batch = new WriteBatch();
        for (UnflushedBlocks.Pack pack : blocks.listPacks()) {
            if (!pack.isClosed()) {
                registerPack(
                        batch,
                        ShardLayout.getPackName(pack.position()),
                        pack.sections().stream()
                                .flatMap(section -> section.getBlockSizesList().stream())
                                .toList(),
                        List.of(),
                        pack.sections().stream()
                                .mapToInt(LogSection::getChecksumSum)
                                .sum());
            }
        }
        return batch;
    }

    /** Returns whether {@code name} is a pack that has been released. Those with a position in {@code closedPacks} were registered (R14). */
    public static boolean isReleasedPack(IndexView view, String name, LongPredicate closedPacks) {
        return ShardLayout.parsePackPosition(name).filter(closedPacks::test).isPresent() && !isRegistered(view, name);
    }

    public static boolean isRegistered(IndexView view, String name) {
        return view.get(Family.OBJECTS, Keys.encode(name)) != null;
    }

    /** Removes the last reference to the object {@code name}, and queues its deletion. */
    public static void releaseObject(Decision decision, String name) {
        decision.getBatch().delete(Family.OBJECTS, Keys.encode(name));
        String directory = name.substring(0, name.lastIndexOf('/') + 1);
        if (name.startsWith(ShardLayout.PACK_DIRECTORY)) {
            // Other directories already have the repeated sweeps that find a late write (R1).
            SweepSchedule.addSweep(decision.getBatch(), directory, SweepSchedule.getSingleSweepMillis(decision));
        } else {
            SweepSchedule.addSingleSweep(decision, directory);
        }
    }

    static void registerUpload(
            Decision decision, UploadedObject upload, List<Integer> owners, List<ByteString> relocationKeys) {
        OBJECTS.put(
                decision.getBatch(),
                Keys.encode(upload.getObject()),
                createEntry(decision, upload)
                        .addAllOwners(BlockOwners.encodeOwners(owners))
                        .addAllRelocationKeys(relocationKeys)
                        .build());
    }

    /** Returns the entry for {@code upload}, or refuses it if a sweep may have deleted the object. */
    static ObjectEntry.Builder createEntry(Decision decision, UploadedObject upload) {
        long horizon = ShardCounter.UPLOAD_HORIZON.get(decision.getView());
        if (upload.getGeneration() < horizon) {
            throw new FailureException(
                    FailureCode.UPLOAD_REQUIRED,
                    "Upload generation " + upload.getGeneration() + " is below the horizon " + horizon);
        }
        return ObjectEntry.newBuilder()
                .addAllBlockSizes(upload.getBlockSizesList())
                .setChecksumSum(upload.getBlockChecksumsList().stream()
                        .mapToInt(Integer::intValue)
                        .sum());
    }

    /** Returns the locations of the blocks that {@code uploads} hold, lazily and without the first {@code skipCount}. */
    public static Iterator<BlockLocation> locateBlocksFrom(List<UploadedObject> uploads, int skipCount) {
        int uploadIndex = 0;
        int blockIndex = skipCount;
        while (uploadIndex < uploads.size()
                && blockIndex >= uploads.get(uploadIndex).getBlockSizesCount()) {
            blockIndex -= uploads.get(uploadIndex++).getBlockSizesCount();
        }
        Iterator<BlockLocation> locations = Iterators.concat(Iterators.transform(
                uploads.listIterator(uploadIndex),
                upload -> locateBlocks(List.of(upload)).iterator()));
        Iterators.advance(locations, blockIndex);
        return locations;
    }

    /** Returns the locations of the blocks that {@code uploads} hold, in order. */
    public static List<BlockLocation> locateBlocks(List<UploadedObject> uploads) {
        List<BlockLocation> locations = new ArrayList<>();
        for (UploadedObject upload : uploads) {
            long offset = 0;
            for (int index = 0; index < upload.getBlockSizesCount(); index++) {
                locations.add(BlockLocation.newBuilder()
                        .setObject(upload.getObject())
                        .setOffset(offset)
                        .setSize(upload.getBlockSizes(index))
                        .setChecksum(upload.getBlockChecksums(index))
                        .build());
                offset += upload.getBlockSizes(index);
            }
        }
        return locations;
    }
}
