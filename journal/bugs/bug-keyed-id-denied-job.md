# The request id of a keyed call denied its committed job

**Found by** an independent test of client histories.

**Symptom.** A worker repeated a committed job, and resolved the call by its request id. The answer was "cancelled". Repeating the call with that id and without the key appended the rows again.

**Cause.** A replay by key left no ledger entry. An id whose request never arrived has none either, and a missing entry counted as proof that the job had no effect.

**Fix.** It changes R8 and R9.

- A replay by key records its id with the key and the receipt. That entry says what the replay said, so it adds no answer.
- An id that a library makes for a keyed call has `e000` as its fourth group. Those variant bits are reserved, so no other UUID generator produces it. A leader without an entry for such an id answers a mutation or a `resolve` with "uncertain", unless the request has a key. That only withholds answers.
- Python's `request_id` is a `str` that carries the key, so the calls that the manual advises get a final answer.

A checksum in the random bits was rejected: it would take 32 of them, and still mark some ids of other generators. An id that the caller made, and whose request never arrived, cannot be linked to a key by anyone but that caller.

**Tests.** `KeyedRequestIdTest`, three rule mutations, and `test_request_id_of_unsent_keyed_call_neither_denies_nor_repeats_its_job`.

**Cost.** The first replay under a new id waits for a log write, like a commit. A keyed id has 60 random bits for each millisecond instead of 74, and Python's `uuid.UUID(...).version` is `None` for it.
