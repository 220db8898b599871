# The rule mutations exceeded their stage's timeout

- **Finder:** CI, on a host that was about 25% slower than the developers' machine.
- **Symptom:** the stage `rule-mutations` was killed after 40 minutes, although no test had failed or hung.
- **Cause:** each of the 131 mutations ran the scenario tests in one fixed order until one failed, so the time grew with the product of
  both counts. It had reached 2,000 s on the developers' machine.
- **Fix:** each mutation names the scenario that detects it, which runs first. The others still run if it passes. The timeout of a
  stage, which only ends a hang, is 70 minutes, because the slow tests of `varve-server` took 28 on that host.
- **Test:** `RuleMutations` took 181 s with its build, on three threads instead of six, and printed the same detection for every mutation.
  `everyMutationNamesScenario` fails for a name that no scenario has.
- **Cost:** one more line for each mutation.
