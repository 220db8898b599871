# A join by an OR took quadratic time

**Found by** an independent test of the fixes of queries. 600,000 by 100,000 rows gave no answer in 20 s for `a = b OR (a IS NULL AND b IS NULL)` or `(a = b AND x) OR (a = b AND y)`.

**Cause.** Only DuckDB's `expression_rewriter` found the equality, and it [is disabled](../duckdb-optimizers.md).

**Fix.** `JoinConditions` and `_join_conditions.py` change the top-level conjuncts of `ON` and `WHERE` in the syntax tree. There, null and false have the same effect.
An equality of all branches moves out of the `OR`, and the null-safe form gets `a IS NOT DISTINCT FROM b`. Both queries now take under 2 s in `varve sql`.

| Trap | Handling |
|---|---|
| DuckDB prints some trees wrongly, such as `1e0` as the decimal `1.0` in 1.5, and very deep ones not at all | The text is parsed again, and used only if it gives the same tree |
| A column without an alias is named after its expression | The query stays as written if one would change |
| A null that is cast to a `UNION` is not null | The query stays as written if it or one of its tables has a union |
| The JSON value `null` is cast to a null integer | Java keeps the `OR`. Python compares the two `IS NULL` too, because an outer join with an `OR` is no hash join in DuckDB 1.5 |
| `random()` | A key with a volatile function or a subquery is not moved |

**Still open.** A query that stays as written is correct but quadratic. So is an outer, semi or anti join in Python whose remaining `OR` reads both sides.

**Test.** `JoinConditionsTest`, `test_joins.py`, and `test_joins_by_disjunction_return_the_same_rows` for each type. `test_join_by_disjunction_in_other_queries_is_a_hash_join` is expected to fail.

**Cost.** A query with an `OR` is parsed up to two more times. That was not measured.
