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

An independent test of the connectors found that one unavailable shard therefore fails every query, as it did after 10 s before. No fix keeps the answer right: Trino passes only the lower-case name,
and a name of *n* letters has 2^*n* spellings, which hash to any shard. To answer from the other shards, or from an old listing, is this bug again.
