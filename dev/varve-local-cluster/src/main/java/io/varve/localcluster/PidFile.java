package io.varve.localcluster;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Lets another process find a server of a local cluster. */
public record PidFile(Path path) {
    /** Returns the pid files in {@code directory} whose processes are running, in name order. */
    public static List<PidFile> findRunning(Path directory) {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory.toRealPath())) {
            return files.filter(file -> file.toString().endsWith(".pid"))
                    .sorted()
                    .map(PidFile::new)
                    .filter(pidFile -> pidFile.findProcess().isPresent())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot list " + directory, e);
        }
    }

    public boolean isNode() {
        return path.getFileName().toString().startsWith(LocalCluster.NODE_NAME_PREFIX);
    }

    /** Is empty if the server has exited, even if it is a zombie or another process has reused its pid. */
    public Optional<ProcessHandle> findProcess() {
        try {
            return Optional.of(Files.readString(path).strip())
                    .filter(text -> text.matches("\\d{1,9}"))
                    .flatMap(text -> ProcessHandle.of(Long.parseLong(text)))
                    .filter(process -> process.info().commandLine().orElse("").contains(getMarkerOption()));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + path, e);
        }
    }

    /** Returns the JVM option that identifies the server of this file. */
    String getMarkerOption() {
        return "-Dvarve.process=" + Hashing.farmHashFingerprint64().hashString(path.toString(), StandardCharsets.UTF_8);
    }

    void writePid(long pid) {
        try {
            Files.writeString(path, pid + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + path, e);
        }
    }
}
