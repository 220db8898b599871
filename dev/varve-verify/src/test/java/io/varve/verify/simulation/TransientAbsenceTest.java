package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.log.ShardLog;
import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.v1.Response;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Some stores answer 404 to a read that overlaps an overwrite of its key. */
final class TransientAbsenceTest extends StreamTestBase {
    @Test
    @ExpectedToFail(value = "One 404 for a stream record counts as its loss", withExceptions = AssertionError.class)
    void readSurvivesBriefAbsenceOfStreamRecord() {
        long version = first.commitBlock(0);
        first.process.kill();
        String key = StreamLayout.getRecordKey(environment
                .await(new ShardLog(second.store, 0).readRoot())
                .extents()
                .get(0)
                .getStreamId());
        ByteBuffer record = readObject(key);
        reader.connection.setFixedLatency(Duration.ofMillis(10));
        reader.connection.holdRequests("get " + key);
        CompletableFuture<Response> read = reader.startStoreRead(0);
        environment.runFor(Duration.ofMillis(100));

        objects.delete(List.of(key)).join();
        reader.connection.releaseRequests();
        environment.runFor(Duration.ofMillis(15));
        objects.putIfAbsent(key, record).join();

        assertThat(awaitVersion(read)).isEqualTo(version);
    }
}
