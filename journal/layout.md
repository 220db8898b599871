# Modules, the public API and the testkit

## Problem

Release 0.1.0 had twelve modules in one directory. Import and SQL were inside the CLI, which depended on the benchmarks and the
checker, so a node's class path held all of them and DuckDB. Nothing said which of the 371 public types were meant for users.
The index stored wire messages, and four test harnesses each had a store of their own.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the development commands live | `varve-tools`, which the CLI finds as a `Plugin`. Its classes load only if no built-in command has the name | In `varve-bench` and `varve-verify`: they would depend on the CLI, whose tests depend on them |
| Packages of `varve-runtime` and `varve-rpc` | They stay under `io.varve.protocol` | New names: the documented builder methods `environment`, `transport` and `credentials` take these types |
| Embedded mode | It stays in `varve-server` | A module of its own: the released example depends on `varve-server` for it, and the module would hold one class |
| The API check | japicmp against 0.1.0 built from the git history, and that release's examples run on the new archive | A committed list of signatures, which a change can edit along with the code. The first run found five changes that nobody had listed |
| Stored messages | `records.proto` repeats the field numbers, and explicit converters copy the fields | Parsing the stored bytes as the wire message: no copy, but a new wire field would still reach the store unnoticed |
| Logging | Only a node queues its log, and drops events if the output blocks | A queue for every command: a short command would need to flush it, and its order with other stderr text would vary |

The node archive had 53 MB when it was introduced, against 123 MB for the full one.

## The testkit

`Testbed` is the simulation's network and store, which already had the most faults. The engine's held requests became a hook of
`StoreConnection`, and the conditions of the server and index tests became fault rules. A write now takes effect at a random point
of its latency in every test. All engine, index, server and simulation tests passed with their limits unchanged.

Several of those limits later proved to hold for their one seed only: any change that draws one more random number can move a
stall across them.

`VirtualCpu` schedules the threads of all processes of a host in slices of 3 ms. The earlier model gave each event loop a CPU of
its own, so a takeover could never slow the other shards of its node. The model has no priorities: Linux favors a thread that has
slept, so busy loops delay a wake-up more here than on a real host.
