# Trino answered from a database whose name differs in case

Found by a review of the journal.

## Symptom

For 10 s after the creation of `Acme`, a query of it returned the rows of `acme`.

## Cause

Trino passes names in lower case, and queries shared one listing of the databases for 10 s.

## Fix

That cache is deleted. Each query lists the databases of its token once.

## Test

`CatalogTest.ambiguousNamesAreRefused` now queries before `SHOW SCHEMAS`, which had refreshed the cache.

## Cost

One request to each shard for each query. [The earlier measurement](../trino.md) of that was 61 ms, for a token that sees 12,000 databases.
