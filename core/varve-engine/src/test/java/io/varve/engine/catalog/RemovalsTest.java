package io.varve.engine.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.TagRecord;
import io.varve.engine.state.CatalogRecords;
import io.varve.engine.state.FailureException;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemovalsTest {
    @Test
    void receiptAndRecordOfTagFromEarlierFormatHaveOneId() {
        Response replay = Response.newBuilder()
                .setReceipt(CommitReceipt.getDefaultInstance())
                .build();

        assertThat(Tags.addMissingTagId(replay).getReceipt().getTagId())
                .isPositive()
                .isEqualTo(
                        CatalogRecords.toMessage(TagRecord.getDefaultInstance()).getTagId());
    }

    /** The database was created at version 10, had its last restore of any kind at version 15, and is at version 20. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "never restored from a backup, 0, , 10",
        "restored from a backup at version 12, 100, 12, 12",
        "restored from a backup before format 3, 100, , 15",
        "created after the drop of a restored namesake, 100, 0, 10"
    })
    void acceptsExactlyTheVersionsOfThePresentDatabase(
            String description, long importPosition, Long importVersion, long minVersion) {
        DatabaseEntry.Builder database = DatabaseEntry.newBuilder()
                .setFirstVersion(10)
                .setRestoreVersion(15)
                .setVersion(20)
                .setImportPosition(importPosition);
        if (importVersion != null) {
            database.setImportVersion(importVersion);
        }

        for (long version : new long[] {minVersion, 20}) {
            assertThatCode(() -> Removals.checkObservedVersion("acme", database.build(), version, 0))
                    .as(description)
                    .doesNotThrowAnyException();
        }
        for (long version : new long[] {0, minVersion - 1, 21, Long.MAX_VALUE, -1}) {
            assertThatThrownBy(() -> Removals.checkObservedVersion("acme", database.build(), version, 0))
                    .as(description)
                    .isInstanceOf(FailureException.class)
                    .hasMessageContaining("observed_version is " + Long.toUnsignedString(version));
        }
    }
}
