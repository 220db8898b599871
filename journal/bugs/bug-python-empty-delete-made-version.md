# A Python delete of no row made a version

**Found by** an independent test of recorded histories.

**Symptom.** With a `message`, it made an empty version.

**Cause.** The commit lost its changes and kept its message, so it was not empty.

**Fix.** Without offsets, it loses the message too.

**Test.** `test_delete_of_no_row_with_a_message_makes_no_version`.
