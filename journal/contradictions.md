# Statements that contradicted each other

An independent review of release 0.3.0 compared the requirements, the manual and the Javadoc, and listed 28 contradictions. Each was checked against 0.4.0 by reading the pages, and the code or the journal entry that its row names.
"Fixed" means that the code now keeps the stronger statement. "Corrected" means that a page changed. "Agrees" means that the pages had been corrected before this check.

| One statement | The other | Result |
|---|---|---|
| Referenced blocks are never deleted | Unless their versions are expired or dropped | No change. An expiry or a drop removes the version, and only on request or by a policy that an operator set. A retained version keeps all its blocks. A removal that [exceeded its confirmation](bugs/bug-old-leader-ignored-confirmed-bound.md) is fixed |
| A re-send has three answers | "Identity reused" is a fourth, and a refusal can become a commit | Corrected in the guarantees. Neither says that the refused request applied: both report another run's commit, or a commit of other content |
| No crash loses an acknowledged commit | Lost segments, zones and backups do | [Lost segments](bugs/bug-gap-taken-for-end-of-log.md) and [restored zones](bugs/bug-restored-zone-lost-commits.md) are fixed, except for the last moments before a crash, which is a known issue. The rest need the store to lose data, and the guarantees now name them |
| A commit never reports failure when it happened | After a restore, `resolve` can call it cancelled | [Fixed](bugs/bug-restored-cluster-denies-lost-commit.md). That entry covers clocks that are far ahead |
| Version numbers never repeat | A restored cluster reuses them | Agrees: they never repeat within a cluster. A restored one has a new id, so running clients refuse it. It cannot know how many versions were lost |
| 40,000 commits a second of real size | The headline is for small blocks | Agrees, and the target is not met. The README says "small blocks", and lists the failed run |
| One leader owns the store | Each shard has a leader, and any node uploads | No change. One leader decides all mutations of a database, and an upload has no effect until it does. [Shards](shards.md) has the reasons |
| A second zone loss never changes an answer | It can lose commits | Agrees: S11 says that the shard is then refused. `MultipleZoneLossTest` now checks that for two and three zones |
| One wrong clock causes no wrong result | On `file://`, it expires early and gives wrong times | The expiry is [fixed](bugs/bug-clock-ahead-expired-file-store.md). Commit times cannot be, because that host has no second clock. Corrected in the guarantees and operations |
| Several lost segments within a second are undetectable | Only the very last ones are | [Fixed](bugs/bug-gap-taken-for-end-of-log.md) by S14 and S15. The history page now links to the exact condition |
| After `resolve`, no run so far applies | Except another process's unsent call | [Fixed](bugs/bug-call-commits-after-resolve.md) |
| Rerunning keyed jobs recovers the lost ones | Not under the database's own name | [Fixed](bugs/bug-rerun-skips-lost-job.md) |
| A crash stalls writes for 2 s, a starved node for a few, hung keys for 23 | 2.2 s, 6.9 s, 10.9 s and 21 s were measured | Corrected in the README |
| Commits above the CPU's capacity fail without effect | 9,200 were uncertain on starved hosts | Corrected in the scale page. A client cannot prove that an unanswered commit had no effect |
| Every value is exact, or the command fails | Some values change silently | [Apostrophes](bugs/bug-apostrophe-removed-from-any-csv.md) and [JSON text](bugs/bug-json-value-changed-by-export.md) are fixed, and blank rows are counted. The column types page now states at its start that a timestamp keeps its instant and a float its shortest text |
| Table transactions take effect one after the other | A delete keeps rows that an earlier version upserted | Agrees. The order is serial, with the delete first, and both texts say that it can differ from that of the versions |
| A rename disturbs no running append | With an expiry, it fails an import | [Fixed](bugs/bug-write-fails-after-rename-and-expiry.md). [A swap of names](bugs/bug-append-followed-swapped-names.md) can still fail an append without effect |
| A complete erasure frees the store of the data | Some data remains | Corrected: the Javadoc names the exceptions, and their list now has the removed zone. They are copies that no node can see or reach at that time |
| A byte quota always allows rewrites | It caps them | `Quotas` caps only those that enlarge the latest version. Corrected: the page's definition included upserts, which the code excludes |
| A key replays equal content in any process | Python refuses Java's key | Corrected in the guarantees. The job commits once in any language, and the error carries that commit. Rows are compared by a digest of their encoding, and the stored digests cannot be converted |
| `Async` methods never block | A large `appendAsync` does | Agrees. The first is about the client's package, and `Table` states its exception |
| Only `RejectedException` means no effect | So do `TableException` and a job's own exceptions | The Java page agrees. Corrected in the Javadoc of `VarveException`, which means its subclasses |
| `maxPendingBytes` displaces waiting commits | New calls fail at once | Agrees. `FlowController` displaces first and then fails, as both texts say |
| Block reads are spread over the endpoints | They go to the first | Agrees. `Router` spreads them over the endpoints that lead a shard |
| `getSnapshot` throws `NotFoundException` | An expired version gives `VersionExpiredException` | Agrees for a version number, and in the table of errors. Corrected for a time |
| A transaction stages any amount | It has limits of blocks and descriptors | Corrected: the Javadoc had the first limit, and now has both |
| A command ends in 10 s without a node | Only if it has never reached one | Agrees. The page says what `CallContext` does |
| A block compresses to 4 MiB | To 4,112 KiB | Agrees. Both pages have 4,112 KiB |
