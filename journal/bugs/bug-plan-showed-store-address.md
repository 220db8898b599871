# A plan's timeout showed the store's address to a tenant

**Found by** an independent test of tenants.

**Symptom.** During a store outage, `plan_upsert` failed after 60 s with the store's address and an object key.

**Cause.** The node passed on the message of its own client, which puts the last failure under the code `TIMEOUT`. Messages are redacted by their code.

**Fix.** A plan ends with the first `STORE_UNAVAILABLE` of its reads, and passes on that response. At its deadline it passes on the last failure with its own code.

**Test.** `TablePlanningTest.failureOfAReadKeepsItsCodeAndEndsThePlan`.

**Cost.** The caller's re-send repeats the plan from its start.
