# Spark's INSERT ignored a declared default

Found by an independent test of [the fix of inserts](bug-spark-insert-changes-values.md), before its release.

## Symptom

An insert stored null in place of a column's `DEFAULT`, and passed `NOT NULL` and `VARCHAR(2)`.

## Cause

Spark applies those in the step that also casts the values, which a table that accepts any schema skips.

## Fix

A write to a named table with such a declaration is refused. Varve stores no constraint, so no other client would apply it either.

## Test

`CatalogTableTest.insertIgnoresNoDeclaredConstraint`.
