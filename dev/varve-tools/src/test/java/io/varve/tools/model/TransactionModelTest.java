package io.varve.tools.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.tools.model.RowChange.Kind;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TransactionModelTest {
    private final DatabaseState first = newChange(Kind.APPEND, 10).applyTo(DatabaseState.EMPTY, Set.of());
    private final DatabaseState second = newChange(Kind.APPEND, 20).applyTo(first, Set.of());
    private final List<DatabaseState> versions = List.of(DatabaseState.EMPTY, first, second);

    @Test
    void deletedRowCountSelectsTheVersionThatWasRead() {
        TransactionModel upsert = new TransactionModel(List.of(newChange(Kind.UPSERT, 30)), 1, id -> true);

        assertThat(upsert.findDeletedIds(versions, 4)).containsOnly(10L, 11L, 20L, 21L);
        assertThat(upsert.findDeletedIds(versions, 2)).containsOnly(10L, 11L);
        assertThatThrownBy(() -> upsert.findDeletedIds(versions, 3)).isInstanceOf(ModelViolation.class);
        assertThatThrownBy(() -> upsert.findDeletedIds(versions, 0)).isInstanceOf(ModelViolation.class);
    }

    @Test
    void onlyDeleteMayKeepRowsOfAnotherUpsert() {
        TransactionModel delete = new TransactionModel(List.of(newChange(Kind.DELETE, 30)), 1, id -> false);
        TransactionModel upsert = new TransactionModel(List.of(newChange(Kind.UPSERT, 30)), 1, id -> false);

        assertThat(delete.findDeletedIds(versions, 2)).containsOnly(10L, 11L);
        assertThatThrownBy(() -> upsert.findDeletedIds(versions, 2)).isInstanceOf(ModelViolation.class);
    }

    @Test
    void versionWithoutCommitMustKeepItsRows() {
        DatabaseHistory history = new DatabaseHistory(0);
        history.recordCommit("append", 1, earlier -> second);
        history.recordRead("scan", 2, first.computeDigest(), DatabaseState::computeDigest);

        assertThatThrownBy(() -> history.compareWithModel(DatabaseState.EMPTY))
                .hasMessageStartingWith("Version 2, scan");
    }

    private static RowChange newChange(Kind kind, long firstId) {
        return new RowChange(kind, "t", new TypedRows(TypedRows.INITIAL_SCHEMA, firstId, 0, 2, 8));
    }
}
