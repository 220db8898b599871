# The status page denied committed jobs, and misdescribed upserts

**Found by** using the page in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| "Not found" for a job that committed on a branch | It asked only the database | It also asks each branch for a key, and for an id the branch that the leader names. If a branch cannot answer, the result is "Unknown" |
| "Not found" for a damaged `UUID@CLUSTER_ID` | The pattern of a damaged id predates cluster ids | It covers them |
| A job with rows in one of two tables was called undone | The text omitted "at least one table" | It says so, and that other tables may have the changes |
| An upsert looked like an append | The history omitted marked rows | It counts the replaced and deleted rows |
| A control character among the busiest databases | A branch was listed under its wire name | Its commits count for its parent, as in `varve usage` |

**Tests.** `OutcomeLookupTest`, `RequestMetricsTest.commitToBranchCountsForItsParent`, and `checkMarkedRows` in `StatusPageTest`.

**Cost.** A key that the database has not committed takes a listing, and one lookup for each branch.
