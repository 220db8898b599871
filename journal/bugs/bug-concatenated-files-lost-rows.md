# An import of concatenated Parquet or Arrow files stored only the first

**Found by** a third independent test of the clients. `cat` of two files into `import -` committed the first file's rows, and exited with 0, if both had the same layout.

**Cause.** A reader takes the last file's footer, whose offsets then point into the first file. The suggested cause was right.

**Fix.** An import refuses an input in which a footer and its magic number are followed by another magic number. It searches only as many bytes as lie beyond the data that the last
footer describes, because earlier files cannot be longer. The suggestion to require that the data covers the input was not taken: valid Parquet files have page indexes and Bloom filters there.

**Mistake.** The first version accepted any plausible footer size for Arrow, and refused a column named `ARROW1ARROW1`. It now parses the footer.

**Test.** `WholeFileImportTest.refusesConcatenatedFiles` and `acceptsMagicNumbersInValues`.

**Cost.** One more read of about the footer's size. Speed was not measured.
