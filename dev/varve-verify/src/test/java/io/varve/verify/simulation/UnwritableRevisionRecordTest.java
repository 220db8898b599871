package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.log.RevisionRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The store refuses the revision record of shard 0, while shard 1 has a failover. */
final class UnwritableRevisionRecordTest extends StreamTestBase {
    /** A collector cannot know which streams the earlier roots of shard 0 name until the record excludes those (S16). */
    @Test
    void endedStreamOfAnotherShardIsDeletedOnlyAfterTheOutage() {
        List<Host> hosts = List.of(first, second, reader);
        hosts.forEach(host -> host.connection.holdRequests("put " + RevisionRecord.getKey(0)));

        List<String> keys = failOverSecondShard();

        assertThat(listSegmentKeys()).containsAll(keys);
        hosts.forEach(host -> host.connection.releaseRequests());
        runSeconds(30);
        assertThat(listSegmentKeys()).doesNotContainAnyElementsOf(keys);
    }

    @Test
    void endedStreamIsDeleted() {
        List<String> keys = failOverSecondShard();

        assertThat(listSegmentKeys()).doesNotContainAnyElementsOf(keys);
    }

    /** Returns the segments of the failed leader. */
    private List<String> failOverSecondShard() {
        first.commitBlock(0);
        runSeconds(5);
        List<String> earlierKeys = listSegmentKeys();
        Host leader = new Host("leader");
        leader.holdCheckpoints();
        leader.createDatabase(1);
        leader.process.kill();
        List<String> keys = listSegmentKeys().stream()
                .filter(key -> !earlierKeys.contains(key))
                .toList();

        second.takeOver(1);
        runSeconds(120);

        assertThat(keys).isNotEmpty();
        return keys;
    }
}
