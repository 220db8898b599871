package io.varve.verify.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.primitives.Bytes;
import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A history as JSON Lines: one {@link Event} a line, without its empty fields. */
public final class HistoryFile implements HistorySink, AutoCloseable {
    private static final ObjectMapper MAPPER = createMapper();
    private static final byte[] NEWLINE = {'\n'};

    private final Path path;
    private final OutputStream output;

    private HistoryFile(Path path, OutputStream output) {
        this.path = path;
        this.output = output;
    }

    /** Creates or truncates {@code path}. Writes are unbuffered, so that SIGKILL loses no event. */
    public static HistoryFile create(Path path) {
        try {
            return new HistoryFile(path, new FileOutputStream(path.toFile()));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot create the history file " + e.getMessage(), e);
        }
    }

    /**
     * Passes the events of {@code path} to {@code sink}. A malformed last line is ignored, because a process that dies
     * while it records an invocation has sent nothing.
     */
    public static void readEvents(Path path, HistorySink sink) {
        long lineNumber = 0;
        try (BufferedReader reader = Files.newBufferedReader(path, UTF_8)) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                lineNumber++;
                try {
                    sink.addEvent(MAPPER.readValue(line, Event.class));
                } catch (JsonProcessingException e) {
                    if (reader.readLine() != null) {
                        throw new IllegalArgumentException(e.getOriginalMessage(), e);
                    }
                }
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "Line %d of %s is invalid: %s".formatted(lineNumber, path, e.getMessage()), e);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the history file " + path + ": " + e, e);
        }
    }

    @Override
    public void addEvent(Event event) {
        try {
            byte[] line = Bytes.concat(MAPPER.writeValueAsBytes(event), NEWLINE);
            synchronized (output) {
                output.write(line);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write the history file " + path + ": " + e, e);
        }
    }

    @Override
    public void close() {
        try {
            output.close();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot close the history file " + path + ": " + e, e);
        }
    }

    private static ObjectMapper createMapper() {
        ObjectMapper mapper = new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .setDefaultPropertyInclusion(JsonInclude.Include.NON_EMPTY);
        for (Class<?> type : List.of(String.class, List.class)) {
            mapper.configOverride(type).setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY));
        }
        for (Class<?> type : List.of(Event.class, ClientCall.class, ClientCall.Write.class, CallResult.class)) {
            mapper.registerSubtypes(type.getPermittedSubclasses());
        }
        return mapper;
    }
}
