# The full load on real machines

Each run answers a question that one 32-core machine cannot: there, 18,000 commits/s of 64 KiB fill the processors, and loopback has no link.

## Questions

1. **A slice.** What does one small machine carry as a host, a leader and a simulator, and what limits it? The answer sizes the full run. 24 hosts and 4 simulators get 8% of the load, so each has its full-size share.
2. **The full load.** Do 300 hosts carry 40,000 commits/s of 64 KiB on 12,000 shared databases with default options, and where does the time go?
