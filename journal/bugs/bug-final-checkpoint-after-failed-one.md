# A stopping node logged an internal error after a failed checkpoint

**Found by** `CleanStopTest.lastNodeReportsThatItsCheckpointDidNotFinish`, after other changes had shifted its timing. It failed without the fix.

**Symptom.** The node logged that the index "already has a frozen table". It still reported that it needs its zones.

**Cause.** The final checkpoint waited for the running one, and then froze the memory table again although that one had failed.

**Fix.** No checkpoint follows a failed one in its epoch. **Cost.** None.
