# A flag turned off the setting that it repeated

**Found by** an independent test of the operator's tools, as a lead from the code.

**Symptom.** With `insecure = true` in a node's file or environment, `--insecure` set it to false.

**Cause.** Configured values are picocli's defaults, and it sets a boolean flag to the opposite of its default.

**Fix.** `NodeConfiguration` supplies no default for an option on the command line, which covers `--adopt-zonal-log` too.

**Test.** `NodeConfigurationTest.flagDoesNotInvertConfiguredBoolean`, which failed without the fix.

**Cost.** None.
