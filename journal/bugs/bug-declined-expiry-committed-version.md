# A declined `expire` had committed a version

An independent test of everyday use answered "no" at the prompt. The command exited with 1, but the database had a new version, and an open branch could no longer be published.

The command rewrote the blocks with marked rows before it asked, and before the leader had checked anything.

It now estimates and asks first, and the prompt names the rewrite. It rewrites nothing if no version expires. Where the rewrite must [precede the expiry](bug-expire-counted-from-its-rewrite.md), an expiry of
no version first checks the permission and the observed version, and a later failure exits with 4.

`InterruptedCommandTest.declinedExpiryRewritesNoMarkedRow` and `MarkCommandTest.expiryThatRemovesNothingMakesNoVersion` show it.
