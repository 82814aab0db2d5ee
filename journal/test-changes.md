# Review of changed tests and checks

**Problem.** Several tests and checks were changed after they failed. Such a change can hide a bug, so a
reviewer who wrote none of them compared each with its predecessor. The review read code and history and
ran nothing.

| change | commit | verdict |
|---|---|---|
| A `STALE` update counts as answered | 670ff3a | Weaker, justified |
| A later `StopWarp` does not date a landing | 02596db | Equally strict |
| Look-ups beyond 4.6e15 m are skipped | ac81843 | Weaker: the guarantee was narrowed |
| Client-stamped writes skip the lead limit | d3a20aa | Weaker, reverted in 28daea2 |
| The lead limit is compared with the stamp | 17a959a | Correct rule, new tolerance of over 2 s |
| Cut views between landings have no required members | 2d76955 | **Weaker than the guarantee; open** |
| Log fuzzer | da2a70a | Records: sound replacement. Header: weaker |
| Token fuzzer | da2a70a | Stricter |
| Slow-disk threshold | fcc5fe5 | Sound; no predecessor to compare |
| Clients know spare nodes' addresses | fcc5fe5 | Weaker: avoids a documented limitation |
| The simulator never loses or removes node 1 | a38b08c | Weaker, for the same limitation |

## Benchmark

`STALE` is a refusal by a rule, like `PARADOX`, so an infinite wait was the wrong measure. It still
appears in `refusals`, does not count as throughput, and needs a witness in the checker.

**No longer caught:** a high share of `STALE` replies. They have a finite `update_ack` and end a write
gap, and no verdict bounds their share, so read `refusals` beside both figures. With `--no-check`, a false
`STALE` passes too. Write gaps from before and after this commit are not comparable: any improvement
across it may come from the metric alone.

## Checker

**Landing barrier.** A clock request is now ignored if it was decided at a universe time after the
landing's. It cannot have caused that landing. The request that started the warp always meets the new
condition, so no true violation is lost. The change has no unit test. An older gap remains: the barrier is
the warp's request, whereas the guarantee names the warp's end.

**Distance limit.** `to_fixed_point` clamps each component at 2^62 mm, or 4.61e15 m. The check and the
guarantee were lowered from 9e15 m to match, and the server was not changed. The checker's comment blames
64 bits, which would reach 9.2e15 m. **No longer caught:** a wrong position, body or status between those
distances. Accepted, because writes and views are limited to 1e15 m.

**Lead limit.** The exemption of client-stamped writes was unnecessary and is gone. Comparing the stamp
matches the server's rule. **No longer caught:** an excess below 2 s plus the request's latency, the
allowed drift and all injected clock steps. The simulator's short limits are 0 to 5 s, so it detects only
large errors. `tests/cluster/vessel_test.cc` tests a limit of 0, with a server-stamped write.

**Cut views.** The false alarm was real: a vessel may enter up to 1 s after the cut distance grows past
it. But the exemption has no time bound. **No longer caught:** any vessel but the focus and its target
missing from a cut view between landings, however near and for however long. The size check counts
eligible vessels, not shown ones, so it does not help. Landings, uncut views, extra members and outdated
versions are checked as before. `tests/unit/view/full_scan_test.cc` enforces the 1 s bound on cut views,
but not on a whole cluster. An equally strict check would require every vessel within the smallest cut
distance of the lag interval. It is not written.

## Fuzzers

**Log.** The old assertion was false, because libFuzzer can construct a valid checksum. The new one
encodes each decoded record again, so it still catches a skipped checksum, and it adds `end_offset`.
**No longer caught:** a damaged header that is accepted with another salt, and a checksum that omits the
same bytes in the encoder and the decoder. `LogFormatTest.EveryBitFlipBeforeTheLastRecordIsDetected`
covers both for single bits.

**Token.** The old assertion used a key that had signed nothing, so it could not detect a truncated
signature or altered claims being accepted under the real key. The new one does. **No longer caught:**
acceptance under another key, which `Token.OldAndNewKeysOverlap` covers.

## Cluster operations

Both tests were corrected before their first commit, so only their present form could be reviewed.

**`LeadershipDoesNotReturnToSlowDisk`** sets `slow_disk_timeout` to 100 ms. The simulated slow disk takes
10 to 250 ms, which is below the default of 1 s, so the setting is what makes it a fault. The assertion is
strict: no leadership in 30 samples, 1 s apart. **Not caught:** a wrong default.

**`GrowsFromOneNode`** gives clients the addresses of two spare nodes in advance. Its check of
acknowledged launches is intact. **Not caught:** a client that is stranded when every node that it knows
dies during one connection. That is a real limitation, stated in docs/operations.md: clients learn
addresses only at login. The simulator's `kPermanentNode` avoids it too. Sending address changes to
connected clients would remove the limitation and both workarounds.
