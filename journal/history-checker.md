# The history checker

**Problem.** Judge millions of client calls against P1 to P5 without trusting the engine. The checker's model was
written from the promises, the documentation and the client API. One fact came from an engine test: a drop makes no version.

| Question | Options | Choice |
|---|---|---|
| Order of commits | Search for a linearization, which is exponential in open calls; or take it from receipts and manifests | Take it, and check it against real time. A unique commit message names the request even if its worker died before learning the id. One run checked 13 million calls |
| Listings | Record them whole, which is quadratic; or a digest | A sum of block hashes, which the model updates for each version |
| Drops and expiry destroy evidence | Leave them out; or tolerate unknown versions | A worker records manifests before it expires them. Each version that a drop hid needs an undecided request of its own, so a hidden double apply can still show |
| Re-sends by another worker | A shared file of saved ids; or derive requests from a time slot | Time slots. Workers share nothing, on one thread or on many machines |
| Network cuts | A proxy at each advertised address cannot tell callers apart on loopback. Firewall rules need root | One HTTP CONNECT proxy for each process, selected by the JVM's proxy properties. It holds bytes and delivers them late, or resets |
| Leaks | `fsck` trusts the engine's references | `fsck`, and also a plain listing after dropping every database |

## Wrong guesses

- With equal gaps in every fault group, `mixed` nearly always had some fault active, and a 4 s run acknowledged 37 writes.
  Gaps now grow with the number of groups.
- On two busy cores `failover` reported 60 s timeouts on every shard, which looked like a lost wakeup. The nodes were
  healthy. The workers had no log configuration, wrote debug lines to their stdout pipe, and blocked when it was full.
- On the same cores, a short `late-retry` ended before any cold worker had committed within its 1.5 s timeout. Faults now
  start after every worker's first commit.
- The checker first demanded a replay whenever content was equal. A transaction that another owner committed without
  the key is a different job, so `AlreadyCommitted` is right there.

## Weak spots

A `SUPERSEDED` outcome is accepted after any earlier `resolve` of its key, because a delayed copy could fence the key again.
Expiry can run seconds late, so a lease that was slightly too short would rarely show.
