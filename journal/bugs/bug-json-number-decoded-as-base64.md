# HTTP decoded a number as base64

**Found by** an independent review. `"uncompressed_data": 1234` committed the three bytes `D7 6D F8`, and `true` committed three others.

**Cause.** Protobuf's JSON parser takes the text of any primitive, or of an array with one element, for a bytes field.

**Fix.** `JsonCodec` refuses a value of a bytes field that is neither a string nor null. A number for a string field keeps its exact text, and integers are parsed exactly, so those stay accepted.

**Test.** `JsonCodecTest.refusesBytesThatAreNoString` failed before.

**Cost.** One more pass over the parsed tree of each HTTP request. Speed was not measured.
