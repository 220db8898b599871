# After one slow read of its marker, a node needed listings to write

**Found by** independent tests of the core and of the operator's tools, from reading the code.

**Symptom.** All writes failed while listings failed, or if the marker was not on their first page.

**Cause.** A marker whose read was slow was checked only by a listing (R30), and the rotation that would replace it needs the same check.

**Fix.** If the listing does not show the marker, it is read.

**Test.** `SwitchedServerTest.formerlySlowMarkerIsReadIfItsListingFailsOrIsIncomplete`, which failed without the fix.

**Cost.** One more read in that case.
