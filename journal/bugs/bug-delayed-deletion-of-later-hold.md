# A delayed deletion ended a later hold

**Found by** reading the [journal](../changed-rows.md), which had accepted it.

**Symptom.** A deletion that was delayed ended a hold that had been set since, so the versions of its consumer could expire.

**Cause.** The request named only the hold's name.

**Fix.** R19 now covers it. A hold records the log position of its last change, and the libraries send a confirmed position with the deletion. The leader keeps a later hold and reports success: the state equals that of a deletion just before it was set.
A request without a position is refused if its id was issued before that of the hold's last change.

**Tests.** `DelayedRemovalTest.delayedHoldDeletionSparesLaterHold`, a rule mutation, and `test_publication_and_hold_deletion_name_what_they_saw`.

**Cost.** One confirmed read for each deletion.
