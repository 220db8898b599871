# Column types, validation and schema changes

## Values were stored as SQL text

**Problem.** The DuckDB driver's table functions can output only flat types, so release 0.1.0 stored every other type as SQL text and cast
it back in each query. DuckDB cannot read all the text that it prints: one null in a `JSON[]` made the table unreadable, and a union lost
its tag. Test files also showed DuckDB changing values without an error. It read a Parquet `DECIMAL(40,2)` as a double and cut `INT96`
to microseconds. It wrote `HUGEINT` to Parquet as a double and intervals in milliseconds. Its Arrow export turned the largest `UHUGEINT`
into -1 and 3,000,000 hours into a negative interval.

| Option for scans | Result |
|---|---|
| A registered Arrow stream | Has nested types, but can be read once and gets no projection |
| The driver's public table function API | Throws for a list, a blob or a time before it calls the function |
| The driver's package-private C API bindings | Chosen. Three small classes in `org.duckdb` use them, and the compiler checks them at an upgrade. They replace four reflective accesses with two |

The bindings cannot construct a map or a union type, so the type is taken from the result of `SELECT NULL::type`.

Old text blocks are parsed in Java. Leaving the cast to DuckDB would have made every reader handle two layouts, and left the `JSON[]`
tables unreadable. The same parser reads nested values in CSV and JSON, where DuckDB's cast rounds numbers and drops unknown fields.

A union is a tagged struct, because an Arrow union cannot be null and Arrow's Java library allows one member of each type.

`TypeRoundTripTest` nests each of 31 scalar types up to three levels deep, and passes it through five formats. It found three wrong
guesses: that the driver's bulk string setter accepts blobs, that an export's dates are always ISO 8601, and that `[null]` means the same
in SQL text and in JSON.

## Where blocks are validated

**Problem.** Nodes trusted `verified` and never parsed a block, so one HTTP commit could make a table unreadable.

The leader knows the schema, but its event loop must not decode megabytes, and it never sees uploaded blocks. The receiving node has the
bytes but no state. It needs none for a plain commit: the commit names its schema in `expected_metadata`, which the leader enforces. The
refusal thus depends on the request alone, as R11 requires.

A staged batch names no schema, and the schema may change before the commit. Sending it with each batch would fail a running import when
a column is added. So the node validates a staged block against its own fields and records a hash for each column. The leader checks that
these are a subset of the hashes of the commit's schema, and the engine still knows nothing about rows.

Validation works on heap bytes. Arrow's reader allocates whatever sizes a message declares, and needs a JVM option that an embedding
program may lack. Small raw blocks are verified on the receiving thread, so a common commit needs no thread switch.

## Schema changes

Field ids, as in Iceberg, would have changed the bytes of every block, and keys committed by 0.1.0 replay by those bytes. Stored names
leave a table that was never altered as it was. A widening takes a new stored name, so the name in a block's bounds also determines their
type, and a node's check of a new schema is only that no stored name vanishes or changes type. A job's digest omits the stored names,
because a repeated run may be unable to look them up.
