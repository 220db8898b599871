# Leads about values that needed no change

| Lead | Tried | Result |
|---|---|---|
| `KafkaToTable` skips records after an unfinished reset, or loses its epoch | `KafkaPositionTest` | [Already fixed](bug-kafka-unfinished-reset.md) |
| `DateOffset`, week 53, `01:30 PM`, `GMT+1`, dictionary deltas, a wrong null count, and a repeated key or -0.0 in JSON output | The tests that have these cases | Already fixed |
| Two JSON files with `"5"` and `5` give `VARCHAR` | An import | They do. The manual promises `JSON` for a mix within one file |
| Nine fractional digits with an offset infer `VARCHAR` | Imports with and without `--date-format` | They do, and the text is exact. `--type` gives `TIMESTAMPTZ_NS` |
| UTF-16 JSON without a byte order mark is refused | An import | It is, and the error names `--encoding`. The manual asks for the mark or that option, and the changelog has the step |
| JSON output sorts the fields of a struct with a `VARIANT` | A query | It does. Every name keeps its value |
| Python stores the `FLOAT` 0.1 in a long `DECIMAL` by the shortest text of its double | Read the code | It does, and that converts back to the same float. [A change of such a rule](bug-upsert-missed-keys-of-earlier-import.md) made upserts miss stored keys |
| A restarted delete removes newer rows, or automatic compaction starves a rewrite, under faults | 100 s of load on three nodes with three kills, two pauses and one cut, and a check of each of the 346 versions | No violation. 279 appends, 11 deletes, 11 upserts and 4 replacements committed, and none failed |
| CSV as people save it | 70 variants of one file, each imported into a new table | No changed value. Other spellings of numbers and dates stay text, and five files were refused with their cause |
