# An ordered upsert kept the older row

**Found by** an independent test of other projects' bug reports.

**Symptom.** With times such as `12:00:00.123456789Z`, newer changes were skipped and a late row replaced a newer one. So it was with `12/31/2026`.

**Cause.** Inference had no type for an offset with nanoseconds, and fell back to `VARCHAR`, whose order is that of the text.

**Fix.** Such times become `TIMESTAMPTZ_NS`. An import that creates the table refuses an order column that inference leaves as text, unless `--type` names it.

**Test.** `UpsertCommandTest.ordersTimesWithOffsetsAndNanoseconds` and `refusesOrderColumnThatInferenceLeavesAsText`.

**Cost.** Python's DuckDB refuses to query the nanoseconds of such a column. `--type C=VARCHAR` keeps the text.
