# An overlong tag bypassed the field limit

**Found by** an independent test of access and limits.

**Symptom.** One frame of 8 MiB with 4,000,000 empty offers took a node from 90 to 730 MiB.

**Cause.** The scan that counts fields read a tag as 64 bits, and skipped the field as unknown. Protobuf truncates a five-byte tag to 32 bits,
and parsed it.

**Fix.** The scan refuses a tag that does not fit 32 bits. No encoder writes one. The parser of update frames accepts only one-byte tags, and
a length that the two would read differently exceeds the frame.

**Test.** `FrameCodec.RefusesATagThatTheParserWouldTruncate`.
