# Zones were chosen after a single write

**Found by** an independent test of the log (zones that fail reads), and an independent test of the core (zones that ignore conditions).

**Symptoms.** A zone that accepted writes and failed reads was chosen again every 10 s, and each such stream was stopped after 5 s. With two of them, or two that answered
every read with "not found", no takeover succeeded. A zone that was down while its node started was never checked, and if it ignored write conditions, two leaders acknowledged the same version.

**Cause.** Writing the marker was the only test of a zone when a stream opened. The node's start-up check skips a store that does not answer, and nothing repeated it.

**Fix.** `ZoneCheck` runs after each marker write. The zone must return its marker, and must not hold another zone's. Once for each process, it must also pass the probe of
write conditions and listings, and differ from the main store. A zone that fails is replaced like one that is down, and the log gives the reason.

**Tests.** The five tests named `...NotChosen...` in `ZoneFailureTest`. Four were seen to fail without the fix; that of two URIs for one store was not run without it.

**Cost.** Opening a zonal stream takes one more round trip, five for a process's first, and up to 2 s if a zone hangs. Not measured.
