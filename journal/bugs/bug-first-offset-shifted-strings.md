# A Python append stored the strings of other rows

**Found by** an independent test of the clients. With pyarrow 20, a frame from DataFusion's `OFFSET` was stored with the names of later rows. A list of that layout was refused.

**Cause,** as suggested. If an array has the offset 0 and a first value offset above 0, pyarrow 20 serializes its values from that value offset, but does not rebase the offsets. The padding kept them in range for the node's check.

**Fix.** `_combine_batches` copies a batch if an offsets buffer at any depth begins above 0. The copy has rebased offsets. Other layouts with offsets are cast before that, or refused by the node.

**Test.** `test_value_offsets.py`. All twelve cases failed before.

**Cost.** A read of four bytes for each string or list array of a chunk, and one copy of a chunk that has such an array. Speed was not measured.
