# Reading the code for two promises

Checked runs show only the paths that they reach. So at commit bc648a6 we followed the code of `no-future` and `durable`.

## Vessel data that leaves for a player

| output | what bounds it by the player's time |
|---|---|
| Views, differences and tracked vessels | `release_version()`, with the time that the frame states. Only its result can encode a held version. |
| Look-ups, listings and definitions | `release_message()`, with the time of the read. A definition is found by the hash in a released version. |
| `current_version` of a refusal | `release_reply()`. A shard encodes it, after its paradox check. |
| The refusal for a removed vessel | It reads the tombstone at the end of time, and then passes `release_reply()` too. |
| Results of writes | No filter. They describe the player's own write. |

The other callers of `encode_version()` serve operators. So there are two filters with one predicate, `is_releasable()`, and no
version bypasses them.

Three outputs depend on a *scene*, whose window reaches into the player's future and which other players share: the CPU
time charged for a landing, the degradation of a view, and the address of a redirect hint. They reveal no version, but a
player might infer that a site is about to be crowded. We left that.

## Acknowledgements

1. `SegmentWriter` syncs a record before `WriteAheadLog` runs its callbacks, and a failed sync runs none.
2. Only such a callback calls `Raft::on_persisted()`. A leader commits an index once a quorum has it, itself included.
3. `StateMachineDriver` applies up to the lower of the commit index and the local durable index.
4. A shard replies to a command only while it applies an entry, and feeds get their versions in the same step.
5. A command that times out at the gateway gets `OUTCOME_UNKNOWN`. The gateway's own successful replies answer only reads.

## One finding

The C++ SDK rebuilt its bases from the versions of a landing, and a version that came as a difference has no attributes. A later
event with `has_only_cargo` would have lost the others. The protocol allows such a landing, although the server sends none today.
`BaseKeepsItsAttributesThroughALandingThatHasOnlyItsDifference` covers the fix.
