# A timeout of AnyIO hid a commit

**Found by** a third independent test of the clients. `anyio.fail_after` around `gather` raised a bare `TimeoutError` although the commit had applied.

**Cause,** as suggested. [The guard](bug-asyncio-timeout-hides-commit.md) acted only if `asyncio.timeout` withdrew the cancellation.

**Fix.** It also acts for a cancel scope of AnyIO, which has cleaned up by then. `move_on_after` raises the uncertain outcome too.

**Test.** `test_anyio_timeouts.py`, on Python 3.11 and 3.13. Twelve of its cases fail without the fix.

**Cost.** The guard names a private module of AnyIO, and the tests need that library.

**Task groups.** A fourth independent test of the clients found the same bare error around `anyio.create_task_group`, whose done callback the guard did not know. A cancellation that leaves such a group now guards the timeouts around it.
All three cases of `test_timeout_around_task_group_is_uncertain` failed before. A group that returns, or cancels itself, changes no later timeout. The cost is one subclass of the cancel scope for each group that has run a mutation.

**Nested groups.** A fifth test of the clients found the bare error if that group had returned, and its host task was a child of another group or a `gather`. The guard stopped at the inner group, and now continues with its host task.
All three cases of `test_timeout_around_parent_of_task_group_is_uncertain` failed before.

**A call in flight.** The same test found that a `gather` in a group's task discarded the error of an interrupted commit, because only finished calls guarded the group. Interrupted ones now do too.
The guard acts when the cancellation leaves the group, because AnyIO cancels a host and its children in no fixed order. A random test of nestings then showed that `TaskGroup.start` and a `gather` around the group discard errors too.
The cases of `test_timeout_of_pending_commit_with_gather_and_task_group_is_uncertain` cover all three.

**Two regressions of the guard for groups,** from the same test. It kept the first mutation of a group, so `resolve` cancelled an earlier attempt, and a repeat doubled the row. It now names the latest.
And a scope that was cancelled at a shutdown raised the uncertain outcome of a result that its task had long received. Only a scope whose deadline has passed does that now.
`test_timeout_around_task_group_names_latest_mutation` and `test_cancellation_without_timeout_ignores_received_result` show them.
A review showed that pruning a group's list for each interruption blocked the loop for 7 s with 3,000 pending calls. It is now pruned when it has doubled.
