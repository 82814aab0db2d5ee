# A detached visitor continued from a superseded version of its host

**Found by** two independent tests, of the game rules and of a record of requests.

**How it showed.** An `Update` of the host followed at once by `Detach` left the visitor on the old orbit, 100 m/s off. Behind a
recorded flight, with no request in flight, it was up to 52 m off.

**Cause.** The gateway read the host when the request arrived. The visitor's shard used that reading at a later stamp, and nothing
ordered the read after the player's earlier requests. The checker allowed for the gap.

**Fix.** From rules version 3 on, the reading carries its time, and that is the stamp. The gateway reads each of the two vessels once the
connection's earlier requests to it are answered. It takes the time from its cluster clock, because the log time of the player's shard
can precede a write that another shard has acknowledged.

| option | verdict |
|---|---|
| Ask the host's shard for its head | That is of no use when the head is in the future, which is the purpose of a detach. |
| Fix the stamp first, and hold an intent during the read | An intent that waits for a gateway would hold back the horizon of all views. |
| Wait for all earlier requests of the connection | A series of detaches with updates between them would run one at a time. |

A write to the host that arrives after the read can still have an earlier stamp. Refusing it would lock the host against its own
past, which a detach must not do.

**Cost.** If another player writes to the visitor between the read and the decision, the detach gets `UNAVAILABLE`. The owner can
prevent that by closing the vessel.

**Tests.** `DetachTest.VisitorContinuesFromTheHostsVersionAtTheStampOfTheDetach` and `ReadOfTheHostDoesNotOvertakeEarlierRequests`;
`ThirdVesselTest.DetachOfVersion2IsStampedAtItsDecision`. The checker has lost its allowance
(`CarrierTest.DetachContinuesFromTheHostsVersionAtItsOwnStamp`).
