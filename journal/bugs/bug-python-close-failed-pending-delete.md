# Python's `close` failed a pending delete

**Found by** an independent test of client histories.

**Symptom.** A pending `delete` or `replace` raised `RuntimeError("The client is closed")`, although `close` waits for pending calls.

**Cause.** `close` refused all new calls at once, and a predicate reads its table through new calls.

**Fix.** `close` refuses new mutations at once, and new reads only after the pending mutations have ended.

**Test.** `test_close_waits_for_pending_delete`.
