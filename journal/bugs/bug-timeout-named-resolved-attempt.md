# A timeout named an attempt that its job had resolved

**Found by** an independent review of [the guards for AnyIO](bug-anyio-timeout-hid-commit.md).

**Symptom.** A job timed out, resolved that attempt as cancelled, and committed a second one. A `wait_for` or a cancel scope around the job then raised the first attempt's id, so the caller repeated the job and doubled its rows.

**Cause.** An interruption counted as pending whenever its task had a cancellation, so a later cancellation revived it.

**Fix.** Each guarded task counts its withdrawn cancellations, and an interruption holds only for the count at which it began. An interrupted call is reported before an outcome that a task has received.

**A race** from the same review: `wait_for` of Python 3.11 swallows a cancellation if its task ends before it resumes, and a `gather` around it then discarded the result. The guard now looks again just before it resumes.

**Test.** `test_stale_interruptions.py`. Each of its first four tests had a case that failed before.

**Still open.** A timeout around several mutations names one of them, because the error holds one identity. No fix was tried. `test_timeout_around_gather_names_every_mutation` is expected to fail.

**Cost.** One integer for each guarded task, and one callback for each cancellation of a future whose task has run a mutation.
A later review found that a cancellation takes one loop iteration for each nested task group, so a `gather` around three of them can end before it reaches the call. No fix was tried.
`test_timeout_around_gather_of_nested_task_groups_is_uncertain` is expected to fail.
