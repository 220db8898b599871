# Which of DuckDB's optimizers run

## Problem

Six bugs of release 0.5.0 were wrong rewrites of four optimizers, in DuckDB 1.5 or 2.0. Three removed rows that did not match. Each earlier fix had disabled one optimizer on one path.

## Decision

| Statement | Optimizers |
|---|---|
| The predicate of a delete, a replacement or `filter=` | None. For an `IN` list of over 100 values, only `in_clause`, which makes it a hash join |
| The plan that gives a predicate's ranges | None |
| A query | The list in `Optimizers.java` and `_optimizers.py`. A new release of DuckDB adds none to it |
| The plan that gives a query's filters | Those of the list that leave a readable plan |

Without `in_clause`, 3,000 values took 2.4 s for a million rows.

A plan's constants must be folded before they can skip a block, and only `expression_rewriter` folds them. Its rules cannot be disabled singly.

| Option | Result |
|---|---|
| Keep the rewriter for the plan | Not built. A wrong rewrite would still skip matching blocks |
| Hide functions of columns from it, as `TRY` did for one cast | Not built. It needs a case for each rule, or a round trip through the syntax tree |
| Let `filter_pushdown` fold | Not built. It folds only the comparisons of a conjunction, and no list or disjunction |
| **Print the plan's constant expressions as SQL, and have the rewriter fold only those** | Chosen. A result replaces an expression only if it has the same type |

`PlanExpressions` now recognizes `LIKE` and `extract(year ...)`, which the rewriter had normalized.

`test_differential.py` compares seeded predicates, deletes and queries on 31 types through Python and Java with DuckDB without its optimizer.

## Cost

3 million rows of 6 columns, one node, and a client on 4 cores of a machine with a load of about 50. Each cell has the median and the slowest of three runs in ms, which alternated with 0.5.0.

| Statement | Python 0.5.0 | Python | Java 0.5.0 | Java |
|---|---|---|---|---|
| Count in 1,000 rows | 34, 99 | 34, 35 | 77, 96 | 64, 72 |
| Lookup | 42, 56 | 36, 53 | 124, 129 | 100, 111 |
| Group with five aggregates | 186, 209 | 149, 167 | 368, 477 | 468, 499 |
| Join and group | 214, 269 | 217, 273 | 260, 297 | 316, 351 |
| Join by `OR` | 80, 109 | 104, 142 | 231, 373 | 273, 360 |
| `regexp_matches` | 245, 312 | 291, 371 | 243, 264 | 336, 344 |
| Group by `extract(month ...)` | 95, 133 | 167, 202 | 186, 198 | 191, 197 |
| Latest row of each key | 275, 276 | 401, 420 | 283, 377 | 508, 511 |
| `IN` with 1,000 values | 133, 159 | 160, 215 | 290, 337 | 449, 486 |
| Delete in 1,000 rows | 80, 112 | 75, 99 | 256, 291 | 301, 310 |
| Delete by key | 85, 109 | 88, 94 | 197, 216 | 252, 273 |
| Delete that scans all rows | 663, 681 | 617, 778 | 634, 645 | 703, 916 |
| The same, by 100 values | 777, 839 | 1,384, 1,792 | 1,534, 1,832 | 1,478, 3,191 |
| The same, by 1,000 values | 1,522, 1,816 | 1,541, 2,279 | 2,151, 2,458 | 1,808, 3,252 |

Arithmetic on a column, as in `id + 0 = 5`, no longer skips blocks, because the rewriter had removed it.

## Joins by `OR`

Only the rewriter finds the equality within an `OR`. Without it, 200,000 by 1,000 rows took 0.5 s in place of 0.08, and the time is quadratic.
The row "Join by `OR`" above was measured with the rewriter on for such queries, which [gave wrong rows](bugs/bug-join-by-or-enabled-wrong-rewrites.md).
Varve now [moves the equality out of the `OR` itself](bugs/bug-join-by-or-took-quadratic-time.md).
