package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SortCommandTest extends TableCommandTestBase {
    private static final String ROWS = """
            SELECT i, nullif(i * 7 % 5, 0) AS k, md5(i::VARCHAR) AS name, i % 2 = 0 AS flag, if(i % 3 > 0, md5(i::VARCHAR)::UUID, NULL) AS id,
                to_days(i::INTEGER) AS duration, if(i % 4 > 0, [[i], NULL, []], NULL) AS lists, {'a': [i::VARCHAR]} AS fields, MAP {i: 'x'} AS entries
            FROM range(100) AS numbers(i)""";

    @BeforeEach
    void importRows() {
        for (int remainder = 0; remainder < 2; remainder++) {
            Path file = directory.resolve(remainder + ".parquet");
            runJson("sql", database, ROWS + " WHERE i % 2 = " + remainder, "--file", file)
                    .assertExitCode(0);
            runJson("import", database, "t", file).assertExitCode(0);
        }
    }

    @Test
    void sortsOnceForEachKey() {
        for (boolean isReplayed : new boolean[] {false, true}) {
            assertThat(runJson("compact", database, "t", "--order-by=K,name", "--idempotency-key=sort")
                            .parseJson(0)
                            .get("replayed")
                            .asBoolean())
                    .isEqualTo(isReplayed);
        }
        assertThat(queryRows("FROM t")).isEqualTo(queryRows(ROWS + " ORDER BY k, name"));
        runJson("compact", database, "t", "--order-by=i", "--idempotency-key=sort")
                .assertExitCode(5);
    }

    @Test
    void compactionFollowsTheSortKey() {
        runJson("table", "set-sort-key", database, "t", "name").assertExitCode(0);
        runJson("compact", database).assertExitCode(0);

        assertThat(queryRows("FROM t")).isEqualTo(queryRows(ROWS + " ORDER BY name"));
        assertThat(runJson("table", "describe", database, "t").parseJson(0).get("sort_key"))
                .hasToString("[\"name\"]");
    }

    @Test
    void refusesColumnsWithoutBounds() {
        runJson("compact", database, "t", "--order-by=id").assertExitCode(1);
        runJson("table", "set-sort-key", database, "t", "missing").assertExitCode(1);
        runJson("compact", database, "--order-by=k").assertExitCode(2);
    }
}
