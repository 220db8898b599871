# A node without tokens acknowledged unreadable blocks

Found by a review of [the design](../trusted-blocks.md).

## Symptom

Without tokens, which is the default, a faulty client's block was acknowledged, and no read could decompress it.

## Cause

Every caller of such a node was trusted, so only one request in 128 was verified. The tokens of `varve up` were trusted too.

## Fix

Only a token that the operator created with `--trust-blocks` is trusted. Its frames' headers must also describe exactly one frame of the declared size, or the block is verified in full.

## Test

`TrustedBlockTest.callerWithoutATokenIsNotTrusted` and `trustedFrameWithInvalidHeadersIsRefused`.

## Cost

An independent measurement gave 207 to 252 µs of CPU time to verify 64 KiB of compressed JSON, and under 1 µs for the headers. At 40,000 commits/s that is 8 to 10 cores in the cluster. Benchmarks without a trusted token now pay it.
