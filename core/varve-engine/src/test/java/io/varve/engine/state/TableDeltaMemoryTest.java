package io.varve.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.format.TableDeltaRecord;
import io.varve.protocol.v1.TableDelta;
import org.junit.jupiter.api.Test;

/** The node charges a page of history by its serialized size, which an empty list does not raise. */
class TableDeltaMemoryTest {
    @Test
    void deltaOfAnAppendAllocatesNoList() {
        TableDelta delta = CatalogRecords.toMessage(
                TableDeltaRecord.newBuilder().setAddedBlockCount(1).build());

        TableDelta empty = TableDelta.getDefaultInstance();
        assertThat(delta.getRemovedBlockIdsList()).isSameAs(empty.getRemovedBlockIdsList());
        assertThat(delta.getMarkedBlockIdsList()).isSameAs(empty.getMarkedBlockIdsList());
    }
}
