# Watches ended a node, or stopped their stream

**Found by** an independent stress test. A paused client with 300 feeds ended a node. 1,100 idle watches timed out another tenant's forwarded requests, and 4,000 delayed a client's commits by 3 s.

**Cause,** as reported. One fixed estimate served both cases. A waiting watch counted 256 KiB against its stream, which stopped being read. Its page, of about 6 MB on the heap, counted against the node only later, and by its encoded size.

**Fix.** A watch or a forwarded request counts 1 KiB while it waits. Each response is charged by its estimated heap size when it exists, and a read without room is shed. A stream holds 65,536 watches.
A node re-sends a forwarded watch only a second after its `wait_ms`.

**Tests.** `CallerLimitsTest.waitingWatchesDoNotStopTheirStream` and `unreadPagesOfWatchesAreChargedAtOnceOrShed`.

**Cost.** A shed page has been computed in vain. A forwarded watch that a link loses is answered later, by its `wait_ms`. Speed was not measured.
