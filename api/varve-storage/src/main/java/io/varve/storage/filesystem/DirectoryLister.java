package io.varve.storage.filesystem;

import io.varve.storage.ListPage;
import io.varve.storage.StoreKeys;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Lists objects depth first and in name order, so that the last key of a page is its continuation. */
final class DirectoryLister {
    private static final int PAGE_SIZE = 1000;

    private final Path root;

    DirectoryLister(Path root) {
        this.root = root;
    }

    ListPage listPage(String prefix, @Nullable String continuation) throws IOException {
        List<ListPage.Entry> entries = new ArrayList<>();
        collectDirectory(prefix, continuation == null ? "" : continuation.substring(prefix.length()), entries);
        return new ListPage(
                entries,
                entries.size() == PAGE_SIZE ? entries.get(PAGE_SIZE - 1).key() : null);
    }

    /** Adds the objects under {@code prefix} that follow the relative key {@code cursor}, until the page is full. */
    private void collectDirectory(String prefix, String cursor, List<ListPage.Entry> entries) throws IOException {
        String[] components = cursor.split("/", 2);
        String lastName = components[0];
        if (components.length == 2) {
            collectDirectory(prefix + lastName + "/", components[1], entries);
        }
        while (entries.size() < PAGE_SIZE) {
            NavigableSet<String> names = readNamesAfter(root.resolve(prefix), lastName);
            for (String name : names) {
                if (entries.size() < PAGE_SIZE) {
                    collectEntry(prefix + name, entries);
                }
            }
            if (names.size() < PAGE_SIZE) {
                return;
            }
            lastName = names.last();
        }
    }

    private void collectEntry(String key, List<ListPage.Entry> entries) throws IOException {
        BasicFileAttributes attributes;
        try {
            attributes = Files.readAttributes(root.resolve(key), BasicFileAttributes.class);
        } catch (NoSuchFileException e) {
            return;
        }
        if (attributes.isDirectory()) {
            collectDirectory(key + "/", "", entries);
        } else {
            entries.add(new ListPage.Entry(key, Math.max(0, attributes.size() - ObjectFiles.TOKEN_BYTES)));
        }
    }

    private static NavigableSet<String> readNamesAfter(Path directory, String lastName) throws IOException {
        NavigableSet<String> names = new TreeSet<>();
        try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
            for (Path child : children) {
                String name = child.getFileName().toString();
                if (name.compareTo(lastName) > 0
                        && StoreKeys.isValidKey(name)
                        && names.add(name)
                        && names.size() > PAGE_SIZE) {
                    names.pollLast();
                }
            }
        } catch (NoSuchFileException e) {
            // A prefix without objects has no directory.
        }
        return names;
    }
}
