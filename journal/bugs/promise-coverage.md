# What is promised, and what the record checker verifies

**Problem.** Views, feeds, the log and the time rules were rewritten. A checker that passes says little about a promise that
it does not check. So the promises were listed afresh from the requirements, the manual and the protocol, without the server's code.

| promise | before | now |
|---|---|---|
| Acknowledged and seen writes are durable; unknown ones are whole or absent | checked | |
| Definitions are durable, in an object store too | a returned one was checked, but `NOT_FOUND` was accepted | `NOT_FOUND` needs a reason. The read-back still fetches none. |
| Time never decreases; nothing comes from the future; history is not rewritten | checked | |
| Differences are lossless | | The decoded version must have the hash of what its writer sent. |
| A request has one effect; goods, ports and pilots are conserved; chat has one order | checked | |
| A partial view is never marked complete | **landings only**, except in simulations without faults | sampled frames of every run |
| A landing reflects the writes before its cause | only those before the login, if the reply came in a later frame | those before the request that its focus or subspace proves |
| A sync is granted with its landing; a fast warp suspends the view | unchecked | every frame |
| A degraded view says so, keeps its floors, and is complete within its cut | | every update for the first two, sampled frames for the last |
| A warp ends at its `stop_time` whatever fails; a granted sync lasts | only that it goes no further | every clock stated after the grant |
| Control lasts through a failover | unchecked | `NOT_PILOT` is refuted by a later accepted update. |
| Refusals are true | 14 codes | also `NOT_FOUND` of writes to one vessel |
| Thinned history stays within its bound | checked | |
| `Detach`, ceilings, lead limits, an operator's stamps | checked with those features | also no `Detach` during a warp |
| The event stream is complete and ordered | by the simulator, not from records | |
| Quotas, rates, bans, mutes, tokens, the reference time, the directory's age, erasure from disks | by end-to-end tests only | |
| A chat subscription does not stall silently | only in runs without faults | |

## Views without a bound on delay

A frame states a universe time, and so a cluster time, before which it cannot have been built. However late it arrives,
a complete view in it must reflect what was acknowledged well before that time.

| mapping from cluster time to real time | result |
|---|---|
| From the first login, allowing 2 s and the clocks' drift (chosen) | It raises no false alarm. It misses a stall of live writes under about 5 s, and longer ones after the whole cluster was down. |
| The first moment at which any client was told that time | Tighter, but wrong if every client's frames are delayed while an acknowledgement is not. Not built. |

The planted bug `freeze_cut_view` is now caught in a seed with faults. Another, a gateway that ignores lagging feeds, **survived 230
seeds**. Probably a feed moves, or the player's own time stalls too, before 5 s have passed. It [is now caught](complete-view-lacks-late-writes.md#the-planted-bug) with `--starve`.

The check for a missing landing had one false alarm, in a connection's last frame, which has no view. It then found a real one, a fast warp
of 8 ms without a landing. Records of the released server in collapse pass the new checks. Reading found one error: the protocol gave `DiscardCargo` to the trading
grant, and the server and the checker to the piloting grant, which is what burning fuel needs. The protocol's comment was corrected.

**Thin coverage.** Only 4 of 60 `--crowd` seeds reached a degraded view, with 136 updates in all. One real run of `crowd_one_subspace` checks about 100,000.
