# `store adopt` accepted an outdated copy if the old store lacked `cluster`

An independent test of the operator's tools deleted that one object in the old store, as an interrupted `mv` does first. The adoption of an outdated copy exited with 0, and `resolve` then denied an acknowledged key.

The probe read only `cluster`, so the old store counted as unrelated, and was neither compared nor reported.

The probe now also reads the first root, and such a store is compared and retired. A recorded location that holds nothing of the cluster needs `--ignore-unreachable`, because it shows nothing about the copy.
Two cases have other evidence and need no option: a renamed directory keeps its fingerprint, and a store on which 0.4.0 ran after a move has that release's record.

`StoreUriTest.adoptionRefusesOutdatedCopyOfAPartlyDeletedStore` shows it.
