# Two accounts with large numeric subjects got one player

**Found by** an independent reading of the token verifier, and then logins on a real node.

**Symptom.** With `tokens.issuer` set, the tokens with `"sub": 110169484474386276334` and `"sub": 110169484474386276335`, both as JSON numbers, logged in as
player 12854156900715177725. A provider's tokens take the same path.

**Cause.** The parser rounds a number beyond 64 bits to a double, and the verifier hashed the text of that double.

**Fix.** A numeric `sub` or `start_beside` must be a 64-bit integer. The error asks for a string, which RFC 7519 requires anyway.

**Test.** `Token.SubjectsBeyond64BitsNeverShareAPlayer`.
