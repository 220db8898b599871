package io.varve.bench.machines;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.report.Report;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogExcerptTest {
    @Test
    void frequentMessageIsCountedAndHidesNoRareOne(@TempDir Path directory) throws IOException {
        Stream<String> frequent = IntStream.range(0, 10_000)
                .mapToObj(index ->
                        "2027-01-01T00:00:00.000Z INFO  Shard: Shard " + index + " entered an epoch id=a" + index);
        Files.write(
                directory.resolve("node.log"),
                Stream.concat(frequent, Stream.of("2027-01-01T00:00:00.000Z ERROR Node: rare"))
                        .toList());
        Path file = directory.resolve(LogExcerpt.FILE_NAME);

        List<Report> kinds = LogExcerpt.writeExcerpt(directory, file);

        assertThat(kinds.stream().map(kind -> kind.getText("count") + " " + kind.getText("message")))
                .containsExactly("10000 INFO  Shard: Shard # entered an epoch", "1 ERROR Node: rare");
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            assertThat(new String(input.readAllBytes(), StandardCharsets.UTF_8))
                    .contains("Shard 0 ", "Shard 8191 ", "rare")
                    .hasSizeLessThan(3000);
        }
    }
}
