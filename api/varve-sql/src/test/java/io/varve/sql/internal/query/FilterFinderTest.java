package io.varve.sql.internal.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.table.ColumnRange;
import io.varve.table.ScanFilter;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fails if a release of DuckDB changes its plans so that queries no longer skip blocks. */
class FilterFinderTest {
    @AutoClose
    private final SqlSession session = SqlSession.openAsync().join();

    @BeforeEach
    void createTable() {
        session.execute("CREATE TABLE t(id BIGINT, name VARCHAR, day DATE, ts TIMESTAMP)");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "FROM t WHERE name BETWEEN 'a' AND 'd' | name a d",
                "FROM t x WHERE x.ID >= -5 | id -5 null",
                "FROM t WHERE DATE '2024-01-02' >= day | day null 2024-01-02T00:00:00Z",
                "FROM t WHERE id BETWEEN 0.5 AND 1.5 | id 0.5 1.5",
                "FROM t WHERE id IN (9, 2, 3, 4, 5, 6, NULL) | id 2 9",
                "FROM t WHERE ts::DATE BETWEEN '2024-01-02' AND '2024-01-03' | ts 2024-01-01T23:59:59Z 2024-01-04T00:00:01Z",
                "FROM t WHERE ts >= TIMESTAMP '2024-01-02' - INTERVAL 1 DAY | ts 2024-01-01T00:00:00Z null",
                "FROM t JOIN range(5) r ON r.range = length(name) WHERE id = 7 | id 7 7",
                "WITH c AS (SELECT id AS n FROM t) FROM c WHERE n = 7 | id 7 7",
                "FROM t WHERE id = 1 UNION ALL FROM t WHERE id = 3 | id 1 3",
                "FROM t WHERE id = 1 UNION ALL FROM t | \"\"",
                "FROM t WHERE name BETWEEN 'a' AND 'd' COLLATE NOCASE | \"\"",
                "FROM t WHERE 'b' BETWEEN name AND 'd' COLLATE NOCASE | \"\"",
                "FROM t WHERE name LIKE 'ab_c%' OR name = 'b' | name ab b",
                "FROM t WHERE day IN ('2024-01-02', DATE '2024-01-02' + 3) | day 2024-01-02T00:00:00Z 2024-01-05T00:00:00Z",
                "FROM t WHERE ts + INTERVAL 1 DAY < '2024-01-02' | ts null 2024-01-01T00:00:02Z",
                "FROM t WHERE extract(year FROM ts) >= 2024 | ts 2023-12-31T23:59:59Z null",
                "FROM t WHERE id = 1 OR id = (5 * random())::BIGINT | \"\"",
                "FROM t WHERE name::INTEGER = 5 | \"\"",
                "WITH t AS (SELECT 1 AS id) FROM t WHERE id = 1 | \"\"",
                "FROM t WHERE id = 1 USING SAMPLE 5 | \"\"",
                "FROM (FROM t LIMIT 5) WHERE id = 1 | \"\"",
                "FROM (SELECT *, row_number() OVER () FROM t) WHERE id = 1 | \"\"",
                "FROM range(5) r LEFT JOIN t ON r.range = id WHERE id IS NULL OR id = 1 | \"\""
            })
    void findsRanges(String query, String expectedRanges) {
        assertThat(FilterFinder.listRanges(findFilter(query)).stream()
                        .map(range -> range.column() + " " + range.lowerBound() + " " + range.upperBound())
                        .collect(Collectors.joining(", ")))
                .isEqualTo(expectedRanges);
    }

    @Test
    void widensTheRangeOfARoundingCast() {
        // The FLOAT nearest to the lower bound is 16777216, which the ids 16777216 and 16777217 both equal.
        ColumnRange range = FilterFinder.listRanges(findFilter("FROM t WHERE id BETWEEN 16777217 AND 1e9::FLOAT"))
                .get(0);
        assertThat((BigDecimal) range.lowerBound()).isBetween(new BigDecimal(16_777_000), new BigDecimal(16_777_216));
        assertThat((BigDecimal) range.upperBound())
                .isBetween(new BigDecimal(1_000_000_032), new BigDecimal(1_000_010_000));
    }

    @Test
    void findsTopRowsOnlyWithoutAFilterAndWithNullsLast() {
        assertThat(findFilter("FROM t ORDER BY ts DESC, id LIMIT 20 OFFSET 3"))
                .isEqualTo(new ScanFilter.TopRows("ts", true, 23));
        assertThat(findFilter("SELECT min(id) FROM t")).isEqualTo(new ScanFilter.TopRows("id", false, 1));
        for (String query : List.of(
                "FROM t ORDER BY ts NULLS FIRST LIMIT 1",
                "FROM t WHERE id % 2 = 0 ORDER BY ts LIMIT 1",
                "FROM t ORDER BY name COLLATE NOCASE LIMIT 1",
                "FROM t ORDER BY -id LIMIT 1",
                "SELECT min(id), count(*) FROM t",
                "SELECT min(id) FILTER (name = 'a') FROM t",
                "SELECT min(id) FROM t GROUP BY name")) {
            assertThat(findFilter(query)).as(query).isEqualTo(ScanFilter.ALL_ROWS);
        }
    }

    private ScanFilter findFilter(String query) {
        return FilterFinder.findFilters(session, query, List.of("t"), Map.of(), Optimizers.QUERY_PLAN)
                .get("t");
    }
}
