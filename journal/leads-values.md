# Leads about values that needed no change

| Lead | Tried | Result |
|---|---|---|
| `KafkaToTable` skips records after an unfinished reset, or loses its epoch | `KafkaPositionTest` | [Already fixed](bugs/bug-kafka-unfinished-reset.md) |
| `DateOffset`, week 53, `01:30 PM`, `GMT+1`, dictionary deltas, a wrong null count, and a repeated key or -0.0 in JSON output | The tests that have these cases | Already fixed |
| Two JSON files with `"5"` and `5` give `VARCHAR` | An import | They do. The manual promises `JSON` for a mix within one file |
| Nine fractional digits with an offset infer `VARCHAR` | Imports with and without `--date-format` | They do, and the text is exact. `--type` gives `TIMESTAMPTZ_NS` |
| UTF-16 JSON without a byte order mark is refused | An import | It is, and the error names `--encoding`. The manual asks for the mark or that option, and the changelog has the step |
| pyarrow's cast breaks a child of the null type | Its test | [Already fixed](bugs/bug-null-child-broke-cast.md) |
| An upsert stores the file's spelling of a JSON key | Read the review's result | It replaces the whole row, and [doubles none](bugs/bug-upsert-missed-keys-of-earlier-import.md). The manual says that an import keeps the text of a JSON value |
| Boundary values in Python | About 120 appends of objects and of NumPy, pandas, polars and Arrow columns, and 38 query results | Two bugs: [decimals](bugs/bug-float-gained-digits-in-decimal.md) and [results](bugs/bug-result-changed-in-pandas-or-polars.md) |
| Nested values change in a widening | Eight pairs of types with boundary values, read by Python and SQL, and exported and imported in four formats before and after a compaction | No changed value |
| `KafkaToTable` changes a record | Read the code | It copies keys, values and header values as bytes |
| An export to `x.csv.gz` is not compressed | Read the code | It writes plain CSV, as for any unknown extension. The manual promises no compression |
| A polars `Int128` in Parquet imports as `BLOB`, and a tensor loses its permutation | Imports | [Two bugs](bugs/bug-arrow-schema-ignored.md) |
| An export replaces a symbolic link and a file's mode | Not run | Not examined |
| A restarted delete removes newer rows, or automatic compaction starves a rewrite, under faults | 100 s of load on three nodes with three kills, two pauses and one cut, and a check of each of the 346 versions | No violation. 279 appends, 11 deletes, 11 upserts and 4 replacements committed, and none failed |
| CSV as people save it | 70 variants of one file, each imported into a new table | No changed value. Other spellings of numbers and dates stay text, and five files were refused with their cause |
