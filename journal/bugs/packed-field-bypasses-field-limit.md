# A packed list counted as one field

**Found by** reading the frame codec.

**Symptom.** One `SetAccess` with 8 million one-byte player ids took a node from 70 to 254 MiB before it was refused.

**Cause.** The scan that precedes parsing skipped packed fields, whose every byte can become 8 bytes of a vector that grows by doubling.

**Fix.** Each 8 bytes of a packed field count as a field. The same frame now ends its connection at 78 MiB. No valid request comes near the limit.

**Test.** `FrameCodec.CountsPackedNumbersAgainstTheLimit`.
