# Three requests escaped the checks for a replaced server

**Found by** independent reviews of the identity fixes and the operator's tools, from reading the code.

| Symptom | Cause | Fix | Test, which failed without it |
|---|---|---|---|
| A node deleted objects on a server that its endpoint had switched to | R30 only withheld the reply | The marker is read before a deletion too | `SwitchedServerTest.otherServerLosesNoObject` |
| After a change of a DNS record, a write to the new server could be confirmed by the old one | If the reply closed the connection, the marker was read on any pooled one | It is read on a new connection | `S3ResponseTest.closedLeasedConnectionIsNotReplacedByAnOlderOne` |
| A reader took the keys of an emptied server for absent | It checked nothing if it had opened a store with the empty markers of 0.3.0 | A marker that it has seen must remain | `PartitionLayoutTest.readerOfEmptyMarkersRefusesAServerThatRestartedEmpty` |

After status 412, the marker is still read on any connection. A failed condition settles no write without a read (R1), and that read is checked on its own connection.

**Cost.** With an `endpoint`, one more read for each deletion, and a new connection after one that the server has closed. Not measured.
