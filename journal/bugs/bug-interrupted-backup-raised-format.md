# An interrupted backup made the previous one unreadable for its release

An independent test of the operator's tools killed the first backup after an upgrade. Release 0.4.0 then refused its own backup, which is the only way to reverse the upgrade.

A run begins by rewriting the object `backup`, and did so in the current format version. It now keeps that object's version until it publishes.

`BackupDestinationTest.interruptedRunKeepsTheFormatVersionOfThePublishedBackup` shows it.
