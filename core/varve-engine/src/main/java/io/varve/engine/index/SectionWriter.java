package io.varve.engine.index;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.format.SectionLayout;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.storage.StorageException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Packs encoded sections into files, writes them, and tracks the files until their sections are installed. */
final class SectionWriter {
    private final Index index;
    private final String directory;
    private final IndexOptions options;
    private final Set<String> pendingFiles = new TreeSet<>();
    private final Map<Family, byte[]> discardKeys = new EnumMap<>(Family.class);

    /** A child client, so that closing this writer stops the retries of its writes only. */
    private final StoreClient store;

    private long nextFileNumber;

    SectionWriter(Index index, StoreClient parentStore, String directory, IndexOptions options) {
        this.index = index;
        this.directory = directory;
        this.options = options;
        this.store = parentStore.newChild(index.store.getEventLoop());
    }

    /**
     * Runs {@code encoder} on the background executor and writes its sections. Then, unless this writer is closed, it
     * passes them in the same order to {@code installer} on the event loop.
     */
    CompletableFuture<Void> writeSections(
            Supplier<List<EncodedSection>> encoder, boolean isRecentData, Consumer<List<Section>> installer) {
        return CompletableFuture.supplyAsync(encoder, store.getEnvironment().getBackgroundExecutor())
                .whenCompleteAsync((encoded, error) -> {}, store.getEventLoop())
                .thenCompose(encoded -> writeFiles(encoded, isRecentData, installer));
    }

    private CompletableFuture<Void> writeFiles(
            List<EncodedSection> encodedSections, boolean isRecentData, Consumer<List<Section>> installer) {
        checkOpen();
        List<FileContent> files = new ArrayList<>();
        List<Section> sections = new ArrayList<>();
        List<Runnable> cacheInsertions = new ArrayList<>();
        // A live section retains its whole file, so only small sections share one.
        FileContent sharedFile = null;
        for (EncodedSection encoded : encodedSections) {
            boolean isSmall = encoded.getSize() < options.getSmallSectionBytes();
            FileContent file = isSmall ? sharedFile : null;
            if (file == null) {
                file = new FileContent(new IndexFile(directory, nextFileNumber++));
                files.add(file);
                sharedFile = isSmall ? file : sharedFile;
            }
            Section section = file.appendSection(encoded);
            sections.add(section);
            cacheInsertions.add(prepareCacheInsertion(section, encoded, isRecentData));
        }
        List<String> keys =
                files.stream().map(file -> file.name.getRelativeKey()).toList();
        pendingFiles.addAll(keys);
        return CompletableFuture.allOf(files.stream().map(this::writeFile).toArray(CompletableFuture<?>[]::new))
                .whenCompleteAsync(
                        (ignored, error) -> {
                            keys.forEach(pendingFiles::remove);
                            if (error == null) {
                                checkOpen();
                                installer.accept(sections);
                                cacheInsertions.forEach(Runnable::run);
                                discardKeys.forEach(this::trimRuns);
                            }
                        },
                        store.getEventLoop());
    }

    private CompletableFuture<String> writeFile(FileContent file) {
        String key = index.shardPrefix + file.name.getRelativeKey();
        return CompletableFuture.supplyAsync(
                        () -> store.getFormat().encodeObject(key, ObjectType.INDEX, file.parts, ByteString.EMPTY),
                        store.getEnvironment().getBackgroundExecutor())
                .thenCompose(object -> store.createObject(key, object, Priority.BACKGROUND))
                .thenApply(token ->
                        token.orElseThrow(() -> new CorruptObjectException(key, "was created by another writer")));
    }

    private Runnable prepareCacheInsertion(Section section, EncodedSection encoded, boolean isRecentData) {
        // Lookups in a POINT family almost always end at the filter.
        boolean cachePages = section.family.access == Family.Access.RESIDENT
                || (isRecentData && section.family.access != Family.Access.POINT);
        List<byte[]> pages = cachePages ? encoded.pages : List.of();
        byte[] footerBytes = encoded.footer;
        List<byte[]> filterParts = encoded.filterParts;
        return () -> {
            for (int partIndex = 0; partIndex < filterParts.size(); partIndex++) {
                index.cache.put(
                        section.filterExtents.get(partIndex),
                        filterParts.get(partIndex),
                        CachePartition.forFooter(section.family));
            }
            index.cache.put(section.footerExtent, footerBytes, CachePartition.forFooter(section.family));
            SectionFooter footer = new SectionFooter(footerBytes);
            for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
                index.cache.put(
                        section.getPageExtent(footer, pageIndex),
                        pages.get(pageIndex),
                        CachePartition.forPage(section.family));
            }
        };
    }

    /** Removes the entries at or above {@code key} from the current runs and from those installed later. */
    void discardFrom(Family family, byte[] key) {
        discardKeys.merge(family, key, ByteArrays::min);
        trimRuns(family, key);
    }

    private void trimRuns(Family family, byte[] key) {
        index.runs.getRuns(family).forEach(run -> run.removeFrom(key, index.cache));
    }

    Set<String> getPendingFiles() {
        return pendingFiles;
    }

    boolean isClosed() {
        return store.isClosed();
    }

    void close() {
        store.close();
    }

    private void checkOpen() {
        if (isClosed()) {
            throw new StorageException("The index writer of '" + index.shardPrefix + directory + "' is closed", null);
        }
    }

    private final class FileContent {
        private final IndexFile name;
        private final List<ByteString> parts = new ArrayList<>();
        private int size;

        FileContent(IndexFile name) {
            this.name = name;
        }

        Section appendSection(EncodedSection encoded) {
            SectionLayout layout = encoded.layout.setOffset(size).build();
            encoded.pages.forEach(page -> parts.add(UnsafeByteOperations.unsafeWrap(page)));
            parts.add(UnsafeByteOperations.unsafeWrap(encoded.footer));
            encoded.filterParts.forEach(part -> parts.add(UnsafeByteOperations.unsafeWrap(part)));
            size += encoded.getSize();
            return new Section(index.shardPrefix, encoded.family, name, layout, encoded.startKey, encoded.endKey);
        }
    }
}
