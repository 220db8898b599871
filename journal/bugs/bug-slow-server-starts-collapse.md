# A slow store server started a collapse that outlasted it

Found by [runs on 300 and 60 hosts](../full-load.md#one-slow-server), and by an independent test of limits.

## Symptom

After one server had been slow for a minute, or the whole store had paused for 30 s, most commits failed for minutes. The store received several times its usual bytes.

## Cause

Nodes sent each unanswered pack, upload or read up to six times at once, and aborted each copy at a fixed timeout although it made progress. Closed sockets went on sending. The copies shared the bandwidth, so none ended in time.

## Fix

A large body has one attempt on each key, a request times out only without progress, and the attempts of an ended operation are cancelled. [The design](../store-attempts.md) has the figures and the costs.

## Test

All four cases of `SlowServerTest` and 31 of the 36 of `StoreAttemptTest` fail with the engine of 0.5.0. `SlowTransferTest` runs the S3 and Azure adapters against a slow socket.
