# The fields of a map's struct key moved

**Found by** an independent test of the clients. A widening shifted them, an append swapped them, and a compaction stored the result.

**Cause.** `VectorAppender` took every non-nullable target struct for a map's entry, and copied it by position. Keys are not nullable either.

**Fix.** Only the entries of a source map are named by position, and every field is then matched by name. A union, whose tag is a position, refuses a
source with another order of members.

**Test.** `NestedVectorTest.matchesFieldsByName`, and `test_every_pair_of_types` in Python.

**Cost.** None known.
