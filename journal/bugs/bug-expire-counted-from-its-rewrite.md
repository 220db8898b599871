# `expire` removed versions that its dry run kept

An independent test of everyday use found it. After an upsert in version 2, the dry run of `expire --keep-versions 2` printed the horizon 1, and the real run removed version 1.
With `--keep-versions 1`, it removed the `--observed-version` itself.

Only the real run rewrote the blocks with marked rows, and it then counted from that new version.

The dry run, the prompt and the real run now share one estimate, which counts from the version before the rewrite. The expiry stops at that estimate, and the rewrite follows it.
An erasure needs the opposite order, so a rule that keeps only the latest version, without `--observed-version`, rewrites first and keeps only the rewrite. Its estimate then includes the rewrite's versions.

With marked rows, `--yes` now costs an estimate. `MarkCommandTest.expiryReachesTheHorizonOfItsDryRun` compares both runs for six rules. It replaces a test that expected the observed version to expire.
