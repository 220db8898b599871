# One lost zone and one slow zone blocked every takeover

**Found by** an independent test of the log.

**Symptom.** With one zone emptied and another 200 ms slow, every takeover and read failed with "has lost its data".

**Cause.** A vote failed 2 s after the first zone had. Six probes of an undecided slot, each with its marker read, took longer, so the reader never got to seal the stream.

**Fix.** Only a writer gives up after 2 s, because it can open another stream. Probes and seals wait 15 s. A probe that was itself slow is repeated only once.

**Test.** `ZoneFailureTest.takeoverSealsStreamWithOneLostAndOneSlowZone`, with a latency of 700 ms, which fails without the fix.

**Cost.** With one zone failed and another hanging, a read reports its error after 15 s instead of 2.
