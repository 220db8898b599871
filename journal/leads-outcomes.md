# Leads about outcomes that led to no fix

| Lead | Tried | Result |
|---|---|---|
| A drop or an expiry has another digest on a leader of 0.3.0 | Sent both with `max_horizon` and `run_start` to a node of 0.3.0, and again to a node of 0.4.0 on its store | Both replayed. Release 0.3.0 discards unknown fields when it parses a request |
| A new cluster answers `LEDGER_EXPIRED` to an HTTP caller whose clock is behind | Read the check. An independent review had seen it on real processes | The request equals a re-send to an earlier cluster at that address, so running it could apply it twice. It lasts for the clock's lag, and the guarantees allow it. The error now names the clock |
| A fence of a leader of 0.3.0 has no time | Read the check | True, and nothing recorded that time. Such a fence stops runs by position, as in 0.3.0. The changelog says that the wider resolve needs upgraded nodes |
| A tag that is deleted during an expiry's prompt lets it remove more than it counted | Read `Expiry` and `Tags` | The horizon is still the prompt's. The same version expires if the deletion comes just after the expiry, so the deletion removes it |
| A former owner's commit is a plain error after its successor has committed | Not run | That call had no effect, as its finder says |
| `commit --add FILE` and the import of a `.gz` file do not notice a change | Read `FileBlocks` and `InputFile` | Both were fixed since: [commits](bugs/bug-commit-mixed-changed-file.md), [imports](bugs/bug-decoded-file-changed-unnoticed.md) |
| A stage that is attached to a completed poll repeats an unread page if it polls again | Read `FeedPoll` | True, and the manual limits that rule to a stage that was waiting. No version is skipped, and none that was read is repeated |
| A client of 0.3.0 whose clock is 3 s behind cannot expire a database that it has just created | An independent review saw it | It sends no position, so its request equals one that was delayed for 3 s. Trusting the creator's id instead would let a delayed drop take a database whose creator's clock is behind |
| The simulation reported a superseded resume as unjustified | Read the trace of seed 1338, just after removals got their `EpochClock` | The same client's former owner aborted meanwhile, got `TRANSACTION_FENCED`, and resolved the key. That client code is unchanged; the larger messages only altered the seed's timing. [The manual](../docs/transactions.md) permits it: a run is superseded if another run of its job fails after it began. `UncertaintyCheck` knew only explicit resolves, and now also accepts an overlapping fenced abort of the same process, transaction and owner |
