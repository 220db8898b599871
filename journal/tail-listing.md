# Listing only the tail of a stream

## Problem

A gap or a seal counts only after a listing has shown that no later segment declares it durable (S15). Release 0.4.0 listed the whole stream for that, one page after the other.
At 40,000 commits/s a stream retains 6,900 to 10,400 keys. In virtual time with the `s3` latencies, the listing took 1,063 ms of a stall of 1,480 ms. Removing it alone saved 790 ms.
The test that counted round trips had loaded for only 4 s, so its listing had one page.

## Options

A segment declares only earlier slots, so no key below a slot that is known to be durable adds evidence. The listing must cover all slots from that one on, without an upper bound.

| Option | Result |
|---|---|
| Sample some slots after the gap | [Tried before](bugs/bug-failover-missed-later-segment.md). It is not exact |
| Bound how far a writer may run ahead of its record | One stalled key would stop all commits of a node |
| Start the listing after a key | Directory buckets have no key order |
| A standby that lists beforehand | The evidence is in the last keys |
| A ring of directories | Each directory can hold a later slot, so all must be listed |
| One directory for each bit of the slot's number, after its length in unary | Exact, and one round trip. In the prototype, the stall fell from 1,262-1,398 ms to 550-609 ms, both with the marker reads of R30. A key at slot 11 million is 37 directories deep, and the filesystem adapter syncs each |
| **A directory only for each set bit, as in a Fenwick tree** | The same evidence. Such a key is 5 directories deep, plus one for each set bit |

`SlotDirectories` has the layout. A tail needs about one prefix for every two bits of the group's number, listed in parallel and hedged like reads.

**Telling the layouts apart.** The first plan was a class of stream ids, as for zonal streams. But earlier releases drew ids from all values, so one old stream in 65,536 would have been misread.
A new stream starts at slot 10^12 instead, with that trim position. The slot's number then determines its key, and readers see nothing but a trimmed stream.
The simulation's invariants found the one place that still assumed slot 0: the writer's first swap lowered the trim position.

## What else changed

- **A candidate seals two slots, and then continues where the listing ends.** Before, it sealed 12 slots at a time. Each seal that met a segment read it up to four times, which was the
  [missed limit of I4](bugs/bug-stability-limits-missed.md). A reader that lags waits for the listing likewise.
- **A reader no longer reuses a listing.** That was a [blind spot](bugs/bug-long-listing-for-each-read.md) of half a second for each page. Removing it broke a failover whose listing outlasts an attempt,
  because each attempt started a new walk. The next attempt now uses the walk that the previous one left.
- **A zone that has just timed out is not awaited again** within 250 ms, so a hanging zone delays a takeover by 750 ms once, and not twice.
- **A listing gets three times the request timeout,** because on a versioned bucket it scans delete markers. The tail's prefixes have almost none.
- **A wait for a takeover is no queue delay.** A leader shed calls once the oldest was 1 s old, and clients then throttled healthy shards too. With 12,000 keys, the prototype's sheds fell from 1,650 to 0, and the p99 of the
  other shards from 493 to 99 ms. It does not shorten the stall. The limit is now 5 s during a change of leader.

## Cost

A walk sends up to about 20 listings in place of one for each 1,000 keys, so a read without a leader costs more on a quiet stream. The filesystem adapter syncs more directories for each segment:
12 took 0.5 ms on the test machine, against 0.1 ms for 3. A stream of an earlier release is still listed whole, but the upgrade ends it.

## Tests

`StreamLayoutTest` checks the coverage on random slots. `LongStreamTakeoverTest` counts the round trips with 10,000 keys through the S3 adapter. `ListingDelayTest` and `ZoneListingFailureTest` have their first limits again.
