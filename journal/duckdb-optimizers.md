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
