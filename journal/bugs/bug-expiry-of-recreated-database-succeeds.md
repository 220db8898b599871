# A confirmed expiry succeeded on a database that was created during its prompt

**Found by** an independent review of the fixes to outcomes, as a lead. It was reproduced in virtual time.

**Symptom.** It removed nothing, and reported success.

**Cause.** The call begins after the prompt, so R19 did not see the creation.

**Fix.** An expiry is refused if its `max_horizon` precedes the database's first version.

**Test.** `ConfirmedExpiryTest` failed before.

**Cost.** None.
