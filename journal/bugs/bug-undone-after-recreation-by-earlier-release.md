# `undone` missed a table that 0.3.0 had dropped and created again

**Found by** an independent review of the fixes to outcomes, as a lead. It was reproduced in virtual time.

**Symptom.** A commit without blocks was not undone, although its table had been dropped.

**Cause.** A leader of 0.3.0 stores no `created_version`, and block ids show nothing if no block was added in between.

**Fix.** For such a table, a lookup searches the last 1,000 definitions after the commit for a drop. A drop whose definition has expired leaves no record, and is still missed.

**Test.** `UndoneCommitsTest.reportsRecreationWithoutCreatedVersion` failed before.

**Cost.** That scan, for tables of earlier releases. Not measured.
