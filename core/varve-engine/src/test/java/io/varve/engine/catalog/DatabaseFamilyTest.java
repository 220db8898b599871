package io.varve.engine.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DatabaseFamilyTest {
    /** Stored backups and unfinished releases of earlier releases name these families by position. */
    @Test
    void releasedPositionsDoNotChange() {
        assertThat(DatabaseFamily.ALL.stream().map(descriptor -> descriptor.family.name()))
                .startsWith(
                        "DATABASES",
                        "IDEMPOTENCY_KEYS",
                        "BLOCKS",
                        "REMOVED_BLOCKS",
                        "TABLE_DEFINITIONS",
                        "TABLE_HEADS",
                        "MANIFESTS",
                        "RESTORES",
                        "TAGS",
                        "TAGGED_VERSIONS",
                        "TABLE_METADATA",
                        "OFFSETS",
                        "OFFSET_HEADS",
                        "INSERTIONS");
        assertThat(DatabaseFamily.RELEASED).isEqualTo(DatabaseFamily.ALL.subList(2, DatabaseFamily.ALL.size()));
    }
}
