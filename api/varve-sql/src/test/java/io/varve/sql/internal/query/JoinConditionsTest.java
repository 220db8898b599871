package io.varve.sql.internal.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinConditionsTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "JOIN r ON a = b OR (a IS NULL AND b IS NULL) WHERE x % 2 = 0 | true",
                "FULL JOIN r ON (b IS NULL AND a IS NULL) OR b = a | true",
                "LEFT JOIN r ON (a = b AND x < 10) OR (b = a AND y > 40) | true",
                ", r, (VALUES (1)) WHERE (a + 1 = abs(b) AND x < 1e1) OR (a + 1 = abs(b) AND y > 40) | true",
                "JOIN r ON a = b OR (a = b AND x = y) | true",
                "JOIN r ON a = b OR a IS NULL | false",
                "JOIN r ON NOT (a = b OR (a IS NULL AND b IS NULL)) | false",
                "JOIN r ON (a + random() = b AND x < 10) OR (a + random() = b AND y > 40) | false"
            })
    void usesHashJoinOnlyForImpliedEquality(String join, boolean isHashJoin) {
        try (SqlSession session = SqlSession.openAsync().join()) {
            session.execute("CREATE TABLE l AS SELECT range AS a, range AS x FROM range(1000);"
                    + "CREATE TABLE r AS SELECT range AS b, range AS y FROM range(1000)");
            Optimizers.enableOnly(session, Optimizers.QUERY);

            String query = JoinConditions.extractEqualities(session, "FROM l " + join, List.of());

            String plan =
                    session.query("EXPLAIN (FORMAT JSON) " + query, result -> result.next() ? result.getString(2) : "");
            assertThat(plan.contains("HASH_JOIN")).as(plan).isEqualTo(isHashJoin);
        }
    }
}
