# Tables and keys of release 0.1.0 were misread

**Found by** an independent test of the operator's tools. A keyed import above 32 KiB did not replay, the string `{"n": 5}` in a union became an
integer, and an interval of 3,000,000 hours made its block unreadable.

**Cause.** The replay names no schema, so the node refused its sectioned frames before comparing the key. Stored SQL text was parsed by the rules for
new input. Arrow's intervals hold 292 years of nanoseconds.

**Fix.** The replay sends zstd frames. Stored text has its own entry into the parser, which carries such hours into days.

**Test.** `NestedVectorTest.readsSqlTextOfFirstRelease` and `RunningWriteTest.repeatsCommitWithoutArgumentsInPlainFrames`.

**Cost.** That interval reads as `125000 days`, which SQL finds equal. The finder's script compares the text, and so still fails.
