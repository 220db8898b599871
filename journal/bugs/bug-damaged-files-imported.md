# Damaged and foreign files were imported with other values

**Found by** independent tests of the tables, the commands and the clients. A flipped bit in a Parquet page with a checksum turned 1500 into 67036. A
cut Arrow stream was imported in part, and a wrong length lost rows or stored uninitialized memory. A big-endian 1 became 16777216, a date of Spark
moved by ten days, a pandas period became 684, and a file that was replaced during the import swapped two columns.

**Cause.** DuckDB and Arrow's reader ignore checksums, byte order, calendars and extension types, and Arrow's loader repairs lengths. Each step of an
import opens the path again.

**Fix.** `ParquetPages`, `ParquetCalendar`, `ArrowReaders` and `ArrowBatchValidator` refuse these files. `InputFile` compares the file's key, size and
time after reading. An Arrow file with dictionary deltas, which was refused, is now read.

**Notes.** Sixteen valid files from pyarrow, polars and DuckDB, with both Arrow codecs and both page versions, still import.

**Test.** The tests of `ExactImportTest` that read fixtures, `refusesEarlyDatesInLegacyCalendar` and `refusesFileThatIsReplacedDuringImport`.

**Cost.** `varve-sql` depends on `parquet-format-structures` (0.8 MB). Pages with checksums are read twice. Arrow allows a stream without an end
marker, and Varve no longer does. Speed was not measured.
