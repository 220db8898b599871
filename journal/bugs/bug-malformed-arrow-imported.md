# Four kinds of malformed Arrow data were imported

**Found by** a fifth independent test of the clients, which changed single bytes.

| Damage | Result | Cause |
|---|---|---|
| A list view beyond its child array | The list gained nulls | Arrow's loader grows the child before the conversion checks the range |
| An unknown codec | Compressed bytes became values | Arrow takes it for no compression |
| A footer that omits batches | Their rows were missing | Nothing compared the footer with the file |
| A view whose prefix or padding contradicts its value | The damaged text was stored | Only its range was checked |

**Fix.** `ArrowBatchValidator` refuses three of them. `UnlistedBatches` searches the bytes that the footer's blocks do not cover for a batch. A file from before Arrow 0.15 has no marker before its messages, so that search finds none there.
Arrow has no checksum, so a changed value that contradicts nothing still passes.

**Test.** The seven refusals of `test_malformed_arrow.py` failed without the fix.

**Cost.** The schema and the footer of a file are read once more, and four bytes of each long view. Speed was not measured.
