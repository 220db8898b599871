package io.varve.engine.index;

import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.format.StoredRun;
import io.varve.engine.format.StoredSection;
import io.varve.engine.store.CorruptObjectException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The sorted runs of all families: the mutable form of an {@link IndexManifest}. */
final class RunSet {
    private final Map<Family, List<SortedRun>> runsByFamily = new EnumMap<>(Family.class);

    RunSet(String shardPrefix, IndexManifest manifest) {
        try {
            for (StoredRun storedRun : manifest.getRunsList()) {
                Family family = Family.fromCode(storedRun.getFamily());
                SortedRun run = new SortedRun();
                for (StoredSection stored : storedRun.getSectionsList()) {
                    Section section = new Section(
                            shardPrefix,
                            family,
                            IndexFile.fromManifest(manifest, stored),
                            stored.getLayout(),
                            stored.getStartKey().toByteArray(),
                            stored.getEndKey().toByteArray());
                    section.consumedSize = stored.getConsumedSize();
                    section.hasExactStart = stored.getHasExactStart();
                    run.appendSection(section);
                }
                getRuns(family).add(run);
            }
        } catch (IllegalArgumentException e) {
            throw new CorruptObjectException(shardPrefix + "root", "has an invalid index manifest: " + e.getMessage());
        }
    }

    /** Returns the modifiable list of a family's runs, from newest to oldest. */
    List<SortedRun> getRuns(Family family) {
        return runsByFamily.computeIfAbsent(family, ignored -> new ArrayList<>());
    }

    Stream<Section> streamSections(Family family) {
        return getRuns(family).stream().flatMap(run -> run.sections.stream());
    }

    boolean containsSection(Section section) {
        return streamSections(section.family).anyMatch(section::equals);
    }

    /** Replaces {@code section}, unless a discard has removed it, with sections inside its key range. */
    void replaceSection(Section section, List<Section> replacements) {
        for (SortedRun run : getRuns(section.family)) {
            int position = run.sections.indexOf(section);
            if (position >= 0) {
                run.sections.remove(position);
                run.sections.addAll(position, replacements);
            }
        }
    }

    IndexManifest toManifest() {
        IndexManifest.Builder manifest = IndexManifest.newBuilder();
        Map<String, Integer> directoryIndexes = new LinkedHashMap<>();
        for (Family family : Family.ALL) {
            for (SortedRun run : getRuns(family)) {
                StoredRun.Builder storedRun = StoredRun.newBuilder().setFamily(family.code);
                for (Section section : run.sections) {
                    storedRun.addSections(StoredSection.newBuilder()
                            .setDirectoryIndex(directoryIndexes.computeIfAbsent(
                                    section.file.directory(), directory -> directoryIndexes.size()))
                            .setFileNumber(section.file.number())
                            .setLayout(section.layout)
                            .setStartKey(UnsafeByteOperations.unsafeWrap(section.startKey))
                            .setEndKey(UnsafeByteOperations.unsafeWrap(section.endKey))
                            .setConsumedSize(section.consumedSize)
                            .setHasExactStart(section.hasExactStart));
                }
                if (!run.sections.isEmpty()) {
                    manifest.addRuns(storedRun);
                }
            }
        }
        return manifest.addAllDirectories(directoryIndexes.keySet()).build();
    }
}
