# Keys and accounts of an identity provider

**Problem.** A studio's provider publishes rotating keys at a URL, and its subjects are strings. Nodes took keys only from files, and only numbers.

**Keys.** The first version tried each key of the set, so as not to parse the header of a token that nobody has verified. But then a forged token cost up to 32
signature checks, and a token was accepted under another key than it named. The header is now parsed first, by a parser without recursion that the fuzzer covers, and `kid`
selects the key. A token or key without one still matches all. A token that none verifies asks for a fetch, at most every 5 s, and
gets `UNAVAILABLE` unless the set is that recent. Holding the login until the fetch ends would have added a state to the connection, and the SDKs retry anyway.

**Accounts.**

| option | verdict |
|---|---|
| A replicated table from subject to id | No collision, but a second shard's round trip in every login, and a new kind of record in backups, exports and erasure. |
| 63 bits of SHA-256 | Chosen. It needs no state, and the account service can compute it. Ten million accounts collide with a probability of 10^14 / 2^64, or 1 in 180,000. |

The issuer is not hashed, so accounts survive a change of the provider's domain. Hashed ids have the top bit set, and a provider's numbers with that bit are
hashed too, so no numeric subject can name a hashed account.
